#include "operators/analyst.hpp"

#include <spdlog/spdlog.h>

#include "cluster/verdict.hpp"
#include "operators/stock.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {

constexpr std::size_t kMostJobs = 10;
constexpr Duration kPatience = 300s;

// A `mix` that writes one wrong bit in the round that its `at` says.
struct PlantedMix final : Stage {
  explicit PlantedMix(const Setup& setup) : mix(built_in_stages().find("mix")->make(setup)), at(setup.get("at")) {}
  void step(const Step& step) override {
    mix->step(step);
    if (step.round == at) step.ports[0].as<std::byte>().back() ^= std::byte{1};
  }
  void state(State& state) override { mix->state(state); }

  std::unique_ptr<Stage> mix;
  Round at;
};

// A wrong bit takes at least a round to reach another node.
bool may_follow_from(const Discrepancy& found, const Discrepancy& planted) {
  return found.round > planted.round || (found.round == planted.round && found.node == planted.node);
}

// How far a run that cannot go on has got. Its outputs may be ahead of its input, by the delays between them.
Round saved_end(const Account& account, const Status& status) {
  Round end = kMostRounds;
  for (LogId log = 0; log < account.logs.size(); ++log) {
    if (account.graph()->is_feed(log) && !account.graph()->outputs.empty()) continue;
    const Account::Log& known = account.logs[log];
    const Round shown = status.logs.empty() ? 0 : status.logs[log].committed;
    end = std::min(end, std::max(shown, std::min(known.confirmed, known.owed_from)));
  }
  return end;
}

}  // namespace

Analyst::Analyst(SimCluster& cluster, Ledger& ledger, Operator& person, const Amnesia& amnesia, Tally& tally)
    : cluster_(cluster),
      random_(cluster.world().random()),
      ledger_(ledger),
      operator_(person),
      amnesia_(amnesia),
      tally_(tally) {
  cluster.workload().catalog.add({{.name = "planted", .make = make<PlantedMix>}}, false);
  person.stride = random_.any_scale(4, 64);
}

std::string Analyst::rerun(const Account* source, bool audit) {
  if (source == nullptr || jobs_.size() >= kMostJobs) return {};
  operator_.ask({Verb::status, source->run()}, [=, this](const Answer& answer, bool sound) {
    if (answer.status.run != source->run()) return;
    RerunWish wish{.audit = audit, .at_once = static_cast<std::uint32_t>(random_.below(4))};
    if (random_.chance(0.6)) wish.from = random_.below(answer.status.progress() + 1);
    if (random_.chance(0.5)) wish.to = std::min(kMostRounds, wish.from.value_or(0) + random_.any_scale(1, 128));
    submit(*source, answer.status, wish,
           sound && cluster_.map().unheard.empty() ? Occasion::sound : Occasion::in_doubt);
  });
  return source->name;
}

bool Analyst::submit(const Account& source, const Status& status, const RerunWish& wish, Occasion occasion) {
  std::vector<RunOptions> pieces;
  try {
    pieces = plan_reruns({status, *source.graph(), status}, *source.graph(), wish);
  } catch (const BadInput& refusal) {
    spdlog::warn("NO RE-RUN: {}", refusal.what());
    return false;
  }
  for (const RunOptions& options : pieces) {
    // Checked here, since a loss of etcd may later excuse its verdict.
    const Rerun& rerun = options.rerun.value();
    for (const LogSpec& output : source.graph()->outputs) {
      check(rerun.ends[output.node] >= rerun.span.end, "audit", "a re-run of {} up to round {} would stop at {}",
            source.name, rerun.span.end, rerun.ends[output.node]);
    }
    const RunId run = random_.next() | 1;
    Job& job = jobs_[run] = {.source = &source, .options = options, .must_succeed = occasion == Occasion::at_the_end};
    if (occasion != Occasion::in_doubt) job.strikes = amnesia_.strikes();
    Graph graph = *source.graph();
    if (wish.audit && random_.chance(0.5)) plant(job, graph);
    job.graph = std::make_shared<Graph>(std::move(graph));
    const Request request{Verb::submit,           0,      run, fmt::format("again-{}", jobs_.size()), {},
                          meaning_of(*job.graph), options};
    spdlog::warn("RE-RUN {} of {}: rounds {} up to {} from cut {}", request.name, source.name,
                 options.rerun->span.first, options.rounds, options.rerun->cut());
    ledger_.note({request, job.graph});
    operator_.ask(request, [&job](const Answer& answer, bool) {
      check(answer.refusal.empty() || !job.must_succeed, "audit", "{}", answer.refusal);
      job.accepted = answer.refusal.empty();
    });
  }
  return true;
}

void Analyst::plant(Job& job, Graph& graph) {
  const Rerun& rerun = job.options.rerun.value();
  const auto node = static_cast<NodeId>(random_.below(graph.nodes.size()));
  NodeSpec& spec = graph.nodes[node];
  const Rounds rounds{cut_shape(graph).round_at(node, rerun.cut()), rerun.ends[node]};
  if (spec.stage != "mix" || rounds.empty() || spec.links.size() + spec.outputs.size() == 0) return;
  job.planted = {rounds.first + random_.below(rounds.count()), Discrepancy::Kind::frames, node};
  spec.stage = "planted";
  spec.params["at"] = static_cast<std::int64_t>(job.planted->round);
}

std::string Analyst::pin() {
  const Account* account = operator_.any_run();
  if (account == nullptr) return {};
  const Round first = account->logs.back().trim_ordered + random_.any_scale(1, 64) - 1;
  const Request request{.verb = Verb::pin,
                        .run = account->run(),
                        .name = fmt::format("pin-{}", ++pins_asked_for_),
                        .span = Rounds{first, first + random_.any_scale(1, 32)}.within({0, kMostRounds})};
  operator_.ask(request, [=, this](const Answer& answer, bool sound) {
    spdlog::warn("PINNED {} of {}: {}", request.name, account->name, answer.refusal);
    ++tally_[answer.refusal.empty() ? "pins confirmed" : "pins refused"];
    if (sound && answer.status.pins.contains(request.name))
      pins_.push_back({account, request.name, answer.status.pins.at(request.name)});
  });
  return fmt::format("{} up to {} of {}", request.span.first, request.span.end, account->name);
}

std::string Analyst::unpin() {
  if (pins_.empty()) return {};
  std::swap(pins_.back(), pins_[random_.below(pins_.size())]);
  const Pinned pinned = pins_.back();
  pins_.pop_back();
  operator_.ask({.verb = Verb::unpin, .run = pinned.run->run(), .name = pinned.name}, [](const Answer&, bool) {});
  return pinned.name;
}

void Analyst::judge_map() {
  const ClusterMap& map = cluster_.map();
  std::erase_if(pins_, [&](const Pinned& pinned) {
    const Plan* plan = map.find(pinned.run->run());
    if (plan == nullptr || !map.is_in_force(*plan) || plan->pins.contains(pinned.name)) return false;
    check(!amnesia_.knows_all_orders(), "orders-last", "{} of {} is gone", pinned.name, plan->name);
    return true;
  });
  for (auto& [run, job] : jobs_) {
    const Plan* plan = map.find(run);
    if (plan == nullptr) continue;
    const std::optional<Discrepancy>& found = plan->findings.first;
    check(!found || (job.planted && may_follow_from(*found, *job.planted)), "false-alarm", "{} finds a difference",
          plan->name);
    // Each of these loses something that it needs: a disk its checkpoint, and etcd the word that its rounds are held.
    const bool is_excused =
        !job.must_succeed &&
        (has_met_a_loss_of_etcd(job) || (plan->failure.starts_with("no disk has") && operator_.has_wiped_any()));
    check(plan->state != RunState::failed || is_excused, "finishes", "{} failed: {}", plan->name, plan->failure);
    if (std::exchange(job.ended, plan->ended()) || !plan->ended()) continue;
    if (plan->state == RunState::failed) ++tally_["re-runs that failed with reason"];
    if (plan->state == RunState::done) plan->is_audit() ? judge_verdict(*plan, job) : judge_outputs(*plan, job);
    tally_["re-runs that ended after a rewind"] += plan->generation > 1 ? 1 : 0;
  }
}

void Analyst::judge_verdict(const Plan& plan, const Job& job) {
  const Compared& compared = plan.findings.compared;
  const Rerun& rerun = job.options.rerun.value();
  const CutShape shape = cut_shape(*job.graph);
  Claim claim{rerun.span};
  for (NodeId node = 0; node < rerun.ends.size(); ++node)
    claim.ran.push_back({shape.round_at(node, rerun.cut()), rerun.ends[node]});
  if (!plan.findings.first) {
    const auto verdict = tidelock::Verdict::judge(*job.graph, claim, compared);
    // With etcd goes the account of what had been compared, and without outputs there are only fingerprints.
    const bool is_excused = has_met_a_loss_of_etcd(job) || job.graph->outputs.empty();
    check(verdict.is_identical() || is_excused, "audit", "{} {}", plan.name, verdict.headline());
    check(compared.open_seams(claim.ran.size()).empty(), "audit", "{} {}", plan.name, verdict.headline());
    ++tally_[!verdict.is_identical()                            ? "audits that could not tell"
             : compared.without_fingerprints(claim.ran).empty() ? "audits with every fingerprint"
                                                                : "audits without some fingerprints"];
    tally_["seams checked"] += compared.seams.size();
  }
  if (!job.planted) return;
  std::vector<Rounds> planted(claim.ran.size());
  planted[job.planted->node] = {job.planted->round, job.planted->round + 1};
  if (!compared.without_fingerprints(planted).empty()) return;
  check(plan.findings.first == job.planted, "audit", "{} does not name node {} and round {}", plan.name,
        job.planted->node, job.planted->round);
  ++tally_["planted differences named"];
}

void Analyst::judge_outputs(const Plan& plan, const Job& job) {
  const Stock stock(cluster_, plan.run, *job.graph);
  const Rounds span = job.options.rerun->span;
  for (LogId log = job.graph->feeds.size(); log < plan.logs.size(); ++log) {
    for (Round round = span.first; round < span.end; ++round) {
      check(stock.copies_of_round(log, round, job.source->logs[log].frames[round].view()) > 0, "same-bytes",
            "{} lacks round {} of {}", plan.name, round, job.source->title(log));
    }
  }
  ++tally_["replays compared"];
}

void Analyst::check_pins(int copies) {
  for (const auto& [account, name, pin] : pins_) {
    const Stock stock(cluster_, account->run(), *account->graph());
    for (LogId log = 0; log < account->logs.size(); ++log) {
      const Account::Log& known = account->logs[log];
      for (Round round = pin.span.first; round < std::min({pin.span.end, known.confirmed, known.owed_from}); ++round) {
        check(stock.copies_of_round(log, round, known.frames[round].view()) >= copies, "pinned",
              "round {} of {} is in {}, and on too few disks", round, account->title(log), name);
      }
    }
  }
}

void Analyst::await_jobs() {
  const auto all_ended = [&] {
    return !operator_.has_orders_out() &&
           std::ranges::all_of(cluster_.map().runs, [](const auto& run) { return run.second.ended(); });
  };
  check(cluster_.world().run_until(all_ended, cluster_.world().now() + kPatience), "finishes", "a re-run never ends");
}

void Analyst::reckon() {
  await_jobs();
  for (const auto& [run, account] : ledger_.accounts()) {
    if (account.doomed) continue;
    const Status status = cluster_.ask({.run = run}, kPatience).value();
    const Rounds saved{0, account.is_barred ? saved_end(account, status) : kMostRounds};
    const bool is_whole = std::ranges::none_of(status.logs, &LogStatus::trimmed) && !saved.empty();
    check(submit(account, status, {.audit = true}, Occasion::at_the_end) || !is_whole, "audit", "{} cannot be audited",
          account.name);
    for (const Pinned& pinned : pins_) {
      if (pinned.run != &account || !pinned.pin.cut) continue;
      // A pin may reach into the future, and a run that cannot go on never gets there.
      const Rounds span = pinned.pin.span.within(saved);
      if (span.empty()) continue;
      const bool is_audited = submit(account, status, {true, span.first, span.end}, Occasion::at_the_end);
      check(is_audited, "pinned", "{} of {} cannot be audited", pinned.name, account.name);
      tally_["pins audited behind the trimming"] += status.logs[0].trimmed > pinned.pin.span.first ? 1 : 0;
    }
    await_jobs();
  }
}

}  // namespace tidelock::sim
