// Appends to files without the page cache, whose upkeep costs more than all the rest of a durable write. A disk takes
// only whole sectors, so a write begins with the file's last block again, and ends with zeros.
// See journal/frames/group-commit.md.
#pragma once

#include <atomic>
#include <mutex>
#include <unordered_map>

#include "core/buffer.hpp"
#include "linux/os/fd.hpp"

namespace tidelock {

// Any thread may call it, but only one at a time for each name.
class DirectAppender {
 public:
  enum class Result {
    written,
    unfit,  // An ordinary write must do it.
    error,  // See errno.
  };
  // The file must be open for reading too. Leaves fewer than `slack` zeros after the bytes, and syncs nothing.
  Result append(const std::string& name, const Fd& file, std::uint64_t offset, const Buffers& bytes, std::size_t slack);
  // The file is being changed in some other way.
  void forget(const std::string& name) { take(name); }

 private:
  struct LastBlock {
    std::uint64_t end = 0;
    Buffer bytes;
  };
  LastBlock take(const std::string& name);
  void keep(const std::string& name, LastBlock block);

  std::atomic<bool> is_refused_ = false;  // By the file system, or by a disk whose sectors are larger.
  std::mutex mutex_;
  std::unordered_map<std::string, LastBlock> last_blocks_;  // Only a cache: forgetting one costs a read.
};

}  // namespace tidelock
