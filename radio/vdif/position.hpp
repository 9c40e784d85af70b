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

inline Position position_of_round(std::uint64_t round, std::uint64_t round_bytes) {
  if (round > kFar / round_bytes) throw BadInput("round " + std::to_string(round) + " is too far off");
  return static_cast<Position>(round * round_bytes);
}

}  // namespace tidelock::radio
