#pragma once

#include <algorithm>
#include <vector>

#include "core/fields.hpp"
#include "core/types.hpp"

namespace tidelock {

// A bit for each machine, so that a run on hundreds of them still has a small entry in the index.
class MachineSet {
 public:
  bool contains(MachineId id) const { return id / 8 < bits_.size() && (bits_[id / 8] >> id % 8 & 1) != 0; }
  void add(MachineId id) {
    bits_.resize(std::max<std::size_t>(bits_.size(), id / 8 + 1));
    bits_[id / 8] |= 1 << id % 8;
  }
  void add(const MachineSet& other) {
    bits_.resize(std::max(bits_.size(), other.bits_.size()));
    for (std::size_t i = 0; i < other.bits_.size(); ++i) bits_[i] |= other.bits_[i];
  }
  bool empty() const { return bits_.empty(); }

  // Those of so many machines of which something is true.
  static MachineSet where(std::size_t machines, const auto& is_so) {
    MachineSet found;
    for (MachineId id = 0; id < machines; ++id) {
      if (is_so(id)) found.add(id);
    }
    return found;
  }
  static MachineSet all(std::size_t machines) {
    return where(machines, [](MachineId) { return true; });
  }

  TL_FIELDS(bits_)
  bool operator==(const MachineSet&) const = default;

 private:
  std::vector<std::uint8_t> bits_;
};

// Where something has been seen.
struct Whereabouts {
  bool enough = true;  // All of it is on enough disks, of machines that are staying.
  MachineSet holders;  // Those that have some of it. One that is leaving counts only for what has too few other copies.

  void add(const Whereabouts& more) {
    enough &= more.enough;
    holders.add(more.holders);
  }
};

}  // namespace tidelock
