#include "coordinator/facts/run_reports.hpp"

namespace tidelock {
namespace {
constexpr Duration kDiskPatience = 1s;
}

bool RunReports::all(const RunReport* (RunReports::*report)(MachineId) const) const {
  for (MachineId id = 0; id < cluster_.machines.size(); ++id) {
    if (cluster_.machines[id].up && (this->*report)(id) == nullptr) return false;
  }
  return true;
}

bool RunReports::none_missing() const {
  for (MachineId id = 0; id < cluster_.machines.size(); ++id) {
    if (latest(id) == nullptr && cluster_.standing(id) != Standing::forgotten) return false;
  }
  return true;
}

bool RunReports::all_plans_taken_in() const {
  for (MachineId id = 0; id < cluster_.machines.size(); ++id) {
    const Report* report = detector_.latest(id);
    if (cluster_.machines[id].up && (report == nullptr || !report->uncovered.empty())) return false;
  }
  return !calling_roll();
}

bool RunReports::can_write(MachineId id) const {
  const Report* report = detector_.latest(id);
  return report != nullptr && !report->disk_full && report->disk_wait() <= kDiskPatience;
}

bool RunReports::has_saved(MachineId id, Sequence version) const {
  const Report* report = detector_.latest(id);
  return report != nullptr && report->saved.contains(run_) && report->saved.at(run_) >= version;
}

RunReports::Saves RunReports::saves(Sequence version) const {
  Saves saves;
  std::size_t stuck = 0;
  for (MachineId id = 0; id < cluster_.machines.size(); ++id) {
    if (!cluster_.machines[id].up) continue;
    const Report* report = detector_.latest(id);
    if (has_saved(id, version)) {
      ++saves.done;
    } else if (report == nullptr || !report->disk_full) {
      ++(report != nullptr && report->disk_wait() > kDiskPatience ? stuck : saves.awaited);
    }
  }
  if (saves.done < 2) saves.awaited += stuck;
  return saves;
}

std::vector<MachineId> RunReports::unheard() const {
  std::vector<MachineId> machines;
  for (const auto& [id, disk] : cluster_.unheard) {
    if (cluster_.standing(id) != Standing::forgotten) machines.push_back(id);
  }
  return machines;
}

// Nothing is acknowledged in an epoch until at least two of its members have it on disk, so it takes two to hide one.
// One of those may be here, and old.
bool RunReports::may_hide_epochs() const { return unheard().size() >= 2 || cluster_.awaits_lone_disk(); }

std::vector<MachineId> RunReports::may_hide_end_of(const Tail& tail) const {
  return tail.recovered && may_hide_epochs() ? unheard() : std::vector<MachineId>{};
}

}  // namespace tidelock
