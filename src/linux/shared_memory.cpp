#include "linux/shared_memory.hpp"

#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

namespace tidelock {

Fd Mapping::create(const char* name, std::size_t bytes) {
  Fd fd(or_fail(memfd_create(name, MFD_CLOEXEC), "make shared memory"));
  or_fail(ftruncate(fd.get(), static_cast<off_t>(bytes)), "size shared memory");
  return fd;
}

Mapping::Mapping(Fd fd) : fd_(std::move(fd)) {
  struct stat info {};
  or_fail(fstat(fd_.get(), &info), "inspect shared memory");
  void* memory = mmap(nullptr, info.st_size, PROT_READ | PROT_WRITE, MAP_SHARED, fd_.get(), 0);
  or_fail(memory == MAP_FAILED ? -1 : 0, "map shared memory");
  bytes_ = {static_cast<std::byte*>(memory), static_cast<std::size_t>(info.st_size)};
}

Mapping::~Mapping() { munmap(bytes_.data(), bytes_.size()); }

void MappedRegion::wake(BellId id) {
  if (id < kFirstNodeBell) {
    eventfd_write(loop_bells_[id], 1);
  } else {
    syscall(SYS_futex, &bell(id).waiting_for, FUTEX_WAKE, 1, nullptr, nullptr, 0);
  }
}

Time monotonic_now() { return std::chrono::steady_clock::now().time_since_epoch(); }

void sleep_on(Bell& bell, Reason reason, Time until) {
  const timespec deadline{until / 1s, (until % 1s).count()};
  syscall(SYS_futex, &bell.waiting_for, FUTEX_WAIT_BITSET, reason, until == kNever ? nullptr : &deadline, nullptr,
          FUTEX_BITSET_MATCH_ANY);
}

}  // namespace tidelock
