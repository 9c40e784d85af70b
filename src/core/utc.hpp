#pragma once

#include <optional>
#include <string>

#include "core/types.hpp"

namespace tidelock {

// The time since 1970, from ISO 8601 as people and programs write it: with a T or a space, with or without seconds and
// their fraction, and with Z, UTC, an offset such as +02:00, or nothing, which means UTC. Also from CASA's
// 2027/01/31/23:59:00. Nothing if it is no such time, is not on the calendar, or is outside 1970 to 2110.
std::optional<Duration> read_utc(const std::string& text);

}  // namespace tidelock
