// How an epoch spreads its rounds: each frame becomes n shards on n machines, any k of which give it back, and it is
// acknowledged once w of them are synced. With k = 1 that is mirroring. journal/recovery/quorum-log.md has the reasons.
#pragma once

#include "core/error.hpp"
#include "core/fields.hpp"
#include "core/types.hpp"

namespace tidelock {

using Shard = std::uint8_t;         // From 1: the first k are the frame's own bytes, and the rest are parity.
inline constexpr Shard kWhole = 0;  // Not a shard, but the whole frame.

struct Code {
  static constexpr std::size_t kWidest = 10;
  static constexpr std::size_t kMirrors = 3;
  static constexpr std::size_t kLeastCoded = 5;  // Machines.

  std::uint8_t k = 1;
  std::uint8_t w = 2;
  std::uint8_t n = 2;
  TL_FIELDS(k, w, n)
  bool operator==(const Code&) const = default;
  void check() const { well_formed(k >= 1 && k < w && w <= n && n <= kWidest, "an absurd code"); }

  // Input cannot be made again, so it gets two shards to lose, and one more so as never to wait for the slowest. An
  // output is promised two whole copies, and so is everything on a cluster that is too small for that.
  static Code choose(bool is_feed, std::size_t machines) {
    const auto n =
        static_cast<std::uint8_t>(std::min(machines, is_feed && machines >= kLeastCoded ? kWidest : kMirrors));
    return n <= kMirrors ? Code{1, 2, n} : Code{static_cast<std::uint8_t>(n - 3), static_cast<std::uint8_t>(n - 1), n};
  }

  // The same, when only some of the cluster's machines are at hand. Those that are away have not been lost, so among
  // five or more a feed must still survive the loss of two, and is acknowledged on three whole copies.
  static Code choose(bool is_feed, std::size_t at_hand, std::size_t in_service) {
    Code code = choose(is_feed, at_hand);
    if (is_feed && in_service >= kLeastCoded && code.is_mirror() && at_hand >= 3)
      code = {1, 3, static_cast<std::uint8_t>(at_hand)};
    return code;
  }

  // Fewer machines than this cannot give a round what it is promised, and the log waits.
  static std::size_t least_machines(bool is_irreplaceable, std::size_t in_service) {
    return is_irreplaceable && in_service >= kLeastCoded ? 3 : 2;
  }

  // Outlasts as many losses, and likewise leaves out the slowest. A plugin's output has a feed's code in this form.
  Code in_whole_copies() const;

  // That an acknowledged round is promised to survive: two at most. A seal allows for so many old disks and no more, so
  // a copy beyond those lets it do without a member that is away.
  std::size_t losses() const { return std::min(w - k, 2); }
  bool is_mirror() const { return k == 1; }
  Shard shard_of(std::size_t member) const { return is_mirror() ? kWhole : static_cast<Shard>(member + 1); }
  // So many members that lack a round show that it was never acknowledged.
  std::size_t veto() const { return n - w + 1; }
  // In whole words, as frames are.
  std::uint32_t shard_bytes(Shard shard, std::uint32_t frame_bytes) const {
    return shard == kWhole ? frame_bytes : (frame_bytes / 4 + k - 1) / k * 4;
  }
};

}  // namespace tidelock
