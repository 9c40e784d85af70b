// A round's fingerprint is the checksum of its frames, one after another. Archives hold them, so the value is fixed,
// however it is worked out.
#pragma once

#include <cstdint>
#include <tidelock/stage.hpp>

namespace tidelock {

// Fills `sums` for that many rounds of a step, of which the first is `later` rounds into it.
template <class Byte>
void fingerprint(std::span<const FrameView<Byte>> frames, std::size_t later, std::span<std::uint32_t> sums);

template <class Byte>
std::uint32_t fingerprint(std::span<const FrameView<Byte>> frames, std::size_t later = 0) {
  std::uint32_t sum = 0;
  fingerprint(frames, later, {&sum, 1});
  return sum;
}

}  // namespace tidelock
