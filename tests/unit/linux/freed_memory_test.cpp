#include "linux/os/freed_memory.hpp"

#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <thread>

#include "core/buffer.hpp"
#include "linux/os/limits.hpp"

namespace tidelock {
namespace {

Buffer touched(std::size_t size) {
  return Buffer::build(size, [](std::span<std::byte> bytes) { std::ranges::fill(bytes, std::byte{1}); });
}

void* middle_page(const Buffer& buffer) {
  const std::byte* middle = buffer.data() + buffer.size() / 2;
  return const_cast<std::byte*>(middle - reinterpret_cast<std::uintptr_t>(middle) % getpagesize());
}

bool is_resident(void* page) {
  unsigned char state = 0;
  return mincore(page, 1, &state) == 0 && (state & 1) != 0;
}

struct FreedMemory : testing::Test {
  void SetUp() override {
    keep_freed_memory();
    const Buffer some = touched(kMiB);
    if (mallinfo2().uordblks < some.size()) GTEST_SKIP() << "a sanitizer has replaced malloc";
  }
};

TEST_F(FreedMemory, IsGivenBackFromAmidTheHeap) {
  Buffers buffers{touched(4 * kMiB), touched(4 * kMiB)};
  std::ranges::sort(buffers, {}, &Buffer::data);
  void* page = middle_page(buffers[0]);
  ASSERT_TRUE(is_resident(page));
  buffers[0] = {};
  give_back_freed_memory();
  EXPECT_FALSE(is_resident(page));
}

TEST_F(FreedMemory, IsGivenBackFromTheEndOfAThreadsHeap) {
  std::thread([] {
    void* page = middle_page(touched(4 * kMiB));
    give_back_freed_memory();
    give_back_end_of_heap();
    EXPECT_FALSE(is_resident(page));
  }).join();
}

}  // namespace
}  // namespace tidelock
