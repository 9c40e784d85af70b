// The inner loops of core/sample_coder, once for each kind of processor. They make no choices.
//
// A count that is called `size` is a multiple of 64. With any other, a kernel may read and write up to 64 bytes beyond
// the end of an array.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace tidelock {

inline constexpr std::size_t kSampleGroup = 64;
inline constexpr std::size_t kMostLevels = 16;

struct SampleKernels {
  using Byte = std::uint8_t;

  std::string_view name;
  // 0, -1, 1, -2 become 0, 1, 2, 3; and back.
  void (*fold)(const Byte* samples, std::size_t size, Byte* values);
  void (*unfold)(const Byte* values, std::size_t size, Byte* samples);
  // Each sample becomes its place among the levels. Says where it found a group with another, or else `size`.
  std::size_t (*find)(const Byte* samples, std::size_t size, const Byte* levels, std::size_t count, Byte* values);
  void (*look_up)(const Byte* values, std::size_t size, const Byte* levels, Byte* samples);
  // For each group, a word for each of the lowest `planes` bits. The second ORs them back in.
  void (*put_planes)(const Byte* values, std::size_t size, int planes, Byte* to);
  void (*add_planes)(const Byte* from, std::size_t size, int planes, Byte* values);
  // A bit for each value: whether it reaches `limit`. Those that do are kept, and counted. Zeros must follow the
  // values.
  std::size_t (*split)(const Byte* values, std::size_t count, Byte limit, Byte* bits, Byte* kept);
  // The next that was kept for each bit that is set, and `base` for the others.
  void (*merge)(const Byte* bits, std::size_t count, Byte base, const Byte* kept, Byte* values);
  std::size_t (*count_bits)(const Byte* bits, std::size_t count);
};

std::vector<const SampleKernels*> usable_sample_kernels();  // The fastest first.

}  // namespace tidelock
