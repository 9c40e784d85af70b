// The range of the times that a message may carry.
#pragma once

#include "core/types.hpp"

namespace tidelock {

inline constexpr Duration kLatestUnixTime{INT64_MAX / 2};  // In 2116. Differences of such times cannot overflow.
inline bool is_sane_time(std::int64_t ns) { return ns > -kNever.count() / 2 && ns < kNever.count() / 2; }

}  // namespace tidelock
