// The bytes written last, held by reference. Direct writes go around the page cache, and a log is read moments after
// it is written, so this stands in for it.
#pragma once

#include <deque>
#include <map>

#include "linux/disk/folder.hpp"

namespace tidelock {

class RecentWrites {
 public:
  explicit RecentWrites(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  void add(const std::string& path, const Folder::Extent& extent);
  // Drops every extent of the file that reaches beyond `offset`.
  void forget(const std::string& path, std::uint64_t offset = 0);
  // Gives nothing unless it has all the bytes.
  std::optional<Buffer> read(const std::string& path, std::uint64_t offset, std::size_t size) const;

 private:
  using Key = std::pair<std::string, std::uint64_t>;  // A path, and the offset at which an extent ends.

  std::size_t max_bytes_;
  std::size_t bytes_ = 0;
  std::map<Key, Folder::Extent> extents_;
  std::deque<std::pair<Key, std::size_t>> charges_;  // Oldest first. Those of forgotten extents stay until their turn.
};

}  // namespace tidelock
