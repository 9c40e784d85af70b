#include "core/utc.hpp"

#include <chrono>
#include <cmath>
#include <regex>

namespace tidelock {

std::optional<Duration> read_utc(const std::string& text) {
  using namespace std::chrono;
  enum Part { kYear = 1, kMonth, kDay, kHour, kMinute, kSecond, kFraction, kZoneSign, kZoneHours, kZoneMinutes };
  static const std::regex kForm(
      R"((\d{4})[-/](\d\d?)[-/](\d\d?)[T /]([01]?\d|2[0-3]):([0-5]?\d)(?::([0-5]?\d)(\.\d*)?)?)"
      R"( ?(?:Z|UTC?|GMT|([-+])(0\d|1[0-4]):?([0-5]\d)?)?)",
      std::regex::icase);
  constexpr std::size_t kLongest = 64;
  std::smatch parts;
  if (text.size() > kLongest || !std::regex_match(text, parts, kForm)) return std::nullopt;
  const auto number = [&](Part part) { return parts[part].matched ? std::stoi(parts[part]) : 0; };
  const year_month_day date = year(number(kYear)) / number(kMonth) / number(kDay);
  if (!date.ok() || date.year() < year(1970) || date.year() > year(2110)) return std::nullopt;
  const minutes zone = hours(number(kZoneHours)) + minutes(number(kZoneMinutes));
  return sys_days(date).time_since_epoch() + hours(number(kHour)) + minutes(number(kMinute)) +
         seconds(number(kSecond)) + Duration(std::llround(1e9 * std::stod("0" + parts[kFraction].str()))) -
         (parts[kZoneSign] == "-" ? -zone : zone);
}

}  // namespace tidelock
