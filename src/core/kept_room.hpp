// Room that is set aside on a disk, so that neither the logs nor another program can take it.
//
// A checkpoint may never be completed, for lack of room on some other machine. So neither it nor the refill of what it
// has borrowed takes the disk's last few MiB, which are the logs' margin. That holds among agents that share a disk,
// with no lock between them: room moves in small steps, each after a fresh look, and no look is remembered.
// See journal/recovery/room-is-reserved.md.
#pragma once

#include <atomic>
#include <mutex>
#include <shared_mutex>

#include "core/disk.hpp"

namespace tidelock {

// Any thread may call it. On a file system that cannot set room aside, it keeps only this agent's writes out.
class KeptRoom {
 public:
  static constexpr std::size_t kSmallFileBytes = 256 * kKiB;  // Such as a plan.

  using Write = std::function<DiskResult()>;
  using Claim = std::function<void(std::uint64_t)>;  // Allocates so many of a write's first bytes, if it can.
  using FreeBytes = std::function<std::uint64_t()>;

  explicit KeptRoom(FreeBytes free_bytes) : free_bytes_(std::move(free_bytes)) {}
  virtual ~KeptRoom() = default;

  std::uint64_t held_bytes() const { return held_; }
  // Heeds only their `used_bytes`, but never waits for the medium.
  void note_use(const RoomRequests& requests);
  // Gives back what is no longer asked for, and takes what it can of the rest. One call at a time.
  void grant(const RoomRequests& requests);
  // For this write, of so many bytes, the disk is full unless the reserve is whole or some of the margin is left.
  DiskResult leave_to(std::uint64_t bytes, const Write& write);
  // And for this one unless it leaves both.
  DiskResult leave_more_to(std::uint64_t bytes, const Write& write, const Claim& claim = {});
  // This one takes room from the reserve, rather than fail or take the margin.
  DiskResult lend_to(std::uint64_t bytes, const Write& write, const Claim& claim = {});
  // And this one takes any room that there is.
  DiskResult lend_to_small_file(const Write& write);

 protected:
  enum class Allocation : std::uint8_t { done, no_room, unsupported };

 private:
  // What holds the room on the medium.
  virtual std::uint64_t capacity_bytes() const = 0;
  virtual Allocation allocate(std::uint64_t offset, std::uint64_t bytes) = 0;
  virtual bool truncate(std::uint64_t bytes) = 0;

  std::uint64_t unused_of(RunId run, std::uint64_t bytes) const;
  void recount(const Task& change);
  void grow(std::uint64_t bytes, std::uint64_t margin_bytes, std::uint64_t leaving_bytes, const Task& on_granted);
  std::uint64_t margin_after(std::uint64_t bytes) const;
  std::uint64_t lacking_margin(std::uint64_t more_bytes) const;
  DiskResult keep_margin(std::uint64_t bytes, const Write& write, const Claim& claim) const;
  DiskResult write_in_margin(std::uint64_t bytes, const Write& write);
  DiskResult write_in_small_files_room(const Write& write);
  bool fill();
  bool take_up_to(std::uint64_t size, std::uint64_t leaving_bytes);
  void shrink_by(std::uint64_t bytes);

  FreeBytes free_bytes_;
  std::mutex counting_;  // Guards the next three.
  std::map<RunId, std::uint64_t> granted_;
  RoomRequests latest_;
  std::uint64_t growing_ = 0;  // Towards a grant.
  std::atomic<std::uint64_t> for_small_files_ = 0;
  std::atomic<std::uint64_t> wanted_ = 0;  // The sum of those, less what files use of the grants.
  // What a refill leaves free, and the logs may write meanwhile. As much is held besides, so that costs no checkpoint.
  std::atomic<std::uint64_t> margin_ = 0;
  std::uint64_t entering_margin_ = 0;  // Of the writes that are under way.
  std::atomic<std::uint64_t> held_ = 0;
  std::shared_mutex lending_;
  std::mutex filling_;
};

}  // namespace tidelock
