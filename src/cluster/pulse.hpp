// What tells a cluster from a copy of it; see linux/cluster/copy_check.hpp.
#pragma once

#include <charconv>

#include "core/buffer.hpp"
#include "core/machine.hpp"
#include "core/types.hpp"

namespace tidelock {

// A pulse's value is a mark, and then a stamp: who wrote it, and when by its own clock. etcd's revisions would not do,
// since one that has been rebuilt counts them again.
inline constexpr char kPulseBeforeRoll = '?';
inline constexpr int kPulseTimeBits = 40;

inline std::int64_t pulse_stamp(Incarnation coordinator, Time now) {
  const std::uint64_t ms = static_cast<std::uint64_t>(now / 1ms) % (std::uint64_t{1} << kPulseTimeBits);
  return static_cast<std::int64_t>((coordinator << kPulseTimeBits | ms) & INT64_MAX);
}

// How long before that stamp it was sent. Nothing if it is another coordinator's.
inline std::optional<Duration> pulse_age(const Buffer& pulse, std::int64_t stamp) {
  const std::string_view digits = pulse.text().substr(pulse.empty() ? 0 : 1);
  std::int64_t its = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), its);
  if (its >> kPulseTimeBits != stamp >> kPulseTimeBits) return std::nullopt;
  return (stamp - its) * 1ms;
}

// Whether it is that one, or a later one of the same coordinator.
inline bool is_pulse_since(const Buffer& pulse, std::int64_t stamp) {
  return pulse_age(pulse, stamp).value_or(kNever) <= 0ms;
}

// To an agent's checkpoint lane, which is open to readers. It answers if it still follows that term, and has long been
// without a coordinator.
struct AskOrphan {
  static constexpr std::uint8_t kType = 3;
  RunId run = 0;  // Of no use, but every first message on that lane has one.
  Incarnation to = 0;
  std::uint64_t term = 0;
  TL_FIELDS(run, to, term)
};

}  // namespace tidelock
