// For a small file that is written only once, and that a full disk must neither hold up nor lose.
#pragma once

#include "core/disk.hpp"

namespace tidelock {

inline constexpr Duration kFullDiskRetry = 500ms;

// Runs `tried` after the first try, and goes on trying for as long as the disk is full.
inline void write_once_there_is_room(
    Loop& loop, Disk& disk, Lifetime& life, const std::string& path, const Buffers& bytes, Task tried = [] {}) {
  const Task again =
      life.guard([&loop, &disk, &life, path, bytes] { write_once_there_is_room(loop, disk, life, path, bytes); });
  disk.replace(path, bytes, life.guard([&loop, again, tried = std::move(tried)](DiskResult result) {
    if (result == DiskResult::full) loop.after(kFullDiskRetry, again);
    tried();
  }));
}

}  // namespace tidelock
