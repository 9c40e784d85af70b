// Room that is set aside on a disk, in a file with no name, so that neither the logs nor another program can take it.
// See journal/recovery/room-is-reserved.md.
#pragma once

#include <atomic>
#include <shared_mutex>

#include "linux/disk/folder.hpp"

namespace tidelock {

// Any thread may call it. On a file system that cannot set room aside, it keeps only this agent's writes out.
class Reserve {
 public:
  using Write = std::function<DiskResult()>;
  using FreeBytes = std::function<std::uint64_t()>;

  Reserve(const Folder& folder, FreeBytes free_bytes) : folder_(folder), free_bytes_(std::move(free_bytes)) {}

  std::uint64_t held_bytes() const { return held_; }
  // Gives back what is no longer asked for, and takes what it can of the rest. One call at a time.
  void grant(const RoomRequests& requests);
  // For this write, of so many bytes, the disk is full unless the reserve is whole, or is short only of what it lent.
  DiskResult leave_to(std::uint64_t bytes, const Write& write);
  // And for this one unless some more is left for the others.
  DiskResult leave_more_to(std::uint64_t bytes, const Write& write);
  // This one takes room from the reserve, rather than fail or take the others' last. No other write gets any of that.
  DiskResult lend_to(std::uint64_t bytes, const Write& write);

 private:
  bool grow(std::uint64_t bytes, std::uint64_t leaving_bytes);
  std::uint64_t margin_after(std::uint64_t bytes) const;
  DiskResult keep_margin(std::uint64_t bytes, const Write& write) const;
  bool fill();
  bool take_from_margin(std::uint64_t bytes);
  void shrink_to(std::uint64_t bytes);

  const Folder& folder_;
  FreeBytes free_bytes_;
  std::map<RunId, std::uint64_t> granted_;
  std::atomic<std::uint64_t> for_small_files_ = 0;
  std::atomic<std::uint64_t> wanted_ = 0;  // The sum of those.
  std::atomic<std::uint64_t> held_ = 0;
  std::uint64_t margin_ = 0;  // What the others had when the loan began, and have not used since.
  std::shared_mutex lending_;
  std::mutex filling_;
  Fd file_;
};

}  // namespace tidelock
