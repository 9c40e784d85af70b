#include "linux/disk/file_io.hpp"

#include <fcntl.h>
#include <sys/uio.h>

#include <climits>
#include <utility>

namespace tidelock {
namespace {

bool write_in_parts(const Buffers& bytes, auto write_some) {
  std::vector<iovec> parts;
  for (const Buffer& part : bytes) {
    if (!part.empty()) parts.push_back({const_cast<std::byte*>(part.data()), part.size()});
  }
  for (std::span rest(parts); !rest.empty();) {
    const int count = static_cast<int>(std::min<std::size_t>(rest.size(), IOV_MAX));
    const ssize_t written = write_some(rest.data(), count);
    if (written < 0) return false;
    std::size_t left = written;
    for (; !rest.empty() && left >= rest[0].iov_len; rest = rest.subspan(1)) left -= rest[0].iov_len;
    if (left > 0) rest[0] = {static_cast<char*>(rest[0].iov_base) + left, rest[0].iov_len - left};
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

std::optional<Buffer> read_directly(const Fd& file, std::uint64_t offset, std::size_t size) {
  if (fcntl(file.get(), F_SETFL, O_DIRECT) < 0) return {};
  const std::size_t lead = offset % kDiskBlockBytes;
  const std::size_t wanted = lead + size;
  ssize_t count = 0;
  const Buffer blocks = build_at_block(wanted + -wanted % kDiskBlockBytes, [&](std::span<std::byte> to) {
    const iovec all{to.data(), to.size()};
    count = preadv2(file.get(), &all, 1, static_cast<off_t>(offset - lead), 0);
  });
  fcntl(file.get(), F_SETFL, 0);
  return std::cmp_less(count, wanted) ? std::nullopt : std::optional(blocks.slice(lead, size));
}

Buffer read_if_possible(const std::filesystem::path& path, std::uint64_t offset, std::size_t size) {
  std::error_code error;
  const std::uint64_t end = file_size(path, error);
  if (error || end <= offset) return {};
  return read_up_to(Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC)), offset, std::min(size, end - offset), 0);
}

bool write_all(const Fd& file, std::uint64_t offset, const Buffers& bytes) {
  return write_in_parts(bytes, [&](const iovec* parts, int count) {
    const ssize_t written = pwritev(file.get(), parts, count, static_cast<off_t>(offset));
    offset += written;
    return written;
  });
}

bool write_all(int stream, const Buffers& bytes) {
  return write_in_parts(bytes, [&](const iovec* parts, int count) {
    return when_writable(stream, [&] { return writev(stream, parts, count); });
  });
}

}  // namespace tidelock
