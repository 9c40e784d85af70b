#include "guests/trial.hpp"

#include "client/audit_verdict.hpp"
#include "client/guest_planner.hpp"
#include "client/rerun_planner.hpp"
#include "cluster/sim_source.hpp"
#include "graph/graph_file.hpp"
#include "guests/visit.hpp"
#include "hunt/outages.hpp"
#include "hunt/random_graph.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {

constexpr Duration kPatience = 120s;
constexpr Round kRate = 20;
constexpr Round kAmpleRetention = 4 * kRate;  // For a guest that meets no fault.
constexpr std::array kFaults = {
    &Outages::kill_agent, &Outages::cut_power,  &Outages::pause_computer, &Outages::restart_everything,
    &Outages::cut_path,   &Outages::isolate,    &Outages::split,          &Outages::reset_connections,
    &Outages::slow_down,  &Outages::jump_clock, &Outages::stop_etcd,      &Outages::cut_from_etcd,
    &Outages::fail_sync,  &Outages::fill_disk};

class Trial {
 public:
  Trial(World& world, Tally& tally)
      : world_(world),
        random_(world.random()),
        tally_(tally),
        cluster_(world),
        computer_(world.add_computer("c0")),
        outages_(with_machines(cluster_), {&computer_}) {}
  ~Trial() {
    for (Computer& computer : world_.computers()) computer.kill_all();
  }

  void run() {
    cluster_.on_new_plan = [this](const Plan&) { narrate(narrated_, cluster_.map()); };
    cluster_.workload().run_source = [this](const SourceJob& job, SimSource& source) {
      source.print([name = job.feeds.at(0), round = Round{std::stoull(job.command)}, this]() mutable {
        return Buffer::build(frame_bytes_.at(name), [&](std::span<std::byte> to) { fill_feed(name, round++, to); });
      });
    };
    record();
    for (std::size_t i = 1; i < visits_.size(); ++i) {
      invite(visits_[i], random_.chance(0.5), random_.any_scale(10, 300));
      if (i == 1) strike_now_and_then(random_.any_scale(500ms, 8s));
      world_.run_for(random_.between(0s, 4s));
    }
    storm_.renew();
    outages_.end_all();
    if (random_.chance(0.2)) lose_etcd();
    await("the recording is never whole again", [&] {
      const Status host = status(host_);
      return host.problems.size() == std::min(host.others_in_doubt, 1U);  // A guest that stalls may lack a checkpoint.
    });
    outlast_two_machines(visits_[0]);
    for (Visit& visit : visits_) see_out(visit);
    ask({Verb::stop, host_});
    for (const Visit& visit : visits_) audit(visit);
    delete_the_recording();
    tally_["simulated seconds"] += world_.now() / 1s;
  }

 private:
  static SimCluster& with_machines(SimCluster& cluster) {
    Random& random = cluster.world().random();
    AgentConfig config{.cores = 2};
    config.log_tuning.file_bytes = 64 * random.any_scale(8, 256);
    if (random.chance(0.5)) config.log_tuning.memory_bytes = 64 * random.any_scale(1, 256);
    cluster.add_machines(random.between(3, 6), config);
    return cluster;
  }

  std::uint32_t machines() { return static_cast<std::uint32_t>(cluster_.machines().size()); }
  Status status(RunId run) { return ask({.run = run}); }
  Status ask(const Request& request) {
    const std::optional<Status> answer = cluster_.ask(request, kPatience);
    check(answer.has_value(), "finishes", "a request has no answer");
    last_problems_ = answer.value().problems;
    return answer.value();
  }
  void await(const std::string& otherwise, const std::function<bool()>& is_so) {
    for (const Time began = world_.now(); !is_so(); world_.run_for(500ms))
      check(world_.now() - began < kPatience, "finishes", "{} {}", otherwise, first_few(last_problems_));
  }

  // The guests' graphs are drawn first, and the recording gets most of their feeds.
  void record() {
    std::map<std::string, std::uint32_t> feeds;
    for (const std::uint64_t count = random_.between(2, 4); visits_.size() < count;) {
      const std::string name = fmt::format("g{}", visits_.size());
      if (!visits_.empty() && random_.chance(0.4)) {
        visits_.emplace_back(cluster_, computer_, name, visits_.back().graph);
        continue;
      }
      Graph graph = parse_graph(draw_small_graph(random_, machines(), 128), "guest.toml", built_in_stages());
      for (LogSpec& feed : graph.feeds) {
        feed.name = graph.nodes[feed.node].name += name;
        frame_bytes_[feed.name] = feed.frame_bytes;
        if (&feed == graph.feeds.data() || random_.chance(0.6)) feeds[feed.name] = feed.frame_bytes;
      }
      if (!graph.feeds.empty()) visits_.emplace_back(cluster_, computer_, name, graph);
    }
    std::string text = "name = 'sky'\n";
    for (const auto& [name, bytes] : feeds)
      text += fmt::format("[[node]]\nname = '{}'\nstage = 'input'\nframe = {}\nsource = '{{from}}'\n", name, bytes);
    recording_ = parse_graph(text, "sky.toml", built_in_stages());
    if (random_.chance(0.5)) retain_ = random_.any_scale(kRate / 2, 8 * kRate);
    const RunOptions options{
        .clock = {.rate = kRate}, .retain = retain_, .machines = machines(), .sources = recording_.sources};
    host_ = cluster_.submit(recording_, options).value().run;
    await("the recording never starts", [&] { return status(host_).started; });
    world_.run_for(random_.between(0s, 3s));
  }

  void invite(Visit& visit, bool from_now, Round rounds) {
    static constexpr Pacing kPacings[] = {Pacing::elastic, Pacing::greedy, Pacing::barrier};
    const Status host = status(host_);
    const Round now = host.logs.empty() ? 0 : std::ranges::max(host.logs, {}, &LogStatus::committed).committed;
    RunOptions& options = visit.options;
    Guest& guest = options.guest.emplace(plan_guest(visit.graph, cluster_.map().runs.at(host_), recording_));
    guest.from = from_now ? now + guest.lead : random_.chance(0.5) ? 0 : random_.below(now + kRate);
    options.rounds = std::min(kForever, guest.from + rounds);
    options.clock = {random_.pick(kPacings), kRate};
    options.stride = random_.any_scale(4, 64);
    if (random_.chance(0.2)) options.retain = random_.any_scale(1, 64);
    for (LogId log = 0; visit.graph.is_feed(log); ++log) {
      if (guest.follows(visit.graph.log(log).name)) continue;
      if (rounds == kForever || random_.chance(0.6)) options.sources[log] = {"{from}"};
      if (!options.sources.contains(log)) visit.kind = Visit::Kind::stalls;
    }
    if (rounds != kForever && visit.kind == Visit::Kind::sound && random_.chance(0.2))
      visit.break_down_in(guest.from + random_.below(rounds));
    spdlog::warn("GUEST {} of kind {}: rounds {} up to {}\n{}", visit.name, static_cast<int>(visit.kind), guest.from,
                 options.rounds, visit.graph.text);
    try {
      visit.run = cluster_.submit(visit.graph, options, 10 * kPatience, visit.name).value().run;
      visit.follow();
    } catch (const BadInput& refusal) {
      check(retain_ != kForever, "refusal", "{}", refusal.what());
      ++tally_["guests whose input had been trimmed"];
    }
  }

  void strike_now_and_then(Duration mean_gap) {
    world_.after(random_.between(0ms, 2 * mean_gap), storm_.guard([this, mean_gap] {
      const std::size_t fault = random_.below(kFaults.size());
      spdlog::warn("FAULT {}: {}", fault, (outages_.*kFaults[fault])());
      strike_now_and_then(mean_gap + 100ms);
    }));
  }

  void lose_etcd() {
    await("the recording is never whole again", [&] { return status(host_).machines_up() == machines(); });
    world_.run_for(2s);
    spdlog::warn("FAULT etcd is lost");
    cluster_.restore_etcd({});
    await("nobody notices the loss of etcd", [&] { return cluster_.map().phase == Phase::suspended; });
    ask({.verb = Verb::recover, .options = {.machines = machines()}});
    ++tally_["recoveries"];
  }

  // A guest with no end keeps to the recording's schedule. Only the recording's heads can then bound how far an output
  // had got, of which most machines are gone.
  void outlast_two_machines(Visit& visit) {
    if (retain_ < kAmpleRetention) return;
    await("the recording stays late", [&] { return status(host_).progress() + kRate > status(host_).scheduled; });
    invite(visit, true, kForever);
    const auto keeps_up = [&] {
      const Round due = std::max(status(host_).scheduled, visit.options.guest.value().from) + kRate;
      await("a guest does not keep up", [&] {
        const Status seen = status(visit.run);
        check(!has_failed(seen.state), "finishes", "{}", seen.failure);
        return seen.progress() >= due;
      });
    };
    keeps_up();
    const Round before = status(host_).scheduled;
    const Round own = status(visit.run).scheduled;
    check(before <= own + kRate && own <= status(host_).scheduled + kRate, "schedule", "{} is due, not {}", own,
          before);
    const LogId output = visit.graph.log_of_output(0);
    if (machines() == 6 && retain_ == kForever && cut_shape(visit.graph).parts == 1) {
      await("a guest is never whole", [&] { return status(visit.run).problems.empty(); });
      const Status seen = status(visit.run);
      std::vector<SimMachine*> away;
      for (const MachineId id : std::span(seen.logs[output].machines).first(2))
        outages_.send_away(*away.emplace_back(&cluster_.machine(seen.machines[id].machine.name)));
      keeps_up();
      await("an output never catches up",
            [&] { return !cluster_.map().runs.at(visit.run).logs[output].catching_up(); });
      for (SimMachine* machine : away) outages_.bring_back(*machine);
      ++tally_["guests that outlasted two machines"];
    }
    ask({Verb::stop, visit.run});
  }

  // The recording trims past every guest, whatever that does.
  void see_out(Visit& visit) {
    if (visit.run == 0 || visit.options.rounds == kForever) return;
    const bool is_overtaken = retain_ != kForever && visit.kind == Visit::Kind::stalls;
    if (is_overtaken) {
      await("a guest holds up trimming", [&] {
        const auto is_past = [&](const LogLayout& log) { return log.kept({0, visit.options.rounds}).empty(); };
        return std::ranges::all_of(cluster_.map().runs.at(host_).logs, is_past);
      });
    }
    Status seen;
    await(visit.name + " never ends", [&] {
      seen = status(visit.run);
      const auto lacks_input = [&](const LogStatus& log) {
        return log.is_feed && seen.nodes[log.node].report.round < std::min(log.trimmed, visit.options.rounds);
      };
      const bool may_wait = visit.kind == Visit::Kind::stalls && std::ranges::none_of(seen.logs, lacks_input);
      return may_wait || seen.state >= RunState::done;
    });
    const bool fell_out = seen.failure.starts_with("it has fallen out");
    check(!has_failed(seen.state) || (fell_out ? retain_ != kForever : visit.kind == Visit::Kind::breaks), "finishes",
          "{} failed: {}", visit.name, seen.failure);
    ++tally_[fell_out ? "guests that fell out of the retention"
                      : fmt::format("guests that were {}", word_for(seen.state))];
  }

  void audit(const Visit& visit) {
    if (visit.run == 0 || visit.kind != Visit::Kind::sound) return;
    const Status guest = status(visit.run);
    if (guest.state != RunState::done) return;
    const bool is_whole = retain_ == kForever && visit.options.retain == kForever;
    RunOptions options;
    try {
      options = plan_reruns({guest, visit.graph, with_shared_feeds(guest, status(host_))}, visit.graph,
                            {.audit = true, .at_once = 1})[0];
    } catch (const BadInput& refusal) {
      return check(!is_whole, "audit", "{}", refusal.what());
    }
    const Rounds span = options.rerun.value().span;
    check(!is_whole || span.first == visit.options.guest.value().from, "audit", "it begins at {}", span.first);
    Status seen = cluster_.submit(visit.graph, options, kPatience, "audit-" + visit.name).value();
    await("an audit never ends",
          [&] { return (seen = status(seen.run)).state >= RunState::done && !seen.logs.empty(); });
    check(seen.state == RunState::done, "audit", "{}", seen.failure);
    const auto verdict = verdict_of(visit.graph, span, {seen});
    check(verdict.is_identical(), "audit", "{}: {}", visit.name, verdict.headline());
    ++tally_["audits"];
  }

  void delete_the_recording() {
    for (const Visit& visit : visits_) {
      if (visit.run == 0 || !is_under_way(status(visit.run).state)) continue;
      try {
        ask({Verb::remove, host_});
        check(status(visit.run).failure.find("deleted") == std::string::npos && !is_under_way(status(visit.run).state),
              "refusal", "the recording was deleted under {}", visit.name);
      } catch (const BadInput&) {
        ++tally_["deletions refused"];
      }
      ask({Verb::stop, visit.run});
    }
    await("the recording cannot be deleted", [&] {
      try {
        return ask({Verb::remove, host_}), true;
      } catch (const BadInput&) {
        return false;
      }
    });
    for (Visit& visit : visits_) {
      if (visit.run == 0) continue;
      await(visit.name + " is never whole", [&] { return status(visit.run).problems.empty(); });
      visit.read_back();
    }
  }

  World& world_;
  Random& random_;
  Tally& tally_;
  SimCluster cluster_;
  Computer& computer_;
  Outages outages_;
  std::map<std::string, std::uint32_t> frame_bytes_;  // By feed.
  Graph recording_;
  RunId host_ = 0;
  Round retain_ = kForever;
  std::deque<Visit> visits_;
  std::vector<std::string> last_problems_;
  ClusterMap narrated_;
  Lifetime storm_;
};

}  // namespace

Verdict run_guests_trial(std::uint64_t seed, Tally& tally, bool verbose) {
  return verdict_on<Trial>(seed, tally, verbose);
}

}  // namespace tidelock::sim
