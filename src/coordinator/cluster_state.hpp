// All that the coordinator knows beyond the map. Any of it can be learnt again from etcd and the next reports.
#pragma once

#include "coordinator/recovery/recovery.hpp"
#include "coordinator/runs/admission.hpp"
#include "coordinator/runs/maintenance.hpp"
#include "coordinator/runs/needs.hpp"
#include "coordinator/runs/order_book.hpp"
#include "coordinator/runs/pause_keeper.hpp"
#include "coordinator/status/event_history.hpp"

namespace tidelock {

struct ClusterState {
  ClusterState(Loop& loop, Network& network, Store& store, const ClusterMap& map, Incarnation presumed_dead,
               std::size_t file_bytes)
      : store(store),
        file_bytes(file_bytes),
        detector(loop, map, presumed_dead),
        history(loop, store),
        index(loop, store),
        working_set(loop, store, index),
        recovery(loop, network, store, index, working_set, detector),
        pause(loop) {}

  Store& store;
  std::size_t file_bytes;  // Of a log.
  FailureDetector detector;
  EventHistory history;
  RunIndex index;
  WorkingSet working_set;
  Recovery recovery;
  OpenRuns runs;
  OrderBook orders;
  PauseKeeper pause;

  OpenRun* find(RunId run) { return runs.contains(run) ? &runs.at(run) : nullptr; }
  const OpenRun* find(RunId run) const { return runs.contains(run) ? &runs.at(run) : nullptr; }
  Ties ties_of(const Plan& plan, const ClusterMap& map) const;
  // Empty if it fits beside the recordings that came before it, or if its machines have yet to come.
  std::string why_it_has_no_room(Recording recording, const ClusterMap& map) const;
  // Of every run, open or closed, and first of those that cannot even be listed.
  std::vector<RunNeeds> needs(const ClusterMap& map) const;
  // If it is drained, and nothing relies on it. `drain` returns only once etcd has that, so that its answer stays true
  // while it is on its way and the operator acts on it.
  void release(const std::string& machine, const ClusterMap& map, ClusterRecord& next) const;
  // Of the machines, and of that run if it is open. With `all_runs` it lists the closed ones too.
  Status status(const ClusterMap& map, RunId run, bool all_runs) const;
};

}  // namespace tidelock
