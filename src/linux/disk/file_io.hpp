// Moving Buffers to and from an open file. On failure, errno says why.
#pragma once

#include <filesystem>

#include "core/buffer.hpp"
#include "linux/os/fd.hpp"

namespace tidelock {

// `flags` are preadv2's.
Buffer read_up_to(const Fd& file, std::uint64_t offset, std::size_t size, int flags);
// Gives fewer bytes if the file is shorter, missing or unreadable: for where another copy may do instead.
Buffer read_if_possible(const std::filesystem::path& path, std::uint64_t offset = 0, std::size_t size = SIZE_MAX);
bool write_all(const Fd& file, std::uint64_t offset, const Buffers& bytes);
bool write_all(int stream, const Buffers& bytes);

}  // namespace tidelock
