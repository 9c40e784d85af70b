#include "radio/correlator/gains.hpp"

#include "radio/correlator/layout.hpp"
#include "radio/correlator/table_file.hpp"

namespace tidelock::radio {

void set_channels(Correction& correction, std::string_view range, std::size_t channels) {
  const std::size_t dash = range.find('-');
  correction.fields |= Correction::kChannels;
  correction.first_channel = number_in<std::uint64_t>(range.substr(0, dash));
  correction.last_channel = number_in<std::uint64_t>(dash == std::string_view::npos ? range : range.substr(dash + 1));
  insist(correction.first_channel <= correction.last_channel && correction.last_channel < channels,
         fmt::format("'{}' is not among the channels, which are 0-{}", range, channels - 1));
}

std::vector<Correction> parse_gains(const std::string& text, const std::string& path,
                                    const std::vector<std::string>& inputs, std::size_t channels, Notes notes) {
  std::vector<Correction> corrections;
  const std::vector<Column> columns = {{{"antenna", "ant", "name", "input", "feed"}},
                                       {{"channel", "channels", "chan"}},
                                       {{"gain", "amplitude", "amp"}, {"linear", "voltage"}},
                                       {{"phase"}, kDegrees}};
  Table table(text, path, {columns, "antenna channels gain_linear phase_deg"}, notes);
  bool is_stated = true;
  table.for_each_row([&](const Row& row) {
    std::vector<std::string> words = row.in_order(columns, 3);
    if (without_empty(words).size() == columns.size()) words = without_empty(words);
    insist(without_empty(words) == words, "it has an empty cell; fill that in, or use one separator between values");
    insist(words.size() == 3 || words.size() == 4, "write ANTENNA CHANNEL[-LAST] GAIN [PHASE]");
    is_stated =
        is_stated && !row.unit_of(columns[2]).empty() && (words.size() == 3 || !row.unit_of(columns[3]).empty());
    Correction correction = {.tag = Correction::kTag,
                             .gain = number_in<double>(words[2]),
                             .phase_deg = words.size() == 4 ? number_in<double>(words[3]) : 0};
    if (words[1].ends_with(".0")) words[1].resize(words[1].size() - 2);  // As pandas writes a whole number.
    set_channels(correction, words[1], channels);
    insist(correction.in_range(), "keep the gain within 0 to 1e6, and the phase within 360 degrees");
    for (const std::size_t input : inputs_named(inputs, words[0])) {
      correction.input = static_cast<std::uint16_t>(input);
      corrections.push_back(correction);
    }
  });
  if (!is_stated) table.allow_defaults();
  insist(!corrections.empty(), fmt::format("{} has no gains; write a line for each: ANTENNA CHANNEL GAIN", path));
  return corrections;
}

}  // namespace tidelock::radio
