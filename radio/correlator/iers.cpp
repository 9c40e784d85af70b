#include "radio/correlator/iers.hpp"

#include <boost/algorithm/string/trim.hpp>
#include <cmath>
#include <map>

#include "radio/correlator/lines.hpp"

namespace tidelock::radio {
namespace {

constexpr std::int64_t kDayS = 86400;
constexpr std::int64_t kMjdOf1970 = 40587;

// At midnight, in Bulletin A's columns.
struct Day {
  double x_arcsec = 0;
  double y_arcsec = 0;
  double dut1_s = 0;
};

std::map<double, Day> days_in(const std::string& text, const std::string& path) {
  constexpr std::size_t kEndOfUt1 = 68;
  std::map<double, Day> days;
  for_each_raw_line(text, path, [&](const std::string& line) {
    const auto is_marked = [&](std::size_t at) { return line[at] == 'I' || line[at] == 'P'; };
    const auto number = [&](std::size_t at, std::size_t size) {
      return number_in<double>(boost::trim_copy(line.substr(at, size)));
    };
    if (line.size() < kEndOfUt1 || !is_marked(16) || !is_marked(57)) return;  // The last days have only their dates.
    days[number(7, 8)] = {number(18, 9), number(37, 9), number(58, 10)};
  });
  return days;
}

}  // namespace

void orient_by_iers(const std::string& text, const std::string& path, Observation& observation) {
  const std::map<double, Day> days = days_in(text, path);
  insist(!days.empty(), path + " is not the IERS's finals2000A.all, .data or .daily; give one of those, as it comes");
  const std::int64_t whole_days = observation.start / kDayS;
  const auto mjd = static_cast<double>(kMjdOf1970 + whole_days);
  insist(days.contains(mjd) && days.contains(mjd + 1),
         fmt::format("{} covers MJD {} to {}, and lacks --start, which is in {}; fetch it again from the IERS", path,
                     days.begin()->first, days.rbegin()->first, mjd));
  const Day& before = days.at(mjd);
  const Day& after = days.at(mjd + 1);
  const auto between = [&](double first, double second) {
    return std::round(std::lerp(first, second, static_cast<double>(observation.start % kDayS) / kDayS) * 1e7) / 1e7;
  };
  const double leap_s = std::round(after.dut1_s - before.dut1_s);
  observation.dut1_s = between(before.dut1_s, after.dut1_s - leap_s);
  observation.polar_motion_arcsec = {between(before.x_arcsec, after.x_arcsec),
                                     between(before.y_arcsec, after.y_arcsec)};
}

}  // namespace tidelock::radio
