// Memory shared by descriptor. It has no name, so nothing is left behind however its users end.
#pragma once

#include <array>

#include "core/buffer.hpp"
#include "link/region.hpp"
#include "linux/fd.hpp"

namespace tidelock {

class Mapping {
 public:
  // Both throw Failure.
  static Fd create(const char* name, std::size_t bytes);
  explicit Mapping(Fd fd);
  Mapping(const Mapping&) = delete;
  ~Mapping();

  int fd() const { return fd_.get(); }
  std::span<std::byte> bytes() const { return bytes_; }

 private:
  Fd fd_;
  std::span<std::byte> bytes_;
};

class MappedSlate final : public SharedMemory {
 public:
  explicit MappedSlate(Fd fd) : mapping_(std::move(fd)) {}
  int fd() const { return mapping_.fd(); }
  std::span<std::byte> bytes() const override { return mapping_.bytes(); }

 private:
  Mapping mapping_;
};

// Nodes sleep on a futex. The agent and the relay sleep in their loops, and are woken through an eventfd.
class MappedRegion final : public Region {
 public:
  using LoopBells = std::array<int, kFirstNodeBell>;
  MappedRegion(Fd fd, LoopBells loop_bells) : mapping_(std::move(fd)), loop_bells_(loop_bells) {}
  int fd() const { return mapping_.fd(); }
  std::span<std::byte> bytes() const override { return mapping_.bytes(); }

 private:
  void wake(BellId id) override;

  Mapping mapping_;
  LoopBells loop_bells_;
};

Time monotonic_now();
// Returns at once if the bell is no longer waiting for `reason`, and may return early.
void sleep_on(Bell& bell, Reason reason, Time until);

}  // namespace tidelock
