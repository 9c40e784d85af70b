#include "agent/agent.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "agent/folder_label.hpp"
#include "agent/lasting_file.hpp"
#include "core/checked_file.hpp"

namespace tidelock {

Agent::Agent(Loop& loop, Network& network, Disk& disk, Store& store, Host& host, AgentConfig config)
    : loop_(loop),
      network_(network),
      disk_(disk),
      store_(store),
      host_(host),
      config_(std::move(config)),
      self_{config_.name, config_.address, loop.random() | 1, 0, config_.cores, true, config_.core_set},
      graphs_(loop, store, [this] { run_nodes(); }),
      prober_(loop, network, plan_) {
  claim_folder(loop, disk, {.disk = loop.random(), .machine = config_.name}, life_, [this](DiskId id) { join(id); });
}

void Agent::join(DiskId disk) {
  self_.disk = disk;
  PlanHolder& holder = *this;
  session_ = std::make_unique<CoordinatorSession>(loop_, network_, store_, holder, self_);
  // Without the graph it can run nothing, and the others would wait for it.
  session_->make_report = [this] { return graphs_.stuck() ? std::nullopt : std::optional(make_report()); };
  session_->on_directive = [this](const Directive& directive) {
    if (!share_ || !share_->runner) return;
    share_->runner->obey(directive);
    share_->replicator.obey(directive.orders);
    for (const SnapshotOrder& order : directive.orders) {
      if (order.source != share_->access.self) prober_.also_watch(order.source);
    }
  };
}

Agent::Share::Share(Agent& agent, MachineId self)
    : access{agent.loop_, agent.network_, agent.plan_, self},
      logs({access, agent.disk_, agent.self_.incarnation, agent.config_.log_tuning,
            [&agent] { agent.session_->report_now(); }, agent.latencies_}),
      checkpoints(agent.loop_, agent.disk_, agent.plan_.run, [&agent] { agent.run_nodes(); }),
      snapshots(agent.loop_, agent.network_, agent.plan_.run, checkpoints),
      replicator(agent.loop_, agent.network_, agent.plan_, checkpoints, [&agent] { agent.run_nodes(); }) {}

// What runs here refers to machines, logs and nodes by number.
void Agent::check_sequel(const Plan& next) {
  well_formed(next.machines.size() >= plan_.machines.size() && next.logs.size() >= plan_.logs.size() &&
                  next.graph == plan_.graph,
              "a plan that does not follow from the last");
  if (const auto graph = graphs_.get(plan_.graph)) check_plan(next, *graph);
}

// Never goes back to an older plan, whoever offers it: a holder that has fenced an epoch must not see it open again.
void Agent::learn(const Stored& stored) {
  if (stored.revision <= revision_) return;
  Plan next = decode_plan(stored.value);
  if (next.run == plan_.run) check_sequel(next);
  if (share_ && !next.has_admitted(self_))
    throw Failure(fmt::format("another agent has taken the name {}", self_.name));
  if (next.run != plan_.run) {
    share_.reset();
    vet_store(next.run);
  }
  plan_ = std::move(next);
  revision_ = stored.revision;
  encoded_ = stored.value;
  follow_plan();
}

// If etcd came back with an old disk, its plan would seal an old segment again and cut off all that came after.
void Agent::vet_store(RunId run) {
  disk_.read(PlanFile::path(run), 0, 2 * Store::kMaxValueBytes, life_.guard([this, run](const Buffer& bytes) {
    if (run != plan_.run) return;
    if (const auto file = decode_file<PlanFile>(bytes); file && !may_follow(plan_, decode_plan(file->plan))) {
      throw Failure(
          "etcd has gone back in time: this machine has seen a later plan, and going on would cut off acknowledged "
          "input. Bring back etcd's latest data; what was saved can still be read from the machines' folders");
    }
    vetted_run_ = run;
    follow_plan();
  }));
}

void Agent::follow_plan() {
  if (!share_ && vetted_run_ == plan_.run && !plan_.placement.empty() && plan_.has_admitted(self_)) {
    share_ = std::make_unique<Share>(*this, plan_.find_machine(self_.name));
  }
  if (coordinator_) coordinator_->on_new_plan();
  if (plan_.coordinator.incarnation != self_.incarnation) {
    coordinator_.reset();
  } else if (!coordinator_) {
    PlanHolder& holder = *this;
    coordinator_ = std::make_unique<Coordinator>(loop_, network_, store_, holder, graphs_, session_->deposed(),
                                                 config_.most_plan_bytes);
  }
  if (share_) share_->logs.follow_directory();
  run_nodes();
  session_->on_new_plan();
  save_plan();
}

void Agent::run_nodes() {
  const auto graph = graphs_.get(plan_.graph);
  if (!graph || !share_ || !share_->checkpoints.loaded()) return;
  if (!share_->runner) {
    check_plan(plan_, *graph);
    write_once_there_is_room(loop_, disk_, life_, graph_path(plan_.run), encode_file(*graph));
    share_->runner = std::make_unique<Runner>(share_->access, host_, plan_, graph, share_->checkpoints,
                                              [this] { session_->report_now(); });
    session_->report_now();
  }
  share_->runner->follow_plan();
  if (std::exchange(probed_revision_, revision_) != revision_) prober_.follow_plan(*graph, share_->access.self);
}

void Agent::save_plan() {
  if (!share_ || std::exchange(saving_plan_, true)) return;
  disk_.replace(PlanFile::path(plan_.run), encode_file(PlanFile{revision_, encoded_}),
                life_.guard([this, saved = revision_](DiskResult result) {
                  const bool full = result == DiskResult::full;
                  const Task go_on = life_.guard([this, full, saved] {
                    saving_plan_ = false;
                    if (full || saved != revision_) save_plan();
                  });
                  full ? loop_.after(kFullDiskRetry, go_on) : go_on();
                }));
}

Report Agent::make_report() {
  Report report{.machine = self_, .pid = config_.pid, .revision = revision_, .free_bytes = disk_.free_bytes()};
  report.disk_wait_ms = static_cast<std::uint32_t>(disk_.longest_wait() / 1ms);
  report.time.unix_ns = std::clamp(loop_.unix_time(), 0ns, kLatestUnixTime).count();
  report.page = config_.page;
  report.unreachable = prober_.unreachable();
  if (!share_ || !share_->runner) return report;
  report.run = plan_.run;
  report.disk_full = share_->logs.disk_full() || share_->checkpoints.disk_full();
  report.holdings = share_->logs.holdings();
  report.checkpoints = share_->checkpoints.inventory();
  share_->runner->report(report);
  return report;
}

}  // namespace tidelock
