#include "radio/correlator/scans.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <set>

#include "radio/correlator/angles.hpp"
#include "radio/correlator/astrometry.hpp"
#include "radio/correlator/remarks.hpp"
#include "radio/correlator/table_file.hpp"
#include "radio/correlator/time_remarks.hpp"
#include "radio/correlator/utc.hpp"
#include "radio/stages/schedule.hpp"

namespace tidelock::radio {
namespace {

double seconds_from(std::int64_t start, Duration time) {
  return elapsed_seconds(start, static_cast<double>(time / 1s - start) + to_seconds(time % 1s));
}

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

// How a row was written.
struct Forms {
  std::vector<std::string> header;
  Form ra;
  Form dec;
  auto operator<=>(const Forms&) const = default;
};

Reading reading_of(std::vector<Column> columns, const Forms& forms) {
  const auto hours = words_of("h hr hrs hour hours hourangle hms hh hhmmss");
  const auto degrees = words_of("d deg degs degree degrees");
  const auto equinox = words_of("j2000 2000 icrs fk5");
  columns[0] = {joined(columns[0].titles, words_of("t date when ut")), words_of("s sec secs seconds iso yyyymmdd hh")};
  columns[1] = {joined(columns[1].titles, words_of("src object obj"))};
  columns[2] = {joined(columns[2].titles, words_of("raj ascension alpha")),
                joined(forms.ra == Form::lone ? degrees : hours, equinox)};
  columns[3] = {joined(columns[3].titles, words_of("decj de decl delta")),
                joined(joined(degrees, equinox), words_of("calibrator target intent"))};
  if (forms.ra == Form::with_unit) columns[2].units.clear();
  if (forms.dec == Form::in_parts) columns[3].units = joined(columns[3].units, words_of("dms dd ddmmss"));
  if (forms.dec == Form::with_unit) columns[3].units.clear();
  auto other_units = words_of("b1950 1950 19500 b19500 fk4 galactic ecliptic apparent lst");
  if (forms.ra == Form::lone) other_units = joined(other_units, words_of("hr hrs hour hours hourangle"));
  if (forms.ra == Form::lone || forms.dec == Form::lone) other_units = joined(other_units, kRadians);
  return {columns, words_of("l b glon glat az el alt ha lst mjd"), other_units, forms.header};
}

// A lone number is read as degrees, and a right ascension with colons as hours. A title must not say otherwise.
void check_units(const Row& row, const Column& ra, const Column& dec) {
  for (std::size_t at = 0; at < row.titles.size(); ++at) {
    const std::string& title = row.titles[at];
    const std::string& cell = row.cells[at];
    if (!begins_as_number(cell) || (!goes_by(ra, title) && !goes_by(dec, title))) continue;
    const bool is_lone = form_of(cell) == Form::lone;
    const bool has_parts = form_of(cell) == Form::in_parts;
    insist(
        title.ends_with("ms") ? !is_lone : !(has_parts && goes_by(ra, title) && title.find("deg") != std::string::npos),
        fmt::format("'{}' would not be read in its column's unit; write it as 19h39m25.03s or 294d51m15s", cell));
  }
}

}  // namespace

Round ScanClock::round_at(const std::string& time) const {
  const double seconds =
      time.starts_with('+') ? number_in<double>(time) : seconds_from(observation.start, parse_exact_utc(time));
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

std::vector<Scan> parse_schedule(const std::string& text, const std::string& path, const ScanClock& clock) {
  std::vector<Scan> scans;
  const std::vector<Column> columns = {{{"time", "utc", "start", "starttime"}, {"utc"}},
                                       {{"field", "name", "source", "target"}, {"name"}},
                                       {{"ra", "raj2000", "rightascension"}, {"deg", "degrees", "hms"}},
                                       {{"dec", "decj2000", "dej2000", "declination"}, kDegrees},
                                       {{"intent", "type"}}};
  const auto scan_in = [&](const Row& row) {
    const std::vector<std::string> words = row.in_order(columns, 4);
    insist(!words.empty(), fmt::format("write a scan as {}", kScanForms));
    check_units(row, columns[2], columns[3]);
    return parse_scan(clock.round_at(words[0]), Words(words).subspan(1), clock.observation);
  };
  const auto meaning_of = [&](const Row& row) { return to_parameter({scan_in(row.with_titles(columns, 4))}); };
  std::set<Forms> forms;
  std::vector<std::string> times;
  const auto remarks = for_each_row(text, path, {columns, ShortRows::allowed, meaning_of}, [&](const Row& written) {
    const Row row = written.with_titles(columns, 4);
    const std::vector<std::string> words = row.in_order(columns, 4);
    const Scan scan = scan_in(row);
    insist(scans.empty() || divide_up(scans.back().from, clock.integration) < divide_up(scan.from, clock.integration),
           "begin each scan at least an integration after the last");
    scans.push_back(scan);
    times.push_back(words[0]);
    if (scan.intent == Intent::idle) return;
    const std::vector<std::string> whole = with_whole_angles(Words(words).subspan(1));
    const bool is_whole = whole[2].find_first_not_of("+-0123456789") == std::string::npos;  // As good as -40:00:00.
    forms.insert({row.titles, form_of(whole[1]), is_whole ? Form::in_parts : form_of(whole[2])});
  });
  for (const Forms& each : forms) check_remarks(remarks, path, reading_of(columns, each));
  check_time_remarks(remarks, path, times);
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
