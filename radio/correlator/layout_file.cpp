#include "radio/correlator/layout_file.hpp"

#include <algorithm>
#include <cmath>

#include "radio/correlator/angles.hpp"
#include "radio/correlator/table_file.hpp"

namespace tidelock::radio {
namespace {

using Settings = std::map<std::string, std::string>;

struct Axes {
  std::array<Column, 3> columns;
  std::optional<LayoutFrame> frame;  // X, Y and Z could be in any.
};

const std::vector<Axes> kAxes = {
    {{{{{"east", "e"}, kMetres}, {{"north", "n"}, kMetres}, {{"up", "u", "height", "h"}, kMetres}}}, LayoutFrame::enu},
    {{{{{"x", "itrfx", "ecefx"}, kMetres}, {{"y", "itrfy", "ecefy"}, kMetres}, {{"z", "itrfz", "ecefz"}, kMetres}}},
     {}},
    {{{{{"latitude", "lat"}, kDegrees},
       {{"longitude", "lon", "long"}, kDegrees},
       {{"height", "h", "altitude", "alt", "elevation", "elev"}, kMetres}}},
     LayoutFrame::wgs84}};
// The first that a file has names its antennas.
const std::vector<Column> kNames = {{{"name", "names", "antennaname", "antname"}},
                                    {{"antenna", "ant"}},
                                    {{"tile"}},
                                    {{"pad"}},
                                    {{"station"}},
                                    {{"id"}},
                                    {{"number", "numbers"}}};
constexpr std::array kSummaries = {"total", "totals", "grandtotal", "sum", "mean", "average"};
constexpr const char* kRemedy =
    "say what they are, with --layout-frame enu, itrf-offsets, or wgs84 for degrees of latitude and longitude";
constexpr double kLargestDishM = 600;
const Column kDiameter = {{"diameter", "diam", "dishdiam", "dishdiameter"}, kMetres};

// A column of delays or rates is for both polarisations, unless an x or a y follows its name.
struct Quantity {
  std::vector<std::string> names;
  std::map<std::string, double> units;

  Column column(const std::string& polarisation) const {
    Column titled;
    for (const auto& [unit, scale] : units) {
      for (const std::string& name : names) titled.titles.push_back(name + polarisation + unit);
    }
    return titled;
  }

  std::optional<double> in(const Row& row, const std::string& polarisation) const {
    if (!row.find(column(polarisation))) return std::nullopt;
    for (const auto& [unit, scale] : units) {
      if (const auto cell = row.find(Quantity{names, {{unit, scale}}}.column(polarisation))) {
        insist(!cell->empty(), "it has an empty cell; fill that in, or use one separator between values");
        return number_in<double>(*cell) * scale;
      }
    }
    return std::nullopt;
  }

  double of(const Row& row, std::size_t polarisation) const {
    const std::optional<double> own = in(row, polarisation == 0 ? "x" : "y");
    const std::optional<double> both = in(row, "");
    insist(!own || !both, fmt::format("give a {} for each polarisation, or one for both", names[0]));
    return own.value_or(both.value_or(0));
  }
};
const Quantity kDelay = {{"delay"}, {{"s", 1}, {"ms", 1e-3}, {"us", 1e-6}, {"ns", 1e-9}, {"ps", 1e-12}}};
const Quantity kRate = {{"rate", "delayrate"}, {{"ss", 1}, {"uss", 1e-6}, {"nss", 1e-9}, {"pss", 1e-12}}};

std::array<SignalDelay, 2> delays_in(const Row& row) {
  std::array<SignalDelay, 2> late;
  if (std::ranges::none_of(row.titles, [](const auto& t) { return t.starts_with("delay") || t.starts_with("rate"); }))
    return late;
  for (std::size_t polarisation = 0; polarisation < late.size(); ++polarisation) {
    late[polarisation] = {kDelay.of(row, polarisation), kRate.of(row, polarisation)};
    insist(late[polarisation].is_plausible(),
           "keep a delay within 1 ms, and a rate within 10 ns a second; check the unit in the header");
  }
  return late;
}

std::vector<Column> known_columns() {
  std::vector<Column> known = kNames;
  known.push_back(kDiameter);
  for (const char* polarisation : {"", "x", "y"})
    known.insert(known.end(), {kDelay.column(polarisation), kRate.column(polarisation)});
  known.push_back({{"beamid", "mount"}});
  known.push_back({{"address", "sender", "station"}, {"x", "y"}});  // For --source.
  for (const Axes& axes : kAxes) std::ranges::copy(axes.columns, std::back_inserter(known));
  return known;
}

// CASA's files have comments such as "# coordsys=LOC (local tangent plane)".
Settings settings_in(const std::string& text, const std::string& path) {
  Settings settings;
  for_each_raw_line(text, path, [&](const std::string& line) {
    const std::size_t equals = line.find('=');
    if (!line.starts_with('#') || equals == std::string::npos) return;
    const std::vector<std::string> words = words_of(line.substr(equals + 1));
    if (!words.empty()) settings.emplace(title_of(line.substr(0, equals)), words[0]);
  });
  return settings;
}

bool is_number(const std::string& cell) {
  double number = 0;
  const char* end = cell.data() + cell.size();
  return begins_as_number(cell) && std::from_chars(&cell[cell.starts_with('+') ? 1 : 0], end, number).ptr == end;
}

double metres_in(const std::string& cell) {
  insist(!cell.empty(), "it has an empty cell; fill that in, or use one separator between values");
  const auto metres = number_in<double>(cell.ends_with(" m") ? cell.substr(0, cell.size() - 2) : cell);
  insist(std::abs(metres) <= 2e7, fmt::format("'{}' is no distance on the Earth, in metres", cell));
  return metres;
}

class LayoutReader {
 public:
  LayoutReader(const Settings& settings, std::optional<Site> site, std::optional<LayoutFrame> frame)
      : is_casas_(settings.contains("coordsys")),
        is_frame_given_(frame.has_value()),
        frame_(frame),
        file_{.site = site} {
    if (!is_casas_) return;
    if (settings.contains("observatory")) file_.telescope = settings.at("observatory");
    const std::string system = title_of(settings.at("coordsys"));
    const bool is_local = system.starts_with("loc");
    insist(is_local || system == "xyz",
           fmt::format("coordsys={} is not supported; convert it to XYZ, which is the ITRF", settings.at("coordsys")));
    insist(!is_local || site, "its places are counted from the observatory's own; give that as --site");
    declare(is_local ? LayoutFrame::enu : LayoutFrame::itrf);
  }

  void add(Row row) {
    insist(places_.size() < kMaxInputs, fmt::format("give at most {} antennas", kMaxInputs));
    has_header_ = !row.titles.empty();
    if (!has_header_) give_titles(row);
    is_pyuvdatas_ = has_header_ && row.titles.size() == 5 && row.find(kNames.front()) && row.find(kNames.back());
    places_.push_back(place_in(row));
    Station antenna = {.name = name_in(row), .late = delays_in(row)};
    for (std::size_t at = 0; at < row.cells.size(); ++at) antenna.columns[row.titles[at]] = row.cells[at];
    file_.antennas.push_back(std::move(antenna));
    for (const std::string& title : row.titles) {
      static const std::vector<Column> kKnown = known_columns();
      if (!is_among(kKnown, title) && !goes_by(kForPeople, title) && std::ranges::count(file_.other_titles, title) == 0)
        file_.other_titles.push_back(title);
    }
    if (const auto diameter = row.find(kDiameter)) {
      file_.dishes_m.push_back(metres_in(*diameter));
      states_dishes_ = !row.unit_of(kDiameter).empty();
    }
  }

  // Whether no order, unit or frame is a default. Places on the Earth's surface show their own.
  bool is_stated() const {
    return is_casas_ || (states_dishes_ && (are_in_itrf(places_) || (states_units_ && frame_.has_value())));
  }

  LayoutFile finish() && {
    insist(!places_.empty(), "it has no antennas; write a line for each: a name, then metres east, north and up");
    insist(file_.dishes_m.empty() || file_.dishes_m.size() == places_.size(), "give every antenna a diameter, or none");
    if (!is_casas_) check_columns();
    const bool is_certain = frame_ || are_in_itrf(places_);
    file_.site = make_local(places_, frame_ ? *frame_ : likely_frame(), file_.site);
    if (!is_certain) check_ground();
    if (frame_ == LayoutFrame::enu && !is_frame_given_) check_origin();
    for (std::size_t at = 0; at < places_.size(); ++at) file_.antennas[at].position = places_[at];
    return std::move(file_);
  }

 private:
  void declare(LayoutFrame frame) {
    insist(frame_.value_or(frame) == frame, "the file gives another frame than --layout-frame does; leave that out");
    frame_ = frame;
  }

  // Ours are NAME A B C, and CASA's X Y Z DIAMETER [PAD ...].
  std::vector<std::string> usual_titles(Words cells) {
    const bool has_four_numbers = cells.size() >= 4 && std::ranges::all_of(cells.first(4), is_number);
    const bool ends_with_name = cells.size() > 4 && has_four_numbers && !begins_as_number(cells[4]);
    insist(cells.size() == 4 || (cells.size() > 4 && (is_casas_ || ends_with_name)),
           is_casas_ ? "write X, Y, Z, a diameter and a name"
                     : "write a name, then metres east, north and up; or name the columns in a header");
    if (has_four_numbers) std::ranges::transform(cells.first(4), numbers_.emplace_back().begin(), number_in<double>);
    begins_with_name_ = !is_casas_ && !ends_with_name;
    if (begins_with_name_) return {"name", "x", "y", "z"};
    return {"x", "y", "z", "diameter", "name"};
  }

  // A line may end with words such as station=Ef.
  void give_titles(Row& row) {
    row.cells = without_empty(row.cells);
    const auto has_title = [](const std::string& cell) { return cell.find('=') != std::string::npos; };
    const auto titled = std::ranges::find_if(row.cells, has_title);
    const Words plain(row.cells.begin(), titled);
    row.titles = usual_titles(plain);
    row.titles.resize(plain.size());
    for (std::string& cell : std::span(titled, row.cells.end())) {
      insist(has_title(cell), fmt::format("write '{}' as TITLE=VALUE", cell));
      row.titles.push_back(title_of(cell.substr(0, cell.find('='))));
      cell.erase(0, cell.find('=') + 1);
    }
  }

  Vector place_in(const Row& row) {
    const auto has = [&](const Axes& axes) {
      return std::ranges::all_of(axes.columns, [&](const Column& column) { return row.find(column).has_value(); });
    };
    const auto axes = std::ranges::find_if(kAxes, has);
    insist(axes != kAxes.end(),
           fmt::format("the header has {}; name the columns east, north and up, or x, y and z, in metres, or latitude, "
                       "longitude and height",
                       fmt::join(row.titles, ", ")));
    if (axes->frame) declare(*axes->frame);
    const auto cell = [&](std::size_t axis) { return row.find(axes->columns[axis]).value_or(""); };
    states_units_ = std::ranges::none_of(axes->columns, [&](const Column& each) { return row.unit_of(each).empty(); });
    if (frame_ != LayoutFrame::wgs84) return {metres_in(cell(0)), metres_in(cell(1)), metres_in(cell(2))};
    const Vector place = {parse_latitude(cell(0)), parse_longitude(cell(1)), metres_in(cell(2))};
    insist(std::abs(place[0]) <= 90 && std::abs(place[1]) <= 360,
           "give a latitude, within 90 degrees, and a longitude");
    return place;
  }

  std::string name_in(const Row& row) const {
    const auto column = std::ranges::find_if(kNames, [&](const Column& each) { return row.find(each).has_value(); });
    if (column == kNames.end()) return fmt::format("ant{}", file_.antennas.size());
    std::string name = node_name_for(row.find(*column).value_or(""));
    const auto fits = [](unsigned char letter) { return std::isalnum(letter) != 0 || letter == '_' || letter == '-'; };
    insist(!name.empty() && std::ranges::all_of(name, fits),
           fmt::format("'{}' is no name for an antenna; use letters, digits, '_' and '-'", name));
    insist(std::ranges::count(kSummaries, title_of(name)) == 0,
           fmt::format("'{}' looks like a spreadsheet's summary, and not an antenna; take that row out", name));
    insist(std::ranges::count(file_.antennas, name, &Station::name) == 0, fmt::format("{} is listed twice", name));
    return name;
  }

  LayoutFrame likely_frame() const {
    if (are_in_itrf(places_)) return LayoutFrame::itrf;
    if (is_pyuvdatas_) return LayoutFrame::itrf_offsets;
    insist(!has_header_, fmt::format("x, y and z could be local or on the ITRF's axes; {}", kRemedy));
    return LayoutFrame::enu;
  }

  void check_ground() const {
    const std::string doubt = doubt_about_local(places_);
    insist(doubt.empty(),
           fmt::format("if its numbers were {}, {}; {}",
                       is_pyuvdatas_ ? "ITRF offsets from --site" : "metres east, north and up", doubt, kRemedy));
    insist(is_pyuvdatas_ || !file_.site || !could_be_itrf_offsets(places_, *file_.site),
           fmt::format("its numbers lie as level on the ITRF's axes as they do east, north and up; {}", kRemedy));
  }

  // East and north are a map grid's titles too.
  void check_origin() const {
    const std::string doubt = doubt_about_origin(places_);
    insist(doubt.empty(), fmt::format("if east and north were metres from --site, {}; convert a map grid, such as UTM, "
                                      "to latitude and longitude, or if that is so, give --layout-frame enu",
                                      doubt));
  }

  // The first of four numbers is an antenna's number, or its X, before Y, Z and a diameter. The other reading must be
  // impossible.
  void check_columns() const {
    if (numbers_.size() != places_.size()) return;
    std::vector<Vector> first_three;
    bool counts_up = numbers_.size() > 1;
    bool are_counts = true;
    bool are_diameters = true;
    for (const auto& [first, second, third, fourth] : numbers_) {
      counts_up = counts_up && (first_three.empty() || first == first_three.back()[0] + 1);
      are_counts = are_counts && first >= 0 && first == std::floor(first);
      are_diameters = are_diameters && fourth > 0 && fourth <= kLargestDishM;
      first_three.push_back({first, second, third});
    }
    counts_up = counts_up && !are_in_itrf(first_three);
    const bool are_places = are_diameters && (are_in_itrf(first_three) || doubt_about_local(first_three).empty());
    const bool are_names = are_counts && (counts_up || !are_places);
    const bool is_clear = begins_with_name_ ? are_names : !are_counts || (are_diameters && !counts_up);
    insist(is_clear,
           "its first column could be the antennas' numbers or their places; name the columns in a header, "
           "such as `east north up diameter` or `name east north up`");
  }

  const bool is_casas_;
  const bool is_frame_given_;
  bool has_header_ = false;
  bool states_units_ = false;
  bool states_dishes_ = true;
  std::vector<std::array<double, 4>> numbers_;  // Of the lines that begin with four, under no header.
  bool begins_with_name_ = false;
  bool is_pyuvdatas_ = false;
  std::optional<LayoutFrame> frame_;
  std::vector<Vector> places_;
  LayoutFile file_;
};

template <class Act>
auto naming(const std::string& path, Act act) {
  try {
    return act();
  } catch (const BadInput& error) {
    throw BadInput(fmt::format("{}: {}", path, error.what()));
  }
}

}  // namespace

LayoutFile parse_layout(const std::string& text, const std::string& path, std::optional<Site> site,
                        std::optional<LayoutFrame> frame, Notes notes) {
  const Settings settings = settings_in(text, path);
  LayoutReader reader = naming(path, [&] { return LayoutReader(settings, site, frame); });
  Table table(text, path,
              {.columns = known_columns(),
               .header = "name east_m north_m up_m",
               .has_other_columns = true,
               .is_at_spaces = settings.contains("coordsys")},
              notes);
  table.for_each_row([&](const Row& row) { reader.add(row); });
  if (!reader.is_stated()) table.allow_defaults();
  LayoutFile file = naming(path, [&] { return std::move(reader).finish(); });
  for (const std::string& title : file.other_titles) {
    insist(notes == Notes::ignored || (title.find("delay") == std::string::npos && !title.starts_with("rate")),
           fmt::format("{}: the column '{}' would not be applied; give it a title with its unit, such as delay_ns, "
                       "delay_x_s or rate_ps_s, or pass it over with --ignore-notes",
                       path, title));
  }
  return file;
}

}  // namespace tidelock::radio
