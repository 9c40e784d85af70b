// Memory that links borrow while they hold frames.
//
// The rings of a crowded machine are far larger than its caches, so a ring is cold each time that its turn comes round.
// A link that is mostly empty can instead borrow one of a few buffers that belong to its writer's core, and that are
// used so often that they stay in the cache. The reader gives the buffer back when it has read all that was put there.
// If none is free, the link uses its own slots, so nobody ever waits for a loan.
#pragma once

#include "link/ring.hpp"

namespace tidelock {

class Loans {
 public:
  static constexpr std::uint32_t kBuffersPerCore = 12;

  explicit Loans(const Region& region) : region_(region), place_(region.header().loans) {}
  static std::size_t ledger_bytes(std::uint32_t cores) { return cores * kCacheLine; }

  // These do nothing for a ring that does not borrow.
  // The writer, before it writes the frames below `end`.
  void borrow(Ring& ring, Round end, std::uint32_t core);
  // The reader, before it reads frames that it knows are there.
  void follow(Ring& ring) const;
  // The reader, after it has published what it read.
  void give_back_if_drained(Ring& ring);

 private:
  // A bit for each of the core's buffers that is lent.
  std::atomic<std::uint32_t>& ledger(std::uint32_t core) const {
    return region_.at<std::atomic<std::uint32_t>>(place_.ledger_offset + core * kCacheLine);
  }
  std::uint64_t take_buffer(std::uint32_t core);
  void point(Ring& ring, std::uint64_t loan) const;

  const Region& region_;
  LoanPlace place_;
};

}  // namespace tidelock
