#include "core/bulk_copy.hpp"

#include <gtest/gtest.h>

#include <random>

#include "core/types.hpp"

namespace tidelock {
namespace {

TEST(BulkCopy, CopiesExactlyItsPartsAtEveryAlignment) {
  std::mt19937 random(1);
  std::string text(20'000, '\0');
  for (char& each : text) each = static_cast<char>(random());
  const Buffer source(text);
  for (std::size_t offset = 0; offset < 256; ++offset) {
    const Buffers parts{source.slice(random() % 64, 2040 + offset), {}, source.slice(7, 1), source.slice(offset, 8192)};
    const std::string wanted = std::string(offset, '.').append(Buffer::join(parts).text()).append(100, '.');
    std::string got(wanted.size(), '.');
    std::byte* to = reinterpret_cast<std::byte*>(got.data()) + offset;
    const std::byte* end = BulkCopy{offset < 192 ? kMiB : 0}(parts, to);
    EXPECT_EQ(end, to + Buffer::total_size(parts));
    ASSERT_TRUE(got == wanted) << offset;
  }
}

}  // namespace
}  // namespace tidelock
