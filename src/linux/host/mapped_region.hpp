// A region on Linux. The agent and the relay sleep in their loops, and are roused through an eventfd. A node sleeps on
// a futex.
#pragma once

#include <array>

#include "link/region_view.hpp"
#include "linux/os/shared_memory.hpp"
#include "node/assignment.hpp"

namespace tidelock {

Time monotonic_now();

// A copy is another view of the same mapping.
class MappedRegion final : public RegionView {
 public:
  using LoopBells = std::array<int, kFirstNodeBell>;
  MappedRegion(Fd fd, LoopBells loop_bells)
      : mapping_(std::make_shared<Mapping>(std::move(fd))), bytes_(mapping_->bytes()), loop_bells_(loop_bells) {}
  int fd() const { return mapping_->fd(); }
  std::span<std::byte> bytes() const override { return bytes_; }
  void use_huge_pages() const { mapping_->use_huge_pages(); }

  // The rest is for a node's process.
  void enter(const Assignment& assignment);
  void leave();
  // Until the node's bell has no reasons left, or `until`.
  void sleep(Time until);

 private:
  void rouse(BellId id) override;
  void pin(int pid, std::uint32_t machine_core) override;
  void let_preempt(BellId node) override;
  void wait_turns();

  std::shared_ptr<Mapping> mapping_;
  std::span<std::byte> bytes_;
  LoopBells loop_bells_;
  bool sets_policy_ = false;  // It is under our scheduler, and nobody has chosen the kernel's policy for it.
};

}  // namespace tidelock
