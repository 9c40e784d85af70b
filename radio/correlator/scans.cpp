#include "radio/correlator/scans.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "radio/correlator/angles.hpp"
#include "radio/correlator/astrometry.hpp"
#include "radio/correlator/table_file.hpp"
#include "radio/correlator/utc.hpp"
#include "radio/stages/schedule.hpp"

namespace tidelock::radio {
namespace {

// A catalogue's "19 39 25.03 -63 42 45.6" is two angles.
std::vector<std::string> with_whole_angles(Words words) {
  if (words.size() < 7) return {words.begin(), words.end()};
  std::vector<std::string> joined = {words[0], fmt::to_string(fmt::join(words.subspan(1, 3), " ")),
                                     fmt::to_string(fmt::join(words.subspan(4, 3), " "))};
  joined.insert(joined.end(), words.begin() + 7, words.end());
  return joined;
}

bool fits_a_field(char c) { return std::isalnum(static_cast<unsigned char>(c)) != 0 || std::strchr("+-_.", c); }

enum class Form { lone, in_parts, with_unit };

Form form_of(const std::string& angle) {
  if (angle.find_first_not_of("+-.0123456789eE") == std::string::npos) return Form::lone;
  return angle.find_first_not_of("+-.0123456789: ") == std::string::npos ? Form::in_parts : Form::with_unit;
}

// RA and Dec may each be followed by a frame and a unit, in either order.
std::vector<std::string> with_frames(const std::vector<std::string>& units) {
  std::vector<std::string> all = units;
  for (const std::string frame : {"j2000", "icrs"}) {
    all.push_back(frame);
    for (const std::string& unit : units) all.insert(all.end(), {frame + unit, unit + frame});
  }
  return all;
}

const std::vector<Column> kColumns = {{{"time", "utc", "start", "starttime"}, {"utc", "s", "seconds"}},
                                      {{"field", "name", "source", "target"}, {"name"}},
                                      {{"ra", "rightascension"}, with_frames({"deg", "degrees", "hms"})},
                                      {{"dec", "de", "declination"}, with_frames(kDegrees)},
                                      {{"intent", "type"}}};
constexpr const char* kHeader = "time_utc field ra_j2000_deg dec_j2000_deg intent";
const Column& kTime = kColumns[0];
const Column& kRa = kColumns[2];
const Column& kDec = kColumns[3];

bool has(const std::string& text, const char* part) { return text.find(part) != std::string::npos; }

// A lone number is read as degrees, and a right ascension with colons as hours. A title must not say otherwise.
void check_unit(const Row& row, const Column& column) {
  const std::string cell = row.find(column).value_or("");
  const std::string unit = row.unit_of(column);
  const bool is_misread = has(unit, "ms") ? form_of(cell) == Form::lone
                                          : &column == &kRa && has(unit, "deg") && form_of(cell) == Form::in_parts;
  insist(!begins_as_number(cell) || !is_misread,
         fmt::format("'{}' would not be read in its column's unit; write it as 19h39m25.03s or 294d51m15s", cell));
}

// Whether the header or the cell gives the zone of a time, or the unit of an offset.
bool states_time(const Row& row) {
  const std::string time = row.find(kTime).value_or("");
  const std::string unit = row.unit_of(kTime);
  if (time.starts_with('+')) return time.ends_with('s') || unit.starts_with('s') || number_in<double>(time) == 0;
  const bool has_zone = time.find_first_not_of("0123456789:.", time.find(':')) != std::string::npos;
  return has_zone || unit == "utc" || std::ranges::count(row.titles, "utc") > 0;
}

// Whether they give the frame and the units of a place.
bool states_place(const Row& row) {
  const std::string ra = row.unit_of(kRa);
  const std::string dec = row.unit_of(kDec);
  return (has(ra + dec, "j2000") || has(ra + dec, "icrs")) &&
         (has(ra, "deg") || has(ra, "hms") || form_of(row.find(kRa).value_or("")) == Form::with_unit) &&
         (has(dec, "deg") || form_of(row.find(kDec).value_or("")) != Form::lone);
}

}  // namespace

double seconds_from(std::int64_t start, Duration time) {
  return elapsed_seconds(start, static_cast<double>(time / 1s - start) + to_seconds(time % 1s));
}

Round ScanClock::round_at(const std::string& time) const {
  const double seconds = time.starts_with('+')
                             ? number_in<double>(time.substr(0, time.size() - (time.ends_with('s') ? 1 : 0)))
                             : seconds_from(observation.start, parse_exact_utc(time));
  insist(seconds >= 0, fmt::format("{} is before the observation starts", time));
  insist(seconds < observation.lasts_seconds(),
         fmt::format("{} is after the delay model ends; `correlator --days` makes it longer", time));
  constexpr double kRoundingError = 1e-4;
  return divide_up(static_cast<Round>(std::ceil(seconds / round_seconds - kRoundingError)), step) * step;
}

Direction parse_direction(const std::string& ra, const std::string& dec) {
  return {parse_right_ascension(ra), parse_degrees(dec)};
}

Scan make_scan(Round from, const std::string& field, Direction centre, Intent intent, const Observation& observation) {
  Scan scan = {.from = from, .centre = centre, .intent = intent};
  insist(!field.empty() && field.size() <= scan.field.size() && std::ranges::all_of(field, fits_a_field),
         fmt::format("'{}' is no name for a field; use up to 24 letters, digits, '+', '-', '_' and '.'", field));
  std::ranges::copy(field, scan.field.begin());
  insist(in_range(scan), "give the field as right ascension, then declination, within 90 degrees");
  insist(intent == Intent::idle || std::abs(centre.dec_deg - observation.latitude_deg) < 90,
         fmt::format("a field at declination {:g} never rises at latitude {:g}; check the signs of both",
                     centre.dec_deg, observation.latitude_deg));
  return scan;
}

Scan parse_scan(Round from, Words after_time, const Observation& observation) {
  const std::vector<std::string> words = with_whole_angles(after_time);
  if (words.size() == 1 && title_of(words[0]) == "idle") return make_scan(from, "idle", {}, Intent::idle, observation);
  const std::string intent = words.size() == 4 ? title_of(words[3]) : "target";
  insist((words.size() == 3 || words.size() == 4) && (intent == "target" || intent == "calibrator"),
         fmt::format("write a scan as {}", kScanForms));
  return make_scan(from, words[0], parse_direction(words[1], words[2]),
                   intent == "target" ? Intent::target : Intent::calibrator, observation);
}

std::vector<Scan> parse_schedule(const std::string& text, const std::string& path, const ScanClock& clock,
                                 Notes notes) {
  std::vector<Scan> scans;
  Table table(text, path, {.columns = kColumns, .header = kHeader, .may_end_early = true}, notes);
  bool is_stated = true;
  table.for_each_row([&](const Row& row) {
    const std::vector<std::string> words = row.titles.empty() ? without_empty(row.cells) : row.in_order(kColumns, 4);
    insist(!words.empty(), fmt::format("write a scan as {}", kScanForms));
    insist(without_empty(words) == words, "it has an empty cell; fill that in, or use one separator between values");
    check_unit(row, kRa);
    check_unit(row, kDec);
    const Scan scan = parse_scan(clock.round_at(words[0]), Words(words).subspan(1), clock.observation);
    insist(scans.empty() || divide_up(scans.back().from, clock.integration) < divide_up(scan.from, clock.integration),
           "begin each scan at least an integration after the last");
    scans.push_back(scan);
    is_stated =
        is_stated && !row.titles.empty() && states_time(row) && (scan.intent == Intent::idle || states_place(row));
  });
  if (!is_stated) table.allow_defaults(" (or ra_j2000_hms; and write an offset as +30s)");
  insist(!scans.empty(), fmt::format("{} has no scans; write a line for each: {}", path, kScanForms));
  return scans;
}

std::string doubt_about(const Scan& scan, Round round, const ScanClock& clock) {
  if (scan.intent == Intent::idle) return "";
  const double seconds = static_cast<double>(round) * clock.round_seconds;
  const double elevation = elevation_deg(clock.observation, scan.centre, seconds);
  if (elevation >= 0) return "";
  return fmt::format("'{}' is {:.0f} degrees below the horizon at +{:g} s", field_name(scan), -elevation, seconds);
}

std::string to_parameter(const std::vector<Scan>& scans) {
  std::string text;
  for (const Scan& scan : scans) {
    text += fmt::format("{} {} {} {} {}\n", scan.from, kIntents.at(static_cast<std::size_t>(scan.intent)),
                        field_name(scan), scan.centre.ra_deg, scan.centre.dec_deg);
  }
  return text;
}

Direction first_centre(const std::vector<Scan>& scans) {
  const auto first = std::ranges::find_if(scans, [](const Scan& scan) { return scan.intent != Intent::idle; });
  return first == scans.end() ? Direction{} : first->centre;
}

}  // namespace tidelock::radio
