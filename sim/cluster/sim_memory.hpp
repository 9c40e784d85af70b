// Shared memory between simulated processes, which is just memory.
#pragma once

#include <map>

#include "core/loop.hpp"
#include "link/region.hpp"

namespace tidelock::sim {

template <class Interface>
class HeapMemory : public Interface {
 public:
  explicit HeapMemory(std::size_t bytes) : lines_(bytes / kCacheLine + 1), bytes_(&lines_[0].bytes[0], bytes) {}
  std::span<std::byte> bytes() const override { return bytes_; }

 private:
  struct alignas(kCacheLine) Line {
    std::byte bytes[kCacheLine];
  };
  std::vector<Line> lines_;
  std::span<std::byte> bytes_;
};

class SimRegion final : public HeapMemory<Region> {
 public:
  using HeapMemory::HeapMemory;
  // `ring` runs inside the waker's task, so all that it may do is schedule the sleeper.
  void listen(BellId bell, Task ring) { listeners_[bell] = std::move(ring); }

 private:
  void wake(BellId bell) override {
    if (const auto listener = listeners_.find(bell); listener != listeners_.end()) listener->second();
  }

  std::map<BellId, Task> listeners_;
};

}  // namespace tidelock::sim
