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

  // It leaves the last `spare_bytes` of the disk alone.
  Reserve(const Folder& folder, std::uint64_t spare_bytes) : folder_(folder), spare_bytes_(spare_bytes) {}

  // Gives back what is no longer asked for, and takes what it can of the rest. One call at a time.
  void grant(const RoomRequests& requests);
  // For this write the disk is full unless the reserve is whole.
  DiskResult leave_to(const Write& write);
  // And for this one, of so many bytes, unless some more is left for the others.
  DiskResult leave_more_to(std::uint64_t bytes, const Write& write);
  // This one is tried again with room from the reserve, and no other write gets any of that.
  DiskResult lend_to(std::uint64_t bytes, const Write& write);

 private:
  std::uint64_t free_bytes() const { return std::max(folder_.free_bytes(), spare_bytes_) - spare_bytes_; }
  bool grow(std::uint64_t bytes, std::uint64_t leaving_bytes);
  bool fill();
  void shrink_to(std::uint64_t bytes);

  const Folder& folder_;
  std::uint64_t spare_bytes_;
  std::map<RunId, std::uint64_t> granted_;
  std::atomic<std::uint64_t> for_small_files_ = 0;
  std::atomic<std::uint64_t> wanted_ = 0;  // The sum of those.
  std::atomic<std::uint64_t> held_ = 0;
  std::shared_mutex lending_;
  std::mutex filling_;
  Fd file_;
};

}  // namespace tidelock
