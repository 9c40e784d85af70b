// Moving Buffers to and from an open file. On failure, errno says why.
#pragma once

#include <filesystem>
#include <optional>

#include "core/buffer.hpp"
#include "linux/os/fd.hpp"

namespace tidelock {

inline constexpr std::size_t kSectorBytes = 512;
// Direct reads and writes begin at a multiple of this, in the file and in memory.
inline constexpr std::size_t kDiskBlockBytes = 4096;

// As Buffer::build().
Buffer build_at_block(std::size_t size, auto fill) {
  std::size_t skipped = 0;
  const Buffer memory = Buffer::build(size + kDiskBlockBytes, [&](std::span<std::byte> to) {
    skipped = -reinterpret_cast<std::uintptr_t>(to.data()) % kDiskBlockBytes;
    fill(to.subspan(skipped, size));
  });
  return memory.slice(skipped, size);
}

// Around the page cache. Gives nothing unless it gets them all.
std::optional<Buffer> read_directly(const Fd& file, std::uint64_t offset, std::size_t size);

// `flags` are preadv2's.
Buffer read_up_to(const Fd& file, std::uint64_t offset, std::size_t size, int flags);
// Gives fewer bytes if the file is shorter, missing or unreadable: for where another copy may do instead.
Buffer read_if_possible(const std::filesystem::path& path, std::uint64_t offset = 0, std::size_t size = SIZE_MAX);
bool write_all(const Fd& file, std::uint64_t offset, const Buffers& bytes);
bool write_all(int stream, const Buffers& bytes);

}  // namespace tidelock
