// A sample's place in an antenna's feed.
#pragma once

#include <string>

#include "core/error.hpp"
#include "radio/stages/frames.hpp"

namespace tidelock::radio {

using Position = std::int64_t;                       // In bytes of the feed, from round 0.
inline constexpr Position kFar = Position{1} << 61;  // Beyond any feed, with room to add.
inline constexpr std::uint64_t kMaxSampleRate = std::uint64_t{1} << 38;

inline constexpr auto kFlagByte = static_cast<std::byte>(kFlagged.re);
static_assert(kFlagged.re == kFlagged.im);

// A flag is two bytes, from an even position. So a value that has half of one for its partner becomes the other half.
inline void complete_flags(std::span<std::byte> values) {
  for (std::size_t i = 0; i + 1 < values.size(); i += 2) {
    if (values[i] == kFlagByte || values[i + 1] == kFlagByte) values[i] = values[i + 1] = kFlagByte;
  }
}

inline Position position_of_round(std::uint64_t round, std::uint64_t round_bytes) {
  if (round > kFar / round_bytes) throw BadInput("round " + std::to_string(round) + " is too far off");
  return static_cast<Position>(round * round_bytes);
}

}  // namespace tidelock::radio
