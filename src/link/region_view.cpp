#include "link/region_view.hpp"

#include <utility>

namespace tidelock {

Scheduler RegionView::scheduler() {
  return {*this, [this](BellId node, Scheduler::Core core) { call(node, core); }};
}

void RegionView::enter(BellId self, Bells branch, int pid) {
  self_ = self;
  if (!has_scheduler()) return;
  Seat& seat = bell(self).seat;
  seat.branch_begin = branch.begin;
  seat.branch_end = branch.end;
  seat.core = branch.begin * header().scheduler.cores / header().scheduler.bells;
  seat.pid = pid;
}

void RegionView::wake(BellId id) {
  const Seat& seat = bell(id).seat;
  if (seat.taken()) {
    // A reader is best run where its frames have just been written.
    scheduler().make_ready(id, core_ && id > self_ ? *core_ : seat.core.load());
    if (!core_) scheduler().staff_an_idle_core();
  } else if (id < kFirstNodeBell || id != self_) {
    rouse(id);
  }
}

// The call is written down before the slow steps, so that tend() can finish it if this process is frozen in one.
void RegionView::call(BellId node, Scheduler::Core core) {
  Seat& seat = bell(node).seat;
  const bool moves = seat.core != core || !seat.pinned;
  if (moves) {
    seat.core = core;
    seat.pinned = true;
  }
  seat.called = 1;
  if (header().superseded)
    return;  // All are awake, and the pid may be that of a node with another seat, or a stranger's.
  if (moves) pin(seat.pid, header().scheduler.first_core + core);
  if (node == self_) return;
  // A core that the scheduler left idle may be running other work, which will not hand it over.
  if (core != core_) let_preempt(node);
  rouse(node);
}

void RegionView::give_up_core() {
  if (core_) scheduler().hand_over(self_, *core_);
  core_.reset();
}

std::optional<RegionView::Wait> RegionView::must_wait() {
  Bell& mine = bell(self_);
  if (!mine.seat.taken()) {
    const Reasons reasons = mine.waiting_for;
    return reasons == kAwake ? std::nullopt : std::optional(Wait{&mine.waiting_for, reasons});
  }
  if (mine.seat.called.exchange(0) == 0) {
    return header().superseded ? std::nullopt : std::optional(Wait{&mine.seat.called, 0});
  }
  core_ = mine.seat.core;
  scheduler().staff_an_idle_core();
  return std::nullopt;
}

void RegionView::carry_on() {
  if (core_) scheduler().staff_an_idle_core();
}

void RegionView::tend() {
  if (!has_scheduler()) return;
  for (BellId node = kFirstNodeBell; node < header().scheduler.bells; ++node) {
    if (bell(node).seat.called != 0) rouse(node);
  }
  scheduler().reclaim_stuck_cores();
}

// Nodes under the scheduler are woken all at once, since one that is frozen would never pass its core on.
void RegionView::supersede(BellId bells) {
  header().superseded = true;
  for (BellId node = kFirstNodeBell; node < bells; ++node) {
    bell(node).waiting_for = kAwake;
    bell(node).seat.called = 1;
    rouse(node);
  }
}

}  // namespace tidelock
