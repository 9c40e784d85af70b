#include "coordinator/maintenance.hpp"

#include <fmt/format.h>

#include "core/suggest.hpp"

namespace tidelock {
namespace {

std::string set_standing(const std::string& name, Standing standing, Plan& plan) {
  std::vector<std::string> names;
  std::size_t others = 0;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const Machine& machine = plan.machines[id];
    names.push_back(machine.name);
    others += machine.name != name && machine.up && plan.standing(id) == Standing::in_service ? 1 : 0;
  }
  const MachineId id = plan.find_machine(name);
  if (id == kNoMachine) return fmt::format("the cluster has no machine '{}'; {}", name, suggest(name, names));
  if (standing > Standing::forgotten) return "this tidelock does not know that standing";
  if (standing == Standing::drained && others < 2) {
    return fmt::format("everything is saved on two machines, and without {} there would be {}; add one first", name,
                       others);
  }
  if (standing == Standing::forgotten && plan.machines[id].up) {
    return fmt::format("machine {} is up; drain it and stop its agent first", name);
  }
  plan.standings[id] = standing;
  if (standing == Standing::in_service) plan.standings.erase(id);
  return {};
}

bool all_have_reported(const Plan& plan, const FailureDetector& detector) {
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (plan.machines[id].up && detector.latest(id) == nullptr) return false;
  }
  return true;
}

// Nodes go home only to a settled machine, so moving sooner would cost a second rewind.
bool all_have_settled(const Plan& plan, const FailureDetector& detector) {
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (detector.takes_work(id) && !detector.settled(id)) return false;
  }
  return all_have_reported(plan, detector);
}

}  // namespace

std::string apply_maintenance(const Request& request, Plan& plan, const FailureDetector& detector,
                              const RunSteering* run) {
  if (request.verb == Verb::set_standing) return set_standing(request.machine, request.standing, plan);
  if (plan.rebalance == request.submission) return {};
  if (plan.state != RunState::running) return "no observation is running; the next one will use every machine";
  if (run == nullptr || detector.workers() < 2 || !all_have_settled(plan, detector)) return {};  // Not yet.
  plan.rebalance = request.submission;
  run->rebalance(plan, detector);
  return {};
}

bool is_carried_out(const Request& request, const Plan& plan) {
  if (request.verb == Verb::rebalance) return plan.rebalance == request.submission;
  const MachineId id = plan.find_machine(request.machine);
  return id != kNoMachine && plan.standing(id) == request.standing;
}

void hand_over_if_better(Plan& plan, const FailureDetector& detector) {
  const MachineId self = plan.find_machine(plan.coordinator.name);
  if (self == kNoMachine || !(detector.is_alive(self) || detector.partitions().set_aside().contains(self))) return;
  const auto fitness = [&](MachineId id) {
    const bool dedicated = plan.machines[id].cores == 0 && plan.standing(id) == Standing::in_service;
    if (!detector.is_alive(id) || detector.partitions().seems_deaf(id)) return 0;
    return dedicated && (id == self || detector.settled(id)) ? 2 : static_cast<int>(detector.takes_work(id));
  };
  MachineId best = self;
  for (MachineId id = 0; id < plan.machines.size(); ++id) best = fitness(id) > fitness(best) ? id : best;
  if (best != self) plan.coordinator = plan.machines[best];
}

std::string needed_for(MachineId machine, const Plan& plan, const FailureDetector& detector, const RunSteering* run) {
  const auto among = [&](const std::vector<MachineId>& ids) { return std::ranges::count(ids, machine) > 0; };
  if (plan.coordinator.name == plan.machines[machine].name) return "coordinating";
  for (const LogLayout& log : plan.logs) {
    if (among(log.tail.holders())) return log.title();
    if (std::ranges::any_of(log.sealed, among, &Segment::holders)) return "old rounds of " + log.title();
  }
  if (plan.state != RunState::running) return {};
  if (run == nullptr || !all_have_reported(plan, detector)) return "work that is still being counted";
  for (NodeId node = 0; node < plan.placement.size(); ++node) {
    if (plan.placement[node] == machine) return "node " + run->graph().nodes[node].name;
  }
  const auto restoring = [&](MachineId id) {
    return detector.latest(id) == nullptr || detector.latest(id)->started != plan.generation;
  };
  const bool has_snapshots = run->cuts().needs_leavers() || std::ranges::any_of(plan.placement, restoring);
  return detector.is_alive(machine) && has_snapshots ? "checkpoints" : "";
}

}  // namespace tidelock
