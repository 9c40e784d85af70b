#include "linux/disk/direct_appender.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "core/bulk_copy.hpp"
#include "core/types.hpp"
#include "linux/disk/file_io.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kMostLastBlocks = 4096;

// In one piece of memory that begins at a block, and with zeros up to the end of a sector.
Buffer in_sectors(const Buffer& lead, const Buffers& bytes) {
  const std::size_t size = (lead.size() + Buffer::total_size(bytes) + kSectorBytes - 1) / kSectorBytes * kSectorBytes;
  return build_at_block(size, [&](std::span<std::byte> to) {
    std::fill(BulkCopy{size}(bytes, copy_bytes(lead.view(), to.data())), to.data() + size, std::byte{0});
  });
}

}  // namespace

DirectAppender::Result DirectAppender::append(const std::string& name, const Fd& file, std::uint64_t offset,
                                              const Buffers& bytes, std::size_t slack) {
  const LastBlock last = take(name);
  const std::uint64_t end = offset + Buffer::total_size(bytes);
  struct stat status {};
  if (is_refused_ || -end % kSectorBytes >= slack || fstat(file.get(), &status) < 0) return Result::unfit;
  // Under another name somebody else may be appending, just where the zeros would go.
  const std::uint64_t size = status.st_size;
  if (size < offset || size > end || status.st_nlink != 1) return Result::unfit;

  const std::uint64_t first = offset - offset % kDiskBlockBytes;
  const Buffer lead = last.end == offset ? last.bytes : read_up_to(file, first, offset - first, 0);
  if (lead.size() < offset - first) return Result::unfit;
  const Buffer sectors = in_sectors(lead, bytes);
  const bool is_written = fcntl(file.get(), F_SETFL, O_DIRECT) == 0 && write_all(file, first, {sectors});
  if (fcntl(file.get(), F_SETFL, 0) < 0 || (!is_written && errno != EINVAL)) return Result::error;
  if (!is_written) {
    is_refused_ = true;
    return Result::unfit;
  }
  keep(name, {end, Buffer::copy_of(sectors.slice(end - end % kDiskBlockBytes - first, end % kDiskBlockBytes).view())});
  return Result::written;
}

DirectAppender::LastBlock DirectAppender::take(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto entry = last_blocks_.extract(name);
  return entry ? std::move(entry.mapped()) : LastBlock{};
}

void DirectAppender::keep(const std::string& name, LastBlock block) {
  const std::lock_guard lock(mutex_);
  if (last_blocks_.size() >= kMostLastBlocks) last_blocks_.clear();
  last_blocks_.emplace(name, std::move(block));
}

}  // namespace tidelock
