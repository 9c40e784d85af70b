// Room that is set aside on a disk, in a file with no name. A run frees room by trimming, and trims only up to a
// checkpoint that is on disk. So the logs do not get the last room. It is little, since they wait until it is whole.
// See journal/bugs/963-no-checkpoint-on-full-disks.md.
#pragma once

#include <atomic>
#include <shared_mutex>

#include "linux/disk/folder.hpp"

namespace tidelock {

// Any thread may call it. On a file system that cannot set room aside, it does nothing.
class Reserve {
 public:
  using Write = std::function<DiskResult()>;

  // It leaves the last `spare_bytes` of the disk alone.
  Reserve(const Folder& folder, std::uint64_t spare_bytes) : folder_(folder), spare_bytes_(spare_bytes) {}

  // Takes effect with the next write. Nothing is set aside until the disk is nearly full.
  void want(std::uint64_t free_bytes);
  // For this write the disk is full unless the reserve is whole.
  DiskResult leave_to(const Write& write);
  // And for this one, of so many bytes, unless a few times as much is left for the others.
  DiskResult leave_more_to(std::uint64_t bytes, const Write& write);
  // This one is tried again with the reserve's room, and no other write gets any of that.
  DiskResult lend_to(const Write& write);

 private:
  bool fill();

  const Folder& folder_;
  std::uint64_t spare_bytes_;
  std::atomic<std::uint64_t> wanted_ = 0;
  std::atomic<std::uint64_t> held_ = 0;
  std::shared_mutex lending_;
  std::mutex filling_;
  Fd file_;
};

}  // namespace tidelock
