#include "agent/agent.hpp"

#include <fmt/format.h>
#include "agent/folder/folder_label.hpp"
#include "cluster/pulse.hpp"
#include "core/wire.hpp"

namespace tidelock {
namespace {
constexpr Duration kOfferPause = 1s;  // Before a plan that is still wanted is read and sent again.
constexpr Duration kStalledCommit = 1s;
constexpr std::uint64_t kTurnsPerScrubUnderStrain = 10;
}  // namespace

Agent::Agent(Loop& loop, Network& network, Disk& disk, Store& store, Host& host, AgentConfig config)
    : own_store_(store),
      store_(loop, network, store, [this] { return choose_bypass(); }),
      config_(std::move(config)),
      self_{
          config_.name, config_.address, loop.random() | 1, 0, config_.cores, true, config_.core_set, config_.bandwidth,
          config_.host, config_.rack,    config_.processor},
      follower_(loop, store_, self_, config_.wire_version),
      detours_(network, follower_.map(), self_.incarnation),
      network_(detours_),
      context_{loop,
               network_,
               disk,
               host,
               self_.incarnation,
               config_.log_tuning,
               std::make_shared<CommitLatencies>(),
               std::make_shared<Throttle>(loop),
               [this] { session_->report_now(); }},
      graphs_(loop, disk, store_, [this] { follow_runs(); }),
      prober_(loop, network, network_, follower_.map(), self_.incarnation),
      closed_(loop, disk),
      log_lane_(network, Lane::log, self_.incarnation,
                [this](RunId run, ConnectionPtr connection, const Message& first) {
                  RunShare* share = share_of(run);
                  if (share == nullptr) return;
                  if (first.type == Pull::kType || first.type == Volunteering::kType)
                    return share->receivers().adopt(std::move(connection), first);
                  share->logs().adopt(std::move(connection), first);
                }),
      checkpoint_lane_(network, Lane::checkpoint, self_.incarnation,
                       [this](RunId run, ConnectionPtr connection, const Message& first) {
                         if (first.type == AskBypass::kType)
                           return lend_store(std::move(connection), expect<AskBypass>(first));
                         if (first.type == AskDetour::kType)
                           return detours_.adopt(std::move(connection), expect<AskDetour>(first));
                         if (first.type == AskOrphan::kType) {
                           const bool is_in_term = expect<AskOrphan>(first).term == map().history.now().term;
                           if (is_in_term && session_ && session_->is_orphaned())
                             prober_.say_yes(std::move(connection));
                           return;
                         }
                         if (RunShare* share = share_of(run)) share->adopt(std::move(connection), first);
                       }),
      meter_(loop, host, disk),
      trials_(loop, network, meter_, follower_.map(), config_.name),
      scrubs_(loop, config_.log_tuning.scrub_pause, [this] { scrub(); }),
      adjustments_(loop, Throttle::kPeriod, [this] { adjust_throttle(); }) {
  host.on_agent_bell = life_.guard([this] {
    for (auto& [run, share] : shares_) share.pump();
  });
  follower_.keep_vigil = [this, &network](Task then) { keep_vigil(network, std::move(then)); };
  claim_folder(loop, disk, {.disk = loop.random(), .machine = config_.name}, life_, follower_.keep_vigil,
               [this](DiskId id) { join(id); });
}

void Agent::keep_vigil(Network& network, Task then) {
  vigil_.reset();
  vigil_ = std::make_unique<Vigil>(context_.loop, network, own_store_, config_.name, config_.wire_version,
                                   [this, then = std::move(then)] {
                                     vigil_.reset();
                                     then();
                                   });
}

void Agent::join(DiskId disk) {
  self_.disk = disk;
  plans_.emplace(context_.loop, context_.disk, disk, map(), graphs_).on_saved = [this](const Plan& plan, bool durable) {
    RunShare* share = share_of(plan.run);
    if (share != nullptr && share->plan().fenced_at == plan.fenced_at) share->note_saved(plan, durable);
    session_->report_now();
  };
  plans_->on_change = [this] { follow_runs(); };
  plans_->on_foreign_rounds = [this](RunId run, const std::vector<Round>& common) {
    if (RunShare* share = share_of(run)) share->forget_beyond(common);
  };
  follower_.disk_knows_more = [this](const ClusterRecord& cluster) { return plans_->knows_more_than(cluster); };
  follower_.young_cluster_on_disk = [this] { return plans_->young_cluster(); };
  follower_.on_change = [this](bool afresh) { on_new_map(afresh); };
  session_ = std::make_unique<CoordinatorSession>(context_.loop, context_.network, store_, follower_, self_);
  // Without the graph it can run nothing, and the others would wait for it. Another cluster's plans are not offered.
  session_->make_report = [this] {
    return graphs_.stuck() || plans_->is_stranger_to(map()) ? std::nullopt : std::optional(make_report());
  };
  session_->on_directive = [this](const Directive& directive) { obey(directive); };
}

// A coordinator first gives way, so that the cluster's decisions do not hang on two machines.
std::optional<StoreBypass::Way> Agent::choose_bypass() const {
  return session_ && (!coordinator_ || coordinator_->is_overdue()) ? session_->draw_bypass() : std::nullopt;
}

// Only its own sources are passed on to a third machine, so no call goes round in a circle.
void Agent::lend_store(ConnectionPtr connection, const AskBypass& asked) {
  if (map().history.has_lost_term(asked.term)) return;
  bypasses_.adopt(std::move(connection), asked.term == 0 ? store_ : own_store_);
}

void Agent::on_new_map(bool afresh) {
  plans_->check_belongs_to(map());
  for (const auto& [run, plan] : map().runs) closed_.forget(run);
  for (auto& [run, share] : shares_) {
    if (!afresh && map().find(run) == nullptr) closed_.watch(run, share.logs().files());
  }
  const auto ends = [&](const auto& share) {
    const Plan* plan = map().find(share.first);
    return afresh || plan == nullptr || plan->state == RunState::deleted || !map().is_in_force(*plan) ||
           plan->fenced_at != share.second.plan().fenced_at;
  };
  std::erase_if(shares_, ends);
  Streams* streams = context_.host.streams();
  if (streams != nullptr && map().phase == Phase::normal && map().has_admitted(self_)) retire_streams(*streams, map());
  if (!shares_.empty() && !map().has_admitted(self_)) {
    throw Failure(fmt::format("another agent has taken the name {}", self_.name));
  }
  if (afresh && map().phase == Phase::suspended) coordinator_.reset();
  if (coordinator_) coordinator_->on_new_map();
  if (map().coordinator.incarnation != self_.incarnation) {
    coordinator_.reset();
  } else if (!coordinator_) {
    coordinator_ = std::make_unique<Coordinator>(context_.loop, context_.network, store_, follower_, graphs_,
                                                 context_.log_tuning, session_->deposed(), config_.holds_trims);
  }
  graphs_.follow(map());
  follow_runs();
  if (config_.tries_speed) trials_.look();
  session_->on_new_map();
}

void Agent::follow_runs() {
  plans_->follow_map();
  const MachineId self = map().has_admitted(self_) ? map().find_machine(self_.name) : kNoMachine;
  for (const auto& [run, plan] : map().runs) {
    if (self == kNoMachine || !plan.has_started() || !map().is_in_force(plan) || !plans_->may_obey(plan)) continue;
    const auto [share, is_new] = shares_.try_emplace(run, context_, plan, self);
    if (is_new && plans_->has_saved(plan)) share->second.note_saved(plan, true);
    share->second.follow(plan, map(), graphs_.find(run));
  }
  prober_.follow_map(graphs_, self);
}

void Agent::obey(const Directive& directive) {
  has_caught_up_ |= directive.has_caught_up;
  detours_.follow(directive.beyond);
  const auto stands = [](const auto& run) { return run.second.stands; };
  prober_.note_standstill(std::ranges::any_of(directive.runs, stands), map().find_machine(self_.name));
  for (const auto& [run, part] : directive.runs) {
    // Until its folder fits the plan, a checkpoint that it took could be counted on, and then be dropped.
    if (RunShare* share = share_of(run); share != nullptr && plans_->may_obey(map().runs.at(run)))
      share->obey(part, map().coordinator.incarnation);
    for (const SnapshotOrder& order : part.orders) {
      if (order.source != map().find_machine(self_.name)) prober_.also_watch(order.source);
    }
  }
  keep_room();  // Before the logs can take that of a checkpoint which has just been let go.
  if (!directive.wanted || (directive.wanted == offered_ && context_.loop.now() < offer_again_at_)) return;
  offered_ = directive.wanted;
  offer_again_at_ = context_.loop.now() + kOfferPause;
  plans_->read_offer(*offered_, [this](const std::optional<PlanOffer>& offer) {
    offer ? session_->send_offer(*offer) : follow_runs();
  });
}

void Agent::keep_room() {
  RoomRequests requests;
  for (const auto& [run, share] : shares_) requests[run] = share.room();
  context_.disk.keep_room(requests);
}

void Agent::adjust_throttle() {
  const CommitLatencies then = std::exchange(latencies_then_, latencies());
  Strain worst{std::max(latencies().feeds.mean_since(then.feeds), latencies().outputs.mean_since(then.outputs))};
  for (auto& [run, share] : shares_) {
    const Strain strain = share.strain();
    worst = {std::max(worst.latency, strain.latency), std::max(worst.shortfall, strain.shortfall)};
  }
  Throttle& throttle = *context_.throttle;
  throttle.spend(context_.disk.pace_removals(throttle.bytes_per_s()));
  throttle.adjust(worst);
  throttle.sending.adjust(throttle.bytes_per_s() ? meter_.sending() : Leftover::Gauge{});
  throttle.receiving.adjust(throttle.bytes_per_s() ? meter_.receiving() : Leftover::Gauge{});
  if (config_.tries_speed) trials_.look();
}

void Agent::scrub() {
  // It alone would fit within the least rate, and is the work that can best wait.
  if (context_.throttle->is_at_least_rate() && ++scrub_turns_ % kTurnsPerScrubUnderStrain != 0) return;
  if (std::exchange(scrub_waits_, true)) return;
  context_.throttle->when_allowed(life_.guard([this] {
    scrub_waits_ = false;
    scrub_next_run();
  }));
}

// The open runs take turns, so that the scrub costs the same however many there are.
void Agent::scrub_next_run() {
  if (shares_.empty()) return;
  auto share = shares_.upper_bound(scrubbed_last_);
  if (share == shares_.end()) share = shares_.begin();
  scrubbed_last_ = share->first;
  share->second.logs().scrub_some();
}

Report Agent::make_report() {
  Disk& disk = context_.disk;
  Report report{.machine = self_, .pid = config_.pid, .position = map().history.now(), .free_bytes = disk.free_bytes()};
  report.disk_full = graphs_.disk_full();
  report.disk_wait_ms = static_cast<std::uint32_t>(disk.longest_wait() / 1ms);
  report.unix_ns = std::clamp(context_.loop.unix_time(), 0ns, kLatestUnixTime).count();
  report.measured = meter_.measured();
  report.measured.awaits_trial = config_.tries_speed && trials_.awaits_first();
  report.page = config_.page;
  report.unreachable = prober_.unreachable();
  report.slow_members = prober_.members().slow();
  report.newest_seen = follower_.served_until();
  report.has_caught_up = has_caught_up_;
  report.outlived_etcd = has_caught_up_ && follower_.served_until() > 0;
  report.lacking_files = closed_.lacking_files();
  plans_->report(report);
  std::vector<MachineId> silent;
  bool has_stalled_log = false;
  for (auto& [run, share] : shares_) {
    report.disk_full |= share.disk_full();
    std::optional<RunReport> of_run = share.report();
    if (!of_run) continue;
    of_run->is_behind = map().find(run) == nullptr || share.plan().version != map().find(run)->version;
    for (const TrunkLag& trunk : of_run->trunks) {
      if (trunk.silent || trunk.unanswered) silent.push_back(trunk.peer);
    }
    for (const Holding& holding : of_run->holdings) {
      const Head* head = share.logs().head(holding.log);
      has_stalled_log |= head != nullptr && head->commit_wait() > kStalledCommit;
      if (head != nullptr) prober_.members().note(share.plan().logs[holding.log], holding, head->commit_wait());
    }
    report.runs[run] = std::move(*of_run);
  }
  keep_room();
  prober_.suspect(std::move(silent));
  prober_.note_stalled_log(has_stalled_log);
  return report;
}

}  // namespace tidelock
