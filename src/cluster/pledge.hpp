// What a run's feeds will not do until other disks know that they may. A recovery that finds a pledge standing on the
// disks that it hears has proof that the missing ones hide no epoch. model/pledge.pml checks that, and
// journal/recovery/pledges.md has the reasons.
#pragma once

#include <map>
#include <string>

#include "core/machine.hpp"
#include "core/position.hpp"

namespace tidelock {

struct Pledge {
  static constexpr std::size_t kDisks = 4;  // One may be absent and two old, and one is left to tell.

  bool is_coded = false;  // No feed is mirrored. So kDisks have each epoch's plan before it acknowledges anything.
  std::map<std::string, DiskId> bystanders;  // No feed is written to these machines, which only coordinate.
  TL_FIELDS(is_coded, bystanders)
  bool operator==(const Pledge&) const = default;

  void add(const Pledge& other) {
    is_coded |= other.is_coded;
    for (const auto& [name, disk] : other.bystanders) bystanders[name] = disk;
  }
};

struct Pledges {
  Pledge given;        // A recovery may count on it. It does not change while the run is unproven.
  Pledge binding;      // That, and whatever has been withdrawn without the knowledge of enough disks.
  Sequence since = 0;  // Every version from there on has the withdrawal.
  TL_FIELDS(given, binding, since)
  bool operator==(const Pledges&) const = default;
};

struct ClusterRecord;
struct Plan;

// Whether the disks that a recovery still waits for, or with `or_given_up` any that it has done without, may have
// taken input in epochs that the plan does not know of.
bool may_hide_input(const Plan& plan, const ClusterRecord& cluster, bool or_given_up);

// Of two versions the later has the say. If neither follows from the other, only what both have given stands.
void absorb_pledges(Plan& plan, const Plan& other, Sequence at);

// For a version as a recovery finds it, before it is fenced. Sets Tail::was_never_sealed.
void note_unsealed_tails(Plan& version);

}  // namespace tidelock
