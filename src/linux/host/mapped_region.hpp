// A region on Linux: how its users sleep and wake each other.
//
// The agent and the relay sleep in their loops, and are woken through an eventfd. A node sleeps on a futex. One that is
// on the rota is not woken until it has been given a core, and is pinned there first.
#pragma once

#include <array>

#include "link/rota.hpp"
#include "linux/os/shared_memory.hpp"
#include "node/assignment.hpp"

namespace tidelock {

Time monotonic_now();

class MappedRegion final : public Region {
 public:
  using LoopBells = std::array<int, kFirstNodeBell>;
  MappedRegion(Fd fd, LoopBells loop_bells) : mapping_(std::move(fd)), loop_bells_(loop_bells) {}
  int fd() const { return mapping_.fd(); }
  std::span<std::byte> bytes() const override { return mapping_.bytes(); }
  void use_huge_pages() const { mapping_.use_huge_pages(); }

  void tend() override;
  void supersede(BellId bells) override;

  // The rest is for a node's process.
  void enter(const Assignment& assignment);
  void leave();
  // Until the node's bell has no reasons left, or `until`.
  void sleep(Time until);
  // Between two turns with no sleep.
  void carry_on();

 private:
  void wake(BellId id) override;
  Rota rota();
  void resume(BellId node, Rota::Core core);
  void sleep_on_rota(Time until);

  Mapping mapping_;
  LoopBells loop_bells_;
  BellId self_ = kAgentBell;
  std::optional<Rota::Core> core_;  // That this node holds.
};

}  // namespace tidelock
