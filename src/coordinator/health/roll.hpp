// The one list of verdicts. At each update every machine is either present, with its latest report, or is excluded for
// one cause. The detector's rules take their turns at it, and each sees only the machines that the earlier ones left.
#pragma once

#include <map>
#include <vector>

#include "cluster/report.hpp"

namespace tidelock {

// Why a machine counts as down.
struct Exclusion {
  enum class Cause : std::uint8_t {
    silent,     // Its connection has closed, or its reports have stopped.
    hung_disk,  // See hung_disks.hpp.
    cut_off,    // From the other machine; see partitions.hpp.
    straggler,  // See stragglers.hpp.
    deaf,       // It has come back, but does not hear the coordinator yet.
    duplicate,  // It has the other machine's address.
  };

  Cause cause = Cause::silent;
  MachineId other = kNoMachine;
  bool operator==(const Exclusion&) const = default;
};

class Roll {
 public:
  Roll() = default;
  // By machine, and null for those that are silent. They must outlive it.
  explicit Roll(std::vector<const Report*> reports)
      : reports_(std::move(reports)), present_(reports_.size() - std::ranges::count(reports_, nullptr)) {}

  std::size_t size() const { return reports_.size(); }
  std::size_t present() const { return present_; }
  const Report* operator[](MachineId id) const { return id < size() ? reports_[id] : nullptr; }  // Null if excluded.
  auto begin() const { return reports_.begin(); }
  auto end() const { return reports_.end(); }

  void exclude(MachineId id, Exclusion exclusion) {
    TL_ASSERT(reports_.at(id) != nullptr);
    reports_[id] = nullptr;
    --present_;
    exclusions_[id] = exclusion;
  }
  std::optional<Exclusion> exclusion(MachineId id) const {
    if ((*this)[id] != nullptr) return std::nullopt;
    return exclusions_.contains(id) ? exclusions_.at(id) : Exclusion{};
  }
  bool is_excluded_as(MachineId id, Exclusion::Cause cause) const {
    const std::optional<Exclusion> found = exclusion(id);
    return found && found->cause == cause;
  }

 private:
  std::vector<const Report*> reports_;
  std::size_t present_ = 0;
  std::map<MachineId, Exclusion> exclusions_;  // But for the silent.
};

}  // namespace tidelock
