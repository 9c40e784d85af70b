// How long heads take to get frames onto a quorum of disks. It costs one reading of the clock for each batch.
#pragma once

#include <algorithm>
#include <array>
#include <numeric>

#include "core/types.hpp"

namespace tidelock {

struct LatencyHistogram {
  static constexpr std::array<Duration, 14> kBounds{500us, 1ms,   2ms,   5ms, 10ms, 20ms, 50ms,
                                                    100ms, 200ms, 500ms, 1s,  2s,   5s,   10s};
  std::array<std::uint64_t, kBounds.size() + 1> frames{};  // The last counts those beyond every bound.
  double sum_s = 0;

  void add(Duration latency, std::uint64_t count) {
    frames[std::ranges::lower_bound(kBounds, latency) - kBounds.begin()] += count;
    sum_s += to_seconds(latency) * static_cast<double>(count);
  }
  // Zero if there have been none.
  Duration mean_since(const LatencyHistogram& then) const {
    const auto count = std::reduce(frames.begin(), frames.end()) - std::reduce(then.frames.begin(), then.frames.end());
    return count == 0 ? 0ns : from_seconds((sum_s - then.sum_s) / static_cast<double>(count));
  }
};

struct CommitLatencies {
  LatencyHistogram feeds;
  LatencyHistogram outputs;
};

}  // namespace tidelock
