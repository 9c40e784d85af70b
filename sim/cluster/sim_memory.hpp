// Shared memory between simulated processes, which is just memory.
#pragma once

#include <map>

#include "core/loop.hpp"
#include "link/region_view.hpp"

namespace tidelock::sim {

// A copy is another view of the same bytes.
template <class Interface>
class HeapMemory : public Interface {
 public:
  explicit HeapMemory(std::size_t bytes)
      : lines_(std::make_shared<std::vector<Line>>(bytes / kCacheLine + 1)), bytes_(&lines_->front().bytes[0], bytes) {}
  std::span<std::byte> bytes() const override { return bytes_; }

 private:
  struct alignas(kCacheLine) Line {
    std::byte bytes[kCacheLine];
  };
  std::shared_ptr<std::vector<Line>> lines_;
  std::span<std::byte> bytes_;
};

// The agent has the original, and each node a copy.
class SimRegion final : public HeapMemory<RegionView> {
 public:
  using HeapMemory::HeapMemory;

  // `ring` runs inside the waker's task, so all that it may do is schedule the sleeper.
  void listen(BellId bell, Task ring) { (*listeners_)[bell].ring = std::move(ring); }
  void set_asleep(BellId node, bool asleep) { (*listeners_)[node].asleep = asleep; }
  void tend() override;

 private:
  struct Listener {
    Task ring;
    bool asleep = false;
  };

  void rouse(BellId id) override;
  void pin(int pid, std::uint32_t machine_core) override;

  std::shared_ptr<std::map<BellId, Listener>> listeners_ = std::make_shared<std::map<BellId, Listener>>();
};

}  // namespace tidelock::sim
