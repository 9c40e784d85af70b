#include "graph/fingerprint.hpp"

#include <array>
#include <cstring>

#include "core/checksum.hpp"

namespace tidelock {
namespace {

template <class Byte>
std::uint32_t add_frame(std::uint32_t sum, FrameView<Byte> frame) {
  return checksum({frame.data, frame.size}, sum);
}

#ifdef __x86_64__
constexpr std::size_t kLanes = 4;

// The library takes 20 ns to begin and end, which is as long as the processor's own instruction needs for a thin frame.
// Each such instruction waits for the one before, so several rounds go side by side, a lane for each.
template <std::size_t kRounds, class Byte>
[[gnu::target("sse4.2")]] void in_lanes(std::span<const FrameView<Byte>> frames, std::size_t later,
                                        std::uint32_t* sums) {
  constexpr std::size_t kThinBytes = 256 * kRounds;
  std::array<std::uint64_t, kRounds> lanes;
  lanes.fill(~0U);
  for (const FrameView<Byte>& port : frames) {
    const FrameView<Byte> frame = port.later(later);
    if (frame.size >= kThinBytes || frame.size % 4 != 0) {
      _Pragma("GCC unroll 4") for (std::size_t i = 0; i < kRounds; ++i) {
        lanes[i] = add_frame(static_cast<std::uint32_t>(lanes[i]), frame.later(i));
      }
      continue;
    }
    const auto read = [&](auto word, std::size_t lane, std::size_t at) {
      std::memcpy(&word, frame.later(lane).data + at, sizeof word);
      return word;
    };
    std::size_t at = 0;
    for (; at + 8 <= frame.size; at += 8) {
      _Pragma("GCC unroll 4") for (std::size_t i = 0; i < kRounds; ++i) {
        lanes[i] = __builtin_ia32_crc32di(lanes[i], read(std::uint64_t{}, i, at));
      }
    }
    if (at == frame.size) continue;
    _Pragma("GCC unroll 4") for (std::size_t i = 0; i < kRounds; ++i) {
      lanes[i] = __builtin_ia32_crc32si(static_cast<std::uint32_t>(lanes[i]), read(std::uint32_t{}, i, at));
    }
  }
  _Pragma("GCC unroll 4") for (std::size_t i = 0; i < kRounds; ++i) sums[i] = static_cast<std::uint32_t>(lanes[i]);
}
#endif

}  // namespace

template <class Byte>
void fingerprint(std::span<const FrameView<Byte>> frames, std::size_t later, std::span<std::uint32_t> sums) {
  std::size_t done = 0;
#ifdef __x86_64__
  if (__builtin_cpu_supports("sse4.2")) {
    for (; done + kLanes <= sums.size(); done += kLanes) in_lanes<kLanes>(frames, later + done, &sums[done]);
    for (; done < sums.size(); ++done) in_lanes<1>(frames, later + done, &sums[done]);
  }
#endif
  for (; done < sums.size(); ++done) {
    sums[done] = ~0U;
    for (const FrameView<Byte>& frame : frames) sums[done] = add_frame(sums[done], frame.later(later + done));
  }
}

template void fingerprint(std::span<const InputFrame>, std::size_t, std::span<std::uint32_t>);
template void fingerprint(std::span<const PortFrame>, std::size_t, std::span<std::uint32_t>);

}  // namespace tidelock
