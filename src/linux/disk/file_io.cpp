#include "linux/disk/file_io.hpp"

#include <fcntl.h>
#include <sys/uio.h>

#include <climits>

#include "core/types.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kBlockBytes = 4 * kKiB;
constexpr std::size_t kMinDirectBytes = 256 * kKiB;  // Below this, the extra trip to the disk costs more than it saves.
constexpr std::size_t kMaxBounceBytes = 4 * kMiB;

// Direct I/O wants aligned memory too, which takes a copy.
bool write_blocks(const Fd& file, std::uint64_t offset, const Buffers& bytes) {
  const std::size_t size = Buffer::total_size(bytes);
  const std::unique_ptr<std::byte[]> memory(new std::byte[std::min(size, kMaxBounceBytes) + kBlockBytes]);
  std::byte* const bounce = memory.get() + -reinterpret_cast<std::uintptr_t>(memory.get()) % kBlockBytes;
  for (std::size_t done = 0; done < size; done += kMaxBounceBytes) {
    std::byte* end = bounce;
    for (const Buffer& part : Buffer::slice_of(bytes, done, kMaxBounceBytes))
      end = std::copy_n(part.data(), part.size(), end);
    if (!write_all(file, offset + done, {Buffer(nullptr, {bounce, end})})) return false;
  }
  return true;
}

}  // namespace

Buffer read_up_to(const Fd& file, std::uint64_t offset, std::size_t size, int flags) {
  std::size_t filled = 0;
  const Buffer buffer = Buffer::build(size, [&](std::span<std::byte> to) {
    while (filled < size) {
      const iovec rest{to.data() + filled, size - filled};
      const ssize_t count = preadv2(file.get(), &rest, 1, static_cast<off_t>(offset + filled), flags);
      if (count <= 0) return;
      filled += count;
    }
  });
  return buffer.slice(0, filled);
}

Buffer read_if_possible(const std::filesystem::path& path, std::uint64_t offset, std::size_t size) {
  std::error_code error;
  const std::uint64_t end = file_size(path, error);
  if (error || end <= offset) return {};
  return read_up_to(Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC)), offset, std::min(size, end - offset), 0);
}

bool write_all(const Fd& file, std::uint64_t offset, const Buffers& bytes) {
  std::vector<iovec> parts;
  for (const Buffer& part : bytes) {
    if (!part.empty()) parts.push_back({const_cast<std::byte*>(part.data()), part.size()});
  }
  for (std::span rest(parts); !rest.empty();) {
    const int count = static_cast<int>(std::min<std::size_t>(rest.size(), IOV_MAX));
    const ssize_t written = pwritev(file.get(), rest.data(), count, static_cast<off_t>(offset));
    if (written < 0) return false;
    offset += written;
    std::size_t left = written;
    for (; !rest.empty() && left >= rest[0].iov_len; rest = rest.subspan(1)) left -= rest[0].iov_len;
    if (left > 0) rest[0] = {static_cast<char*>(rest[0].iov_base) + left, rest[0].iov_len - left};
  }
  return true;
}

bool write_direct(const Fd& file, std::uint64_t offset, const Buffers& bytes) {
  const std::size_t size = Buffer::total_size(bytes);
  if (size < kMinDirectBytes) return write_all(file, offset, bytes);
  const std::size_t first = -offset % kBlockBytes;
  const std::size_t last = size - (offset + size) % kBlockBytes;
  if (!write_all(file, offset, Buffer::slice_of(bytes, 0, first))) return false;
  fcntl(file.get(), F_SETFL, O_DIRECT);
  const bool written = write_blocks(file, offset + first, Buffer::slice_of(bytes, first, last - first));
  fcntl(file.get(), F_SETFL, 0);
  return written && write_all(file, offset + last, Buffer::slice_of(bytes, last));
}

}  // namespace tidelock
