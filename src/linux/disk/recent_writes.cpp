#include "linux/disk/recent_writes.hpp"

#include "linux/disk/file_io.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kBookkeepingBytes = 256;

}  // namespace

void RecentWrites::add(const std::string& path, const Folder::Extent& extent) {
  const std::size_t size = Buffer::total_size(extent.bytes);
  if (size == 0) return;
  forget(path, extent.offset);
  const Key key{path, extent.offset + size};
  extents_.emplace(key, extent);
  bytes_ += charges_.emplace_back(key, size + kBookkeepingBytes).second;
  for (; bytes_ > max_bytes_; charges_.pop_front()) {
    extents_.erase(charges_.front().first);
    bytes_ -= charges_.front().second;
  }
}

void RecentWrites::forget(const std::string& path, std::uint64_t offset) {
  extents_.erase(extents_.upper_bound({path, offset}), extents_.upper_bound({path, UINT64_MAX}));
}

std::optional<Buffer> RecentWrites::read(const std::string& path, std::uint64_t offset, std::size_t size) const {
  Buffers found;
  for (auto next = extents_.upper_bound({path, offset}); size > 0; ++next) {
    if (next == extents_.end() || next->first.first != path || next->second.offset > offset) return {};
    for (const Buffer& part : Buffer::slice_of(next->second.bytes, offset - next->second.offset, size)) {
      found.push_back(part);
      offset += part.size();
      size -= part.size();
    }
  }
  return Buffer::join(found);
}

}  // namespace tidelock
