// One process's view of a region: how it wakes the others, and how a node sleeps between its turns.
//
// A node under the scheduler is not woken when its bell has no reasons left, but only once it has been given a
// core. A subclass supplies what takes an operating system, and a node's driver sleeps like this:
//
//   give_up_core();
//   while (const auto wait = must_wait()) if (sleeping on `wait` ran out of time) time_is_up();
#pragma once

#include "link/scheduler.hpp"

namespace tidelock {

class RegionView : public Region {
 public:
  // Sleep only if the word still has this value, and until roused.
  struct Wait {
    std::atomic<std::uint32_t>* word;
    std::uint32_t value;
  };

  void tend() override;
  void supersede(BellId bells) override;

  // The rest is for a node's process.
  void enter(BellId self, Bells branch, int pid);
  bool has_scheduler() const { return header().scheduler.cores > 0; }
  void give_up_core();
  // Nothing once the node's next turn has begun.
  std::optional<Wait> must_wait();
  void time_is_up() { notify(self_, kAnything); }
  // Between two turns with no sleep.
  void carry_on();

 protected:
  // Ends the sleep of whoever has this bell. It may be awake already.
  virtual void rouse(BellId id) = 0;
  virtual void pin(int pid, std::uint32_t machine_core) = 0;
  // For its next turn only.
  virtual void let_preempt(BellId /*node*/) {}
  Seat& own_seat() const { return bell(self_).seat; }

 private:
  void wake(BellId id) override;
  Scheduler scheduler();
  void call(BellId node, Scheduler::Core core);

  BellId self_ = kAgentBell;
  std::optional<Scheduler::Core> core_;  // That this node holds.
};

}  // namespace tidelock
