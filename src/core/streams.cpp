#include "core/streams.hpp"

namespace tidelock {

Outline outline_of(const ByteSet& bytes, Round from, std::size_t most_runs) {
  Outline outline;
  // Gives the byte from which it has joined the runs.
  const auto add = [&](std::span<const ByteSpan> runs) {
    for (const ByteSpan run : runs.first(std::min(runs.size(), most_runs))) outline.bytes.add(run);
    if (runs.size() <= most_runs) return kForever;
    outline.bytes.add({runs[most_runs].first, runs.back().end});
    return runs[most_runs].first;
  };
  const auto later = std::ranges::upper_bound(bytes.runs(), from, {}, &ByteSpan::end);
  add({bytes.runs().begin(), later});
  outline.exact_end = add({later, bytes.runs().end()});
  return outline;
}

}  // namespace tidelock
