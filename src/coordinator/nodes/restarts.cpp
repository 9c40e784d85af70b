#include "coordinator/nodes/restarts.hpp"

#include "coordinator/logs/ensembles.hpp"
#include "coordinator/nodes/recomputation.hpp"
#include "coordinator/nodes/survivors.hpp"
#include "core/median.hpp"

namespace tidelock {
namespace {

constexpr Duration kTimeToCatchUp = 1s;
constexpr Duration kPatienceOfDeepLinks = 250ms;
constexpr int kPatiencesToCatchUp = 10;  // Behind deep links there is that much more to make up.

// It has taken in others' nodes while its own were away.
bool has_lodgers(const Plan& plan, MachineId id) {
  return std::ranges::any_of(plan.displaced,
                             [&](NodeId node) { return plan.placement[node] == id && plan.home[node] != id; });
}

// Orphans should go where there is room to spare, and a machine's queues show how much it has.
std::vector<Candidate> by_their_queues(std::vector<Candidate> machines, const RunReports& reports) {
  constexpr double kQuickUs = 1000;  // Shorter round trips say nothing of the load.
  constexpr double kLeast = 0.7;
  constexpr double kMost = 1.3;
  std::map<MachineId, double> waits_us;
  std::vector<double> all;
  for (MachineId id = 0; id < machines.size(); ++id) {
    if (reports.latest(id) == nullptr || reports.latest(id)->trunks.empty()) {
      if (reports.is_doubted(id)) machines[id].share *= kLeast;  // Its queues were long when it last had any.
      continue;
    }
    std::vector<double> own;
    for (const TrunkLag& trunk : reports.latest(id)->trunks) own.push_back(trunk.round_trip_us);
    all.push_back(waits_us[id] = std::max(kQuickUs, median(std::move(own))));
  }
  const double usual_us = median(std::move(all));
  for (const auto& [id, wait_us] : waits_us) machines[id].share *= std::clamp(usual_us / wait_us, kLeast, kMost);
  return machines;
}

// A feed waits for its head however deep the links are, so there is a most.
std::vector<std::uint16_t> patience_ms(const Plan& plan, const Graph& graph) {
  constexpr double kMostMs = 1000;
  const std::vector<Round> hidden = rounds_hidden(graph);
  const auto of_node = [&](Round rounds) {
    const double ms = 500 * static_cast<double>(rounds) / plan.expected_rate(graph);
    return static_cast<std::uint16_t>(rounds == kForever ? 0 : std::min(kMostMs, ms));
  };
  std::vector<std::uint16_t> patience(plan.machines.size(), of_node(std::ranges::max(hidden)));
  for (NodeId node = 0; node < hidden.size(); ++node) {
    std::uint16_t& least = patience[plan.placement[node]];
    least = std::min(least, of_node(hidden[node]));
  }
  return patience;
}

void note_hangs(Plan& plan, const std::vector<Round>& whole, const CutShape& shape, const Progress& progress) {
  for (NodeId node = 0; node < progress.nodes.size(); ++node) {
    const NodeReport& report = progress.nodes[node];
    if (!report.hangs && !plan.hangs.contains(node)) continue;
    Hangs& hangs = plan.hangs[node];
    if (report.hangs) hangs.raise_to(*report.hangs);
    const bool starts = plan.cell_with(node).began > plan.generation;
    hangs.start_from((starts ? plan.cuts : whole)[shape.part[node]]);
    if (hangs.empty()) plan.hangs.erase(node);
  }
}

}  // namespace

Restarts::Restarts(Loop& loop, std::shared_ptr<const Graph> graph, const Progress& progress, const LinkCounts& links,
                   const CutKeeper& cuts, const StretchKeeper& stretches, const Shortages& shortages, const Pace& pace)
    : loop_(loop),
      graph_(std::move(graph)),
      progress_(progress),
      links_(links),
      cuts_(cuts),
      stretches_(stretches),
      shortages_(shortages),
      pace_(pace),
      placer_(loop, graph_) {}

std::vector<Candidate> Restarts::hosts(const Plan& plan, const RunReports& reports) const {
  const std::vector<Candidate> all = candidates(plan, *graph_, reports);
  std::vector<Candidate> machines = all;
  for (MachineId id = 0; id < machines.size(); ++id)
    machines[id].usable &= !shortages_.is_shunned(id) && reports.percent_kept(id) > 0;
  return std::ranges::any_of(machines, &Candidate::usable) ? machines : all;
}

std::optional<std::vector<MachineId>> Restarts::choose_homes(const Placer::Question& question, const Plan& plan,
                                                             const RunReports& reports) {
  return placer_.ask(question, hosts(plan, reports));
}

// To move costs a rewind. So a run that keeps up leaves a machine that has come back idle, until its nodes have to
// go back anyway.
bool Restarts::is_worth_going_home(const Plan& plan, NodeId node) const {
  // Behind deep links a host that is too slow is left to the balancer, so only two feeds on one machine are reason
  // enough.
  const bool is_deep = plan.patience_with(plan.home[node]) >= kPatienceOfDeepLinks;
  std::set<MachineId> homes;  // Of the nodes on its host.
  for (NodeId other = 0; other < plan.home.size(); ++other) {
    if (plan.placement[other] == plan.placement[node] &&
        (!is_deep || graph_->feeds.empty() || graph_->nodes[other].stage == "input"))
      homes.insert(plan.home[other]);
  }
  const bool is_crowded = homes.size() > 1;
  return is_crowded &&
         pace_.behind_for() > kTimeToCatchUp + kPatiencesToCatchUp * plan.patience_with(plan.placement[node]);
}

// Nodes stay where they are, or go home once home has been up for a while. The rest have lost their machine.
// A large state goes home ahead of its node, and the others wait for that, or there would be two rewinds.
std::vector<MachineId> Restarts::placement_now(Plan& plan, const RunReports& reports) const {
  std::vector<MachineId> keep = plan.placement;
  std::vector<NodeId> homeward;
  for (NodeId node = 0; node < keep.size(); ++node) {
    const std::string& pin = graph_->nodes[node].machine;
    if (!pin.empty() && plan.machines[plan.home[node]].name != pin && plan.find_machine(pin) != kNoMachine) {
      plan.home[node] = plan.find_machine(pin);
    }
    const MachineId home = plan.home[node];
    const bool goes_back = plan.halted && (plan.cell_with(node).began == 0 || !plan.confines_failures());
    const bool is_time = pin.empty() && plan.displaced.contains(node)
                             ? !has_lodgers(plan, home) && !reports.is_doubted(home) &&
                                   !reports.is_slower(home, keep[node]) &&
                                   (goes_back || (reports.settled(home) && is_worth_going_home(plan, node)))
                             : goes_back || reports.settled(home);
    const MachineId now = keep[node];
    const bool is_overloaded = reports.percent_kept(now) < (relieved_.contains(now) ? 1 : 100);
    if (is_overloaded || !plan.machines[now].up || reports.is_leaving(now) || shortages_.is_shunned(now))
      keep[node] = kNoMachine;
    if (keep[node] != home && is_time && reports.takes_work(home) && reports.percent_kept(home) == 100 &&
        !shortages_.is_avoided(home))
      homeward.push_back(node);
  }
  const auto awaits_state = [&](NodeId node) {
    if (keep[node] == kNoMachine || !graph_->nodes[node].has_large_state()) return false;
    const std::vector<MachineId> sources = cuts_.sources(node);
    return !sources.empty() && std::ranges::count(sources, plan.home[node]) == 0;
  };
  const bool rewinds_anyway = plan.halted || keep != plan.placement;
  if (std::erase_if(homeward, awaits_state) > 0 && !rewinds_anyway) return keep;
  for (const NodeId node : homeward) keep[node] = plan.home[node];
  return keep;
}

// A node with a large state that has lost its machine goes where its snapshot is, if there is a core for it.
void Restarts::seat_by_snapshots(std::vector<MachineId>& placement, const Plan& plan, const RunReports& reports) const {
  for (NodeId node = 0; node < placement.size(); ++node) {
    if (placement[node] != kNoMachine || !graph_->nodes[node].has_large_state()) continue;
    for (const MachineId id : cuts_.sources(node)) {
      if (reports.takes_work(id) && reports.percent_kept(id) == 100 && !shortages_.is_shunned(id) &&
          std::ranges::count(placement, id) < plan.machines[id].cores)
        placement[node] = id;
    }
  }
}

void Restarts::rewind_if_needed(Plan& plan, const RunReports& reports) {
  std::erase_if(relieved_, [&](MachineId id) { return reports.percent_kept(id) == 100; });
  std::erase_if(plan.displaced, [&](NodeId node) { return plan.placement[node] == plan.home[node]; });
  for (NodeId node = 0; node < plan.home.size(); ++node) {
    const MachineId home = plan.home[node];
    if (!plan.machines[home].up || reports.percent_kept(home) < 100 || shortages_.is_shunned(home))
      plan.displaced.insert(node);
  }
  std::vector<MachineId> placement = placement_now(plan, reports);
  if (!plan.halted && !cuts_.wants_rewind() && placement == plan.placement) return;
  // A machine that has not spoken yet may have the best cut, or may be dead too.
  if (!reports.all_in()) return;
  if (recomputes(plan) && !reports.all_current()) return;  // A head that has not heard would let the frames go by.
  std::vector<Round> cuts;
  for (PartId part = 0; part < cuts_.shape().parts; ++part) {
    if (!cuts_.best_start(part)) return;
    cuts.push_back(*cuts_.best_start(part));
  }
  seat_by_snapshots(placement, plan, reports);
  if (std::ranges::count(placement, kNoMachine) > 0) {
    const std::vector<Candidate> all = by_their_queues(hosts(plan, reports), reports);
    std::vector<Candidate> takers = all;
    for (MachineId id = 0; id < takers.size(); ++id) takers[id].usable &= !shortages_.is_avoided(id);
    if (std::ranges::none_of(takers, &Candidate::usable)) takers = all;
    const auto placed = placer_.ask({plan.generation, placement}, takers);
    if (!placed) return;
    for (NodeId node = 0; node < placement.size(); ++node) {
      const MachineId id = placement[node];
      const bool keeps_its_own = id < all.size() && all[id].usable && !takers[id].usable;
      if (!keeps_its_own) placement[node] = (*placed)[node];
    }
  }

  for (const MachineId id : plan.placement) {
    if (reports.percent_kept(id) < 100) relieved_.insert(id);
  }
  if (!plan.halted && !cuts_.wants_rewind() && placement == plan.placement) return;
  for (const auto& [writer, peaks] : links_.peaks.by_writer) {
    const MachineId before = plan.placement.at(writer);
    if (before != placement[writer] || !reports.settled(before)) plan.peaks.raise(writer, peaks);
  }
  plan.note_furthest(progress_.furthest);
  plan.processes = progress_.processes;
  for (std::uint32_t& count : plan.processes) count = std::max(count, std::min(plan.generation, 1U));
  for (NodeId node = 0; node < placement.size(); ++node) {
    if (placement[node] != plan.placement[node]) plan.moved_in[node] = reports.cluster().history.next().sequence;
  }
  if (cuts_.wants_all_back() || recomputes(plan)) plan.halt();
  Restart restart = choose_restart({plan, placement, *graph_, reports, progress_, cuts_, stretches_}, cuts);
  std::vector<Generation> cells;
  for (NodeId node = 0; node < restart.survives.size(); ++node)
    cells.push_back(restart.survives[node] ? plan.cell_with(node).began : plan.generation + 1);
  plan.cells = std::move(cells);
  plan.placement = std::move(placement);
  plan.patience_ms = patience_ms(plan, *graph_);
  plan.cuts = std::move(restart.cuts);
  plan.passed = std::move(restart.passed);
  note_hangs(plan, cuts, cuts_.shape(), progress_);
  plan.halted = false;
  ++plan.generation;
  if (plan.origin_unix_ns == 0) {
    const double rate = plan.options.clock.rate;
    const auto first = static_cast<double>(std::ranges::min(plan.cuts));
    plan.origin_unix_ns = (loop_.unix_time() - (rate > 0 ? from_seconds(first / rate) : 0ns)).count();
  }
}

}  // namespace tidelock
