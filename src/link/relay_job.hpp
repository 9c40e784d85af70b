#pragma once

#include <map>

#include "core/machine.hpp"
#include "link/ring.hpp"
#include "link/trunk_gauge.hpp"

namespace tidelock {

using Generation = std::uint32_t;  // Counts the times that any of a run's cells have been started.

// A link of which only one end is on this machine.
struct Crossing {
  LinkId link = 0;
  MachineId peer = 0;
  RingPlace ring;
  std::uint32_t lead = 0;  // How many rounds the far node can get ahead of the near one.
  Round first = 0;         // The frame at which the ring began.

  bool outbound() const { return ring.reader == kRelayBell; }
};

// What a machine's relay does for its cell of one run. Without a region, nothing.
struct RelayJob {
  RunId run = 0;
  std::uint64_t era = 0;      // Changes with each recovery, after which generations may be numbered again.
  Generation generation = 0;  // In which the cell began.
  MachineId self = 0;
  RegionPtr region;
  std::vector<Crossing> crossings;
  std::map<MachineId, Machine> peers;
  MachineId barrier_root = kNoMachine;  // Under barrier pacing, the machine that counts arrivals.
  std::uint32_t node_count = 0;
  std::map<MachineId, std::shared_ptr<TrunkGauge>> gauges;  // By peer, if anybody is to read them.
  Incarnation incarnation = 0;                              // Of `self`.
  double rounds_per_s = 1;                                  // That the run should go at.
  std::vector<MachineId> watchers;                          // The peers that hear from it often, whatever its nodes do,
  Duration watch_period = kKeepAlivePeriod;                 // and how often.
  std::map<MachineId, Generation> cells;                    // By peer: in which generation its cell began.
};

}  // namespace tidelock
