#pragma once

#include <cstdint>
#include <string>

#include "core/error.hpp"
#include "core/utc.hpp"

namespace tidelock::radio {

// Since 1970. Throws BadInput.
inline Duration parse_exact_utc(const std::string& text) {
  if (const std::optional<Duration> time = read_utc(text)) return *time;
  throw BadInput("'" + text + "' is not a time; write it in UTC, as 2027-01-31T23:59:00");
}

// To whole seconds since 1970. Throws BadInput.
inline std::int64_t parse_utc(const std::string& text) {
  const Duration time = parse_exact_utc(text);
  if (time % 1s != 0s) throw BadInput("'" + text + "' has a fraction of a second; this time must be a whole one");
  return time / 1s;
}

}  // namespace tidelock::radio
