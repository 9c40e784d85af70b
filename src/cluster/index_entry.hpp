// What the index says of one run: enough to find it by name, to list it, and to know when it must be opened again.
#pragma once

#include "cluster/cluster_map.hpp"
#include "core/machine_set.hpp"

namespace tidelock {

inline constexpr const char* kIndexPrefix = "index/";

struct IndexEntry {
  RunId run = 0;
  std::string name;
  RunState state = RunState::idle;
  Sequence submitted_at = 0;
  BlobName graph;
  bool is_original = true;  // And no trigger.
  bool leaves_a_fork = false;
  Erased erased;

  // As they were when it was last closed.
  RecordHash digest;
  std::uint64_t bytes = 0;
  MachineSet holders;         // The machines that it relies on; see coordinator/runs/needs.hpp.
  bool sound = false;         // It had its full redundancy,
  std::uint32_t workers = 0;  // for a cluster of so many machines.
  Sequence checked_at = 0;
  Sequence scrubbed_at = 0;

  std::map<RunId, Rival> rivals;  // Of a deleted run, which has no other record.
  TL_FIELDS(run, name, state, submitted_at, graph, is_original, leaves_a_fork, erased, digest, bytes, holders, sound,
            workers, checked_at, scrubbed_at, rivals)
  TL_EARLIER_FIELDS(run, name, state, submitted_at, graph, is_original, leaves_a_fork, digest, bytes, holders, sound,
                    workers, checked_at, scrubbed_at)
  bool operator==(const IndexEntry&) const = default;

  static IndexEntry of(const Plan& plan) {
    IndexEntry entry{plan.run,           plan.name,  plan.state,
                     plan.submitted_at,  plan.graph, plan.options.may_be_latest(),
                     plan.leaves_a_fork, plan.erased};
    if (plan.state == RunState::deleted) entry.rivals = plan.as_host.rivals;
    return entry;
  }
  static std::string key_of(const std::string& name) { return kIndexPrefix + name; }
  // A deleted run gives up its name, but stays listed for ever. No name has a dot.
  static std::string key_of_deleted(RunId run) { return key_of("." + std::to_string(run)); }
  std::string key() const { return state == RunState::deleted ? key_of_deleted(run) : key_of(name); }
};

}  // namespace tidelock
