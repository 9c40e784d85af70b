#include "linux/os/freed_memory.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <memory>

namespace tidelock {

void give_back_freed_memory() { malloc_trim(0); }

// glibc has no call for it. A block that is just too small to be mapped by itself is cut from there.
void give_back_end_of_heap() {
  constexpr std::size_t kBytes = 15 * kMiB;
  const std::unique_ptr<void, void (*)(void*)> block(std::aligned_alloc(getpagesize(), kBytes), std::free);
  if (block) madvise(block.get(), kBytes, MADV_DONTNEED);
}

}  // namespace tidelock
