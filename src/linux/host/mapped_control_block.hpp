#pragma once

#include "link/region.hpp"
#include "linux/os/shared_memory.hpp"

namespace tidelock {

// The memory that an agent shares with one node; see node/control_block.hpp.
class MappedControlBlock final : public SharedMemory {
 public:
  explicit MappedControlBlock(Fd fd) : mapping_(std::move(fd)) {}
  int fd() const { return mapping_.fd(); }
  std::span<std::byte> bytes() const override { return mapping_.bytes(); }

 private:
  Mapping mapping_;
};

}  // namespace tidelock
