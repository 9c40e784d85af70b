#include "linux/host/mapped_region.hpp"

#include <linux/futex.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include "linux/os/cores.hpp"

namespace tidelock {
namespace {

using Futex = std::atomic<std::uint32_t>;

void futex_wake(Futex& word) { syscall(SYS_futex, &word, FUTEX_WAKE, 1, nullptr, nullptr, 0); }

// False if the time ran out. It may return early.
bool futex_wait(Futex& word, std::uint32_t expected, Time until) {
  const timespec deadline{until / 1s, (until % 1s).count()};
  const long result = syscall(SYS_futex, &word, FUTEX_WAIT_BITSET, expected, until == kNever ? nullptr : &deadline,
                              nullptr, FUTEX_BITSET_MATCH_ANY);
  return result == 0 || errno != ETIMEDOUT;
}

// Under SCHED_BATCH, a node that is handed a core lets the last one go to sleep, and does not preempt it.
void change_policy(int from, int to) {
  const sched_param none{};
  if (sched_getscheduler(0) == from) sched_setscheduler(0, to, &none);
}

}  // namespace

Time monotonic_now() { return std::chrono::steady_clock::now().time_since_epoch(); }

Rota MappedRegion::rota() {
  return {*this, [this](BellId node, Rota::Core core) { resume(node, core); }};
}

void MappedRegion::enter(const Assignment& assignment) {
  self_ = assignment.bell;
  const RotaPlace& place = header().rota;
  if (place.cores == 0) return;
  Seat& seat = bell(self_).seat;
  const BellId root = assignment.outlet ? assignment.outlet->ring.writer : self_;
  seat.branch_begin = root - (assignment.outlet ? assignment.outlet->ring.branch_bells : 0);
  seat.branch_end = root + 1;
  seat.core = seat.branch_begin * place.cores / place.bells;
  seat.pid = getpid();
  change_policy(SCHED_OTHER, SCHED_BATCH);
}

void MappedRegion::leave() {
  if (header().rota.cores == 0) return;
  unpin(0);
  change_policy(SCHED_BATCH, SCHED_OTHER);
}

void MappedRegion::wake(BellId id) {
  if (id < kFirstNodeBell) return void(eventfd_write(loop_bells_[id], 1));
  if (bell(id).seat.pid == 0) return futex_wake(bell(id).waiting_for);
  // A reader is best run where its frames have just been written.
  rota().make_ready(id, core_ && id > self_ ? *core_ : bell(id).seat.core.load());
  if (!core_) rota().staff_an_idle_core();
}

void MappedRegion::resume(BellId node, Rota::Core core) {
  Seat& seat = bell(node).seat;
  if (seat.core != core || !seat.pinned) {
    seat.core = core;
    seat.pinned = true;
    pin_to_core(seat.pid, header().rota.first_core + core);
  }
  seat.called = 1;
  if (node != self_) futex_wake(seat.called);
}

void MappedRegion::sleep(Time until) {
  Bell& mine = bell(self_);
  if (mine.seat.pid != 0) return sleep_on_rota(until);
  while (const Reasons reasons = mine.waiting_for) {
    if (!futex_wait(mine.waiting_for, reasons, until)) return;
  }
}

void MappedRegion::sleep_on_rota(Time until) {
  if (const auto core = std::exchange(core_, {})) rota().hand_over(self_, *core);
  Bell& mine = bell(self_);
  while (mine.seat.called.exchange(0) == 0) {
    if (header().superseded) return;
    if (futex_wait(mine.seat.called, 0, until)) continue;
    until = kNever;
    notify(self_, kAnything);
  }
  core_ = mine.seat.core;
  rota().staff_an_idle_core();
}

void MappedRegion::carry_on() {
  if (core_) rota().staff_an_idle_core();
}

void MappedRegion::tend() {
  if (header().rota.cores > 0) rota().reclaim_stuck_cores();
}

// Nodes on the rota are woken all at once, since one that is frozen would never pass its core on.
void MappedRegion::supersede(BellId bells) {
  header().superseded = true;
  for (BellId node = kFirstNodeBell; node < bells; ++node) {
    Bell& theirs = bell(node);
    theirs.waiting_for = kAwake;
    theirs.seat.called = 1;
    futex_wake(theirs.seat.pid == 0 ? theirs.waiting_for : theirs.seat.called);
  }
}

}  // namespace tidelock
