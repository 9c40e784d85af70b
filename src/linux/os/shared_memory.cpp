#include "linux/os/shared_memory.hpp"

#include <sys/mman.h>
#include <sys/stat.h>

namespace tidelock {
namespace {

// A huge page can be mapped whole only at an address that is a multiple of its size.
void* map_aligned(int fd, std::size_t bytes) {
  constexpr int kAccess = PROT_READ | PROT_WRITE;
  if (bytes == 0 || bytes % kHugePageBytes != 0) return mmap(nullptr, bytes, kAccess, MAP_SHARED, fd, 0);
  void* room = mmap(nullptr, bytes + kHugePageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) return room;
  const std::size_t before = -reinterpret_cast<std::uintptr_t>(room) % kHugePageBytes;
  std::byte* start = static_cast<std::byte*>(room) + before;
  if (before > 0) munmap(room, before);
  munmap(start + bytes, kHugePageBytes - before);
  return mmap(start, bytes, kAccess, MAP_SHARED | MAP_FIXED, fd, 0);
}

}  // namespace

Fd Mapping::create(const char* name, std::size_t bytes) {
  Fd fd(or_fail(memfd_create(name, MFD_CLOEXEC), "make shared memory"));
  or_fail(ftruncate(fd.get(), static_cast<off_t>(bytes)), "size shared memory");
  return fd;
}

void Mapping::use_huge_pages() const {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, which Debian 12's headers lack.
  const std::size_t bytes = bytes_.size() / kHugePageBytes * kHugePageBytes;
  // Only a page that exists can grow. Reading makes it exist, and is harmless if the memory is already in use.
  for (std::size_t at = 0; at < bytes; at += kHugePageBytes) madvise(&bytes_[at], 1, MADV_POPULATE_READ);
  madvise(bytes_.data(), bytes, kCollapse);
}

Mapping::Mapping(Fd fd) : fd_(std::move(fd)) {
  struct stat info {};
  or_fail(fstat(fd_.get(), &info), "inspect shared memory");
  void* memory = map_aligned(fd_.get(), info.st_size);
  or_fail(memory == MAP_FAILED ? -1 : 0, "map shared memory");
  bytes_ = {static_cast<std::byte*>(memory), static_cast<std::size_t>(info.st_size)};
}

Mapping::~Mapping() { munmap(bytes_.data(), bytes_.size()); }

}  // namespace tidelock
