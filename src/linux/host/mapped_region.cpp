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

void set_policy(pid_t process, int policy) {
  const sched_param none{};
  sched_setscheduler(process, policy, &none);
}

}  // namespace

Time monotonic_now() { return std::chrono::steady_clock::now().time_since_epoch(); }

void MappedRegion::enter(const Assignment& assignment) {
  RegionView::enter(assignment.bell, assignment.branch(), gettid());
  sets_policy_ = has_scheduler() && sched_getscheduler(0) == SCHED_OTHER;
  wait_turns();
}

void MappedRegion::leave() {
  if (!has_scheduler()) return;
  unpin(0);
  if (sets_policy_) set_policy(0, SCHED_OTHER);
}

// Under SCHED_BATCH, a node that is handed a core lets the last one go to sleep, and does not preempt it.
void MappedRegion::wait_turns() {
  if (!sets_policy_ || own_seat().waits_its_turn) return;
  set_policy(0, SCHED_BATCH);
  own_seat().waits_its_turn = true;
}

void MappedRegion::let_preempt(BellId node) {
  Seat& seat = bell(node).seat;
  if (seat.waits_its_turn.exchange(false)) set_policy(seat.pid, SCHED_OTHER);
}

void MappedRegion::sleep(Time until) {
  give_up_core();
  while (const auto wait = must_wait()) {
    if (futex_wait(*wait->word, wait->value, until)) continue;
    until = kNever;
    time_is_up();
  }
  wait_turns();
}

void MappedRegion::rouse(BellId id) {
  if (id < kFirstNodeBell) return void(eventfd_write(loop_bells_[id], 1));
  Bell& theirs = bell(id);
  futex_wake(theirs.seat.taken() ? theirs.seat.called : theirs.waiting_for);
}

void MappedRegion::pin(int pid, std::uint32_t machine_core) { pin_to_core(pid, machine_core); }

}  // namespace tidelock
