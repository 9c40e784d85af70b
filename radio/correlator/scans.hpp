// Scans as an astronomer writes them, in a schedule file or in an order.
#pragma once

#include "core/types.hpp"
#include "radio/correlator/table.hpp"
#include "radio/stages/geometry.hpp"

namespace tidelock::radio {

inline constexpr const char* kScanForms = "TIME FIELD RA DEC [calibrator], or TIME idle";
inline constexpr const char* kDefaultField = "zenith";  // Of a graph that was given none.

// The seconds that pass from `start` until a time in UTC, leap seconds included. Both are since 1970.
double seconds_from(std::int64_t start, Duration time);

// Turns times into rounds. It keeps a reference to the observation, which needs its ephemeris.
struct ScanClock {
  const Observation& observation;
  double round_seconds = 0;
  Round integration = 0;
  Round step = 0;

  // TIME is in UTC, as 2027-01-31T23:59:00, or +SECONDS[s] from the start. Gives the first round that begins then
  // or later, and is a multiple of the step. Throws BadInput.
  Round round_at(const std::string& time) const;
};

// In any of the forms of angles.hpp. Throws BadInput.
Direction parse_direction(const std::string& ra, const std::string& dec);

// These throw BadInput, also for a field that never rises.
Scan make_scan(Round from, const std::string& field, Direction centre, Intent intent, const Observation& observation);
Scan parse_scan(Round from, Words after_time, const Observation& observation);
std::vector<Scan> parse_schedule(const std::string& text, const std::string& path, const ScanClock& clock,
                                 Notes notes = Notes::doubted);

// A warning if the field is below the horizon at a round, or else nothing.
std::string doubt_about(const Scan& scan, Round round, const ScanClock& clock);

// The `schedule` parameter of the stages.
std::string to_parameter(const std::vector<Scan>& scans);

// Where the array first looks.
Direction first_centre(const std::vector<Scan>& scans);

}  // namespace tidelock::radio
