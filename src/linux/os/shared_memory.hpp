// Memory shared by descriptor. It has no name, so nothing is left behind however its users end.
#pragma once

#include "core/buffer.hpp"
#include "core/types.hpp"
#include "linux/os/fd.hpp"

namespace tidelock {

inline constexpr std::size_t kHugePageBytes = 2 * kMiB;

class Mapping {
 public:
  // Both throw Failure.
  static Fd create(const char* name, std::size_t bytes);
  explicit Mapping(Fd fd);
  Mapping(const Mapping&) = delete;
  ~Mapping();

  int fd() const { return fd_.get(); }
  void close_fd() { fd_ = {}; }  // The memory stays.
  std::span<std::byte> bytes() const { return bytes_; }
  // It can be slow, and does nothing before Linux 6.1, or if no huge pages can be had.
  void use_huge_pages() const;

 private:
  Fd fd_;
  std::span<std::byte> bytes_;
};

}  // namespace tidelock
