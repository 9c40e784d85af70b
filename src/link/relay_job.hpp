#pragma once

#include <map>
#include <set>

#include "core/machine.hpp"
#include "link/ring.hpp"
#include "link/trunk_gauge.hpp"

namespace tidelock {

using Generation = std::uint32_t;  // Counts the times that any of a run's cells have been started.

// A cell is the nodes that started together on one machine. They stop together too.
struct CellId {
  MachineId machine = 0;
  Generation began = 0;
  auto operator<=>(const CellId&) const = default;
};

// A link of which only one end is in this cell.
struct Crossing {
  LinkId link = 0;
  CellId peer;
  RingPlace ring;
  std::uint32_t lead = 0;      // How many rounds the far node can get ahead of the near one.
  Round first = 0;             // The frame at which the ring began.
  std::uint32_t spare = lead;  // How many of those rounds it has in hand, on schedule.

  bool outbound() const { return ring.reader == kRelayBell; }
};

// What a machine's relay does for one of its cells. Without a region, nothing.
struct RelayJob {
  RunId run = 0;
  std::uint64_t era = 0;      // Changes with each recovery, after which generations may be numbered again.
  Generation generation = 0;  // In which the cell began.
  MachineId self = 0;
  RegionPtr region;
  std::vector<Crossing> crossings;
  std::map<MachineId, Machine> peers;   // The machines of `cells`, which may include `self`.
  MachineId barrier_root = kNoMachine;  // Under barrier pacing, the machine that counts arrivals.
  std::uint32_t node_count = 0;
  std::map<CellId, std::shared_ptr<TrunkGauge>> gauges;  // If anybody is to read them.
  Incarnation incarnation = 0;                           // Of `self`.
  double rounds_per_s = 1;                               // That the run should go at.
  std::vector<MachineId> watchers;                       // The peers that hear from it often, whatever its nodes do,
  Duration watch_period = kKeepAlivePeriod;              // and how often.
  std::set<CellId> cells;                                // It has a trunk to each.
  int period_factor = 1;                                 // See clock/periods.hpp.

  CellId cell() const { return {self, generation}; }
};

}  // namespace tidelock
