#include "linux/disk/reserve.hpp"

#include "support.hpp"

namespace tidelock {
namespace {

constexpr std::uint64_t kPiece = 4 * kMiB;
constexpr std::uint64_t kRecord = 4096;

// The reserve's file is real. The rest of the disk is a count.
struct SmallDisk : testing::Test {
  std::uint64_t free_bytes() const { return capacity - used - reserve.held_bytes(); }
  Reserve::Write write(std::uint64_t bytes) {
    return [this, bytes] {
      if (free_bytes() < bytes) return DiskResult::full;
      used += bytes;
      return DiskResult::ok;
    };
  }
  // Each writes until the disk is full, and says how much that was.
  std::uint64_t fill_with_a_log() {
    const std::uint64_t before = used;
    while (reserve.leave_to(kRecord, write(kRecord)) == DiskResult::ok) {
    }
    return used - before;
  }
  std::uint64_t fill_with_a_checkpoint() {
    const std::uint64_t before = used;
    while (reserve.lend_to(kPiece, write(kPiece)) == DiskResult::ok) {
    }
    return used - before;
  }

  std::uint64_t capacity = 66 * kMiB;
  std::uint64_t used = 0;
  ScratchFolder temporary;
  Folder folder{temporary.path};
  Reserve reserve{folder, [this] { return free_bytes(); }};
};

TEST_F(SmallDisk, ACheckpointThatIsNeverCompletedLeavesTheLogsTheirLastRoom) {
  reserve.grant({{1, {.bytes = 16 * kMiB}}});
  EXPECT_EQ(fill_with_a_checkpoint(), 56 * kMiB);
  EXPECT_EQ(fill_with_a_log(), 8 * kMiB);
}

TEST_F(SmallDisk, NorDoesOneThatWasRefusedItsRoomTakeIt) {
  reserve.grant({{1, {.bytes = 16 * kMiB, .leaving_bytes = capacity}}});
  EXPECT_EQ(fill_with_a_checkpoint(), 56 * kMiB);
  EXPECT_EQ(fill_with_a_log(), 8 * kMiB);
}

TEST_F(SmallDisk, WhatIsFreedDuringALoanGoesBackToTheReserve) {
  reserve.grant({{1, {.bytes = 16 * kMiB}}});
  fill_with_a_checkpoint();
  fill_with_a_log();
  for (int piece = 0; piece < 4; ++piece) {
    used -= kPiece;
    EXPECT_EQ(fill_with_a_log(), 0);
  }
  EXPECT_EQ(fill_with_a_checkpoint(), 16 * kMiB);
}

}  // namespace
}  // namespace tidelock
