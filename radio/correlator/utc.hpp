#pragma once

#include <cstdint>
#include <ctime>
#include <string>

#include "core/error.hpp"

namespace tidelock::radio {

// To seconds since 1970. Throws BadInput.
inline std::int64_t parse_utc(const std::string& text) {
  std::tm time = {};
  const char* rest = strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &time);
  const bool whole = rest != nullptr && (*rest == '\0' || std::string_view(rest) == "Z");
  const std::tm written = time;
  const std::int64_t seconds = timegm(&time);  // It would take the 31st of April for the 1st of May.
  if (whole && time.tm_mday == written.tm_mday && time.tm_sec == written.tm_sec) return seconds;
  throw BadInput("'" + text + "' is not a time; write it in UTC, as 2027-01-31T23:59:00");
}

}  // namespace tidelock::radio
