#include "cluster/sim_memory.hpp"

#include "world/violation.hpp"

namespace tidelock::sim {

void SimRegion::rouse(BellId id) {
  if (const Task& ring = (*listeners_)[id].ring) ring();
}

void SimRegion::pin(int pid, std::uint32_t /*machine_core*/) {
  check(!header().superseded, "turns", "process {} was pinned from a generation that is over", pid);
}

// Tending would mend any slip of the scheduler's, at the price of a stall, so the run's finishing proves little.
void SimRegion::tend() {
  BellId ready = 0;
  BellId running = 0;
  for (const auto& [id, listener] : *listeners_) {
    if (!bell(id).seat.taken()) continue;
    if (!listener.asleep || bell(id).seat.called != 0) {
      ++running;
    } else if (bell(id).waiting_for == kAwake) {
      ++ready;
    }
  }
  check(ready == 0 || running > 0, "turns", "{} nodes wait for a core, and no node has one", ready);
  RegionView::tend();
}

}  // namespace tidelock::sim
