#include "radio/correlator/angles.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <regex>

#include "radio/correlator/lines.hpp"

namespace tidelock::radio {
namespace {

enum class Unit { degrees, hours, radians, colons, dots };

struct Angle {
  double value = 0;
  Unit unit = Unit::degrees;
};

// Its groups are the whole units, and then any minutes and seconds.
struct Form {
  std::regex pattern;
  Unit unit;
};

std::vector<Form> make_forms() {
  const std::string lone = R"(([-+]?[\d.]+(?:[eE][-+]?\d+)?) *)";
  const std::string first = R"(([-+]?[\d.]+) *)";
  const std::string marked = R"( *(?:([\d.]+) *(?:m|'|′) *(?:([\d.]+) *(?:s|"|''|″)?)?)?)";
  return {{std::regex(R"(([-+]?\d+)\.(\d\d?)\.(\d\d?(?:\.\d*)?))"), Unit::dots},
          {std::regex(lone + "(?:deg)?"), Unit::degrees},
          {std::regex(lone + "rad"), Unit::radians},
          {std::regex(first + "(?:d|°)" + marked), Unit::degrees},
          {std::regex(first + "h" + marked), Unit::hours},
          {std::regex(R"(([-+]?\d+)(?::| +)([\d.]+)(?:(?::| +)([\d.]+))?)"), Unit::colons}};
}

Angle read_angle(const std::string& written) {
  static const std::vector<Form> kForms = make_forms();
  constexpr std::size_t kLongest = 64;
  const std::string text = plain_text(written);
  std::smatch parts;
  const auto form = std::ranges::find_if(
      kForms, [&](const Form& each) { return text.size() <= kLongest && std::regex_match(text, parts, each.pattern); });
  insist(form != kForms.end(), fmt::format("'{}' is not an angle; write it as -63.7127 or -63:42:45.6", text));
  double value = 0;
  double unit = 1;
  for (std::size_t part = 1; part < parts.size() && parts[part].matched; ++part, unit /= 60) {
    const double count = std::abs(number_in<double>(parts[part].str()));
    insist(part == 1 || count < 60, fmt::format("'{}' has minutes or seconds beyond 0 to 60", text));
    value += unit * count;
  }
  return {text.starts_with('-') ? -value : value, form->unit};
}

double degrees_of(Angle angle) {
  return angle.value * (angle.unit == Unit::hours ? 15 : angle.unit == Unit::radians ? 180 / std::numbers::pi : 1);
}

double parse_with_side(const std::string& text, char plus, char minus) {
  if (!text.ends_with(plus) && !text.ends_with(minus)) return parse_degrees(text);
  const double size = parse_degrees(text.substr(0, text.find_last_not_of(' ', text.size() - 2) + 1));
  insist(size >= 0, fmt::format("'{}' has both a sign and a side; leave one out", text));
  return text.ends_with(plus) ? size : -size;
}

}  // namespace

double parse_degrees(const std::string& text) {
  const Angle angle = read_angle(text);
  insist(angle.unit != Unit::hours, fmt::format("'{}' is in hours, which only a right ascension can be", text));
  return degrees_of(angle);
}

double parse_latitude(const std::string& text) { return parse_with_side(text, 'N', 'S'); }
double parse_longitude(const std::string& text) { return parse_with_side(text, 'E', 'W'); }

double parse_right_ascension(const std::string& text) {
  Angle angle = read_angle(text);
  insist(angle.unit != Unit::dots, fmt::format("'{}' could be in hours or in degrees; write it as 19h39m25.03s", text));
  if (angle.unit == Unit::colons) angle.unit = Unit::hours;
  return degrees_of(angle);
}

}  // namespace tidelock::radio
