#include "linux/disk/reserve.hpp"

#include <condition_variable>
#include <deque>
#include <random>
#include <thread>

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

// Bug: 1215
TEST_F(SmallDisk, TheRoomOfACheckpointThatGoesIsKeptForTheNext) {
  used = 16 * kMiB;
  const RoomRequests requests{{1, {.bytes = 32 * kMiB, .used_bytes = 16 * kMiB}}};
  reserve.note_use(requests);
  reserve.grant(requests);
  EXPECT_GE(fill_with_a_log(), 24 * kMiB);
  reserve.note_use({{1, {.bytes = 32 * kMiB}}});
  used -= 16 * kMiB;
  fill_with_a_log();
  EXPECT_GE(fill_with_a_checkpoint(), 32 * kMiB);
}

// Bug: 1215
TEST_F(SmallDisk, AnAgentThatIsRestartedDuringALoanGetsItsRoomBack) {
  used = capacity - 2 * kMiB;
  const RoomRequests requests{{1, {.bytes = 32 * kMiB, .used_bytes = 16 * kMiB, .lent_bytes = 16 * kMiB}}};
  reserve.note_use(requests);
  reserve.grant(requests);
  used -= 16 * kMiB;
  EXPECT_EQ(fill_with_a_log(), 0);
  EXPECT_EQ(fill_with_a_checkpoint(), 16 * kMiB);
}

TEST_F(SmallDisk, AMomentWithNoRoomDuringALoanCostsTheLogsNothing) {
  const RoomRequests requests{{1, {.bytes = 16 * kMiB}}};
  reserve.grant(requests);
  fill_with_a_checkpoint();
  const std::uint64_t of_a_neighbour = free_bytes();
  used += of_a_neighbour;
  reserve.grant(requests);
  EXPECT_EQ(fill_with_a_log(), 0);
  used -= of_a_neighbour;
  reserve.grant(requests);
  EXPECT_EQ(fill_with_a_log(), 8 * kMiB);
}

TEST_F(SmallDisk, LogsThatTakeAllThatTheyMayLeaveRoomForEachNextCheckpoint) {
  constexpr int kPieces = 4;
  const RoomRequests requests{{1, {.bytes = kPieces * kPiece}}};
  used = kPieces * kPiece;
  for (int cut = 0; cut < 5; ++cut) {
    reserve.grant(requests);
    for (int piece = 0; piece < kPieces; ++piece) {
      fill_with_a_log();
      ASSERT_EQ(reserve.lend_to(kPiece, write(kPiece)), DiskResult::ok) << cut;
    }
    for (int piece = 0; piece < kPieces; ++piece) {
      used -= kPiece;
      fill_with_a_log();
    }
  }
}

// Each agent is a thread, and one runs at a time. After each look at the free room, and before each write, a seed says
// which is next.
class SharedDisk {
 public:
  static constexpr std::size_t kAgents = 6;

  explicit SharedDisk(unsigned seed) : random_(seed) {
    for (std::size_t agent = 0; agent < kAgents; ++agent) reserves_.emplace_back(folder_, [this] { return look(); });
  }

  // It is too large for the disk, and only every other agent is granted room.
  void try_a_checkpoint() {
    for (std::size_t agent = 0; agent < kAgents; ++agent) grant(agent);
    for (std::size_t agent = 0; agent < kAgents; ++agent) running_.push_back(agent);
    std::vector<std::jthread> threads;
    for (std::size_t agent = 0; agent < kAgents; ++agent) {
      threads.emplace_back([this, agent] {
        await_turn(agent);
        for (int file = 0; file < 4; ++file) write_a_file(agent), grant(agent);
        std::erase(running_, agent);
        if (!running_.empty()) pass_turn();
      });
    }
  }

  std::uint64_t fill_with_a_log(std::size_t agent) {
    const std::uint64_t before = used_;
    const auto write = [this] { return take(kRecord) ? DiskResult::ok : DiskResult::full; };
    while (reserves_[agent].leave_to(kRecord, write) == DiskResult::ok) {
    }
    return used_ - before;
  }

 private:
  static constexpr std::uint64_t kCapacity = 96 * kMiB;

  void grant(std::size_t agent) {
    reserves_[agent].grant({{1, {.bytes = 2 * kPiece, .leaving_bytes = agent % 2 == 0 ? 8 * kMiB : kCapacity}}});
  }

  // One that is not completed is removed.
  void write_a_file(std::size_t agent) {
    std::uint64_t size = 0;
    for (const std::uint64_t offset : {std::uint64_t{0}, kPiece}) {
      const auto claim = [&](std::uint64_t bytes) {
        if (offset + bytes > size && take(offset + bytes - size)) size = offset + bytes;
      };
      const auto write = [&] { return claim(kPiece), size == offset + kPiece ? DiskResult::ok : DiskResult::full; };
      if (reserves_[agent].lend_to(kPiece, write, claim) == DiskResult::ok) continue;
      give_way();
      used_ -= size;
      return;
    }
  }

  std::uint64_t free_bytes() const {
    std::uint64_t taken = used_;
    for (const Reserve& reserve : reserves_) taken += reserve.held_bytes();
    return kCapacity - std::min(kCapacity, taken);
  }
  std::uint64_t look() {
    const std::uint64_t seen = free_bytes();
    give_way();
    return seen;
  }
  bool take(std::uint64_t bytes) {
    give_way();
    if (free_bytes() < bytes) return false;
    used_ += bytes;
    return true;
  }

  void give_way() {
    if (!running_.empty() && random_() % 4 == 0) await_turn(pass_turn());
  }
  std::size_t pass_turn() {
    const std::lock_guard lock(mutex_);
    const std::size_t last = std::exchange(turn_, running_[random_() % running_.size()]);
    turns_[turn_].notify_one();
    return last;
  }
  void await_turn(std::size_t agent) {
    std::unique_lock lock(mutex_);
    turns_[agent].wait(lock, [&] { return turn_ == agent; });
  }

  ScratchFolder temporary_;
  Folder folder_{temporary_.path};
  std::deque<Reserve> reserves_;
  std::uint64_t used_ = 0;
  std::mt19937 random_;
  std::vector<std::size_t> running_;
  std::size_t turn_ = 0;
  std::mutex mutex_;
  std::array<std::condition_variable, kAgents> turns_;
};

TEST(Reserve, AgentsOnOneDiskLeaveTheLogsTheirMarginInWhateverOrderTheyRun) {
  for (unsigned seed = 0; seed < 24; ++seed) {
    SharedDisk disk(seed);
    disk.try_a_checkpoint();
    EXPECT_GE(disk.fill_with_a_log(seed % SharedDisk::kAgents), 7 * kMiB) << seed;
  }
}

}  // namespace
}  // namespace tidelock
