#include "radio/correlator/gains.hpp"

#include <set>

#include "radio/correlator/layout.hpp"
#include "radio/correlator/remarks.hpp"
#include "radio/correlator/table_file.hpp"

namespace tidelock::radio {
namespace {

Reading reading_of(std::vector<Column> columns, const std::vector<std::string>& header) {
  columns[1].units = words_of("last firstlast range index number no s");
  columns[2].units = words_of("linear voltage factor phase");
  columns[3].units.emplace_back("degree");
  columns[2].titles.emplace_back("gains");
  columns[3].titles.emplace_back("phases");
  return {columns, words_of("real imag imaginary re im freq frequency delay power"),
          joined(kRadians, words_of("db decibels percent turns cycles")), header};
}

}  // namespace

void set_channels(Correction& correction, std::string_view range, std::size_t channels) {
  const std::size_t dash = range.find('-');
  correction.fields |= Correction::kChannels;
  correction.first_channel = number_in<std::uint64_t>(range.substr(0, dash));
  correction.last_channel = number_in<std::uint64_t>(dash == std::string_view::npos ? range : range.substr(dash + 1));
  insist(correction.first_channel <= correction.last_channel && correction.last_channel < channels,
         fmt::format("'{}' is not among the channels, which are 0-{}", range, channels - 1));
}

std::vector<Correction> parse_gains(const std::string& text, const std::string& path,
                                    const std::vector<std::string>& inputs, std::size_t channels) {
  std::vector<Correction> corrections;
  const std::vector<Column> columns = {{{"antenna", "ant", "name", "input", "feed"}},
                                       {{"channel", "channels", "chan"}},
                                       {{"gain", "amplitude", "amp"}},
                                       {{"phase"}, kDegrees}};
  const auto correction_in = [&](const Row& row) {
    const std::vector<std::string> words = row.with_titles(columns, 3).in_order(columns, 3);
    insist(words.size() == 3 || words.size() == 4, "write ANTENNA CHANNEL[-LAST] GAIN [PHASE]");
    Correction correction = {.tag = Correction::kTag,
                             .gain = number_in<double>(words[2]),
                             .phase_deg = words.size() == 4 ? number_in<double>(words[3]) : 0};
    set_channels(correction, words[1], channels);
    insist(correction.in_range(), "keep the gain within 0 to 1e6, and the phase within 360 degrees");
    return std::pair(correction, inputs_named(inputs, words[0]));
  };
  const auto meaning_of = [&](const Row& row) {
    const auto [each, named] = correction_in(row);
    return fmt::format("{} {}-{} {} {}", fmt::join(named, ","), each.first_channel, each.last_channel, each.gain,
                       each.phase_deg);
  };
  std::set<std::vector<std::string>> headers;
  const auto remarks = for_each_row(text, path, {columns, ShortRows::allowed, meaning_of}, [&](const Row& row) {
    headers.insert(row.with_titles(columns, 3).titles);
    auto [correction, named] = correction_in(row);
    for (const std::size_t input : named) {
      correction.input = static_cast<std::uint16_t>(input);
      corrections.push_back(correction);
    }
  });
  for (const auto& header : headers) check_remarks(remarks, path, reading_of(columns, header));
  insist(!corrections.empty(), fmt::format("{} has no gains; write a line for each: ANTENNA CHANNEL GAIN", path));
  return corrections;
}

}  // namespace tidelock::radio
