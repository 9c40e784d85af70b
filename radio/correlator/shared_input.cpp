#include "radio/correlator/shared_input.hpp"

#include <fmt/chrono.h>

#include <set>

#include "graph/section.hpp"
#include "radio/correlator/correlator.hpp"
#include "radio/correlator/recording.hpp"

namespace tidelock::radio {
namespace {

std::string band_options(const Correlator& correlator) {
  const Observation& observation = correlator.observation;
  std::string band =
      fmt::format("--frequency {} --bandwidth {}{} --start {:%FT%T}", observation.frequency_hz,
                  observation.bandwidth_hz, correlator.real ? " --real" : "", fmt::gmtime(observation.start));
  if (correlator.bands() > 1) band += fmt::format(", further bands at {}", fmt::join(correlator.higher_bands_hz, ","));
  if (correlator.is_channelised) band += fmt::format(" --channelised --channels {}", correlator.transform.channels);
  if (correlator.boards.empty()) return band;
  const Shape& shape = correlator.boards[0].shape;
  return band +
         fmt::format(" --board-inputs {} --board-bands {} --packet-samples {}", shape.inputs, shape.bands, shape.block);
}

// By feed: the names of its inputs, in the order of its frames.
std::map<std::string, std::vector<std::string>> inputs_by_feed(const Correlator& correlator) {
  std::map<std::string, std::vector<std::string>> inputs;
  for (const auto& [feed, shape] : correlator.boards) {
    for (std::size_t i = 0; i < shape.inputs; ++i)
      inputs[feed].push_back(correlator.inputs.at(shape.first_input + i).name);
  }
  if (!correlator.boards.empty()) return inputs;
  for (const Input& input : correlator.inputs) inputs[input.name] = {input.name};
  return inputs;
}

// A board is named by its place in the layout, so its name says nothing of its antennas.
void check_boards(const Correlator& guest, const Correlator& host) {
  const auto recorded = inputs_by_feed(host);
  for (const auto& [feed, ours] : inputs_by_feed(guest)) {
    const auto theirs = recorded.find(feed);
    if (theirs == recorded.end() || theirs->second == ours) continue;
    throw BadInput(
        fmt::format("feed {} has the samples of {}, and the graph takes them for {}; list the run's antennas in its "
                    "order, from the first board up to the last that is wanted",
                    feed, fmt::join(theirs->second, ", "), fmt::join(ours, ", ")));
  }
}

// A feed's source, by the words of its command.
struct SourcedFeed {
  std::vector<std::string> inputs;
  std::set<std::string> words;
  std::set<std::string> marks;  // Those that set it apart from other feeds' sources, such as its address.

  bool has_stream_of(const SourcedFeed& other) const {
    return std::ranges::includes(words, other.marks) && std::ranges::includes(other.words, marks);
  }
};

std::vector<SourcedFeed> sourced_feeds(const Graph& recording) {
  const auto inputs = inputs_by_feed(Correlator::in(recording));
  std::vector<SourcedFeed> feeds;
  std::map<std::string, std::size_t> feeds_with;
  // A graph that was fetched from a cluster has its sources only in its text.
  for (const Section& node : Section::parse(recording.text, recording.name).tables("node")) {
    const char* key = node.has("receiver") ? "receiver" : "source";
    if (!inputs.contains(node.text("name")) || !node.has(key)) continue;
    std::istringstream command(node.text(key));
    feeds.push_back({inputs.at(node.text("name")), {std::istream_iterator<std::string>(command), {}}});
    for (const std::string& word : feeds.back().words) ++feeds_with[word];
  }
  for (SourcedFeed& feed : feeds) {
    feed.marks = feed.words;
    std::erase_if(feed.marks, [&](const std::string& word) { return feeds_with.at(word) == feeds.size(); });
  }
  return feeds;
}

// Both recordings listen at once. A stream may get a new name, if the old name goes out of use.
void check_streams(const Graph& next, const Graph& old) {
  const std::vector<SourcedFeed> before = sourced_feeds(old);
  const std::vector<std::string> old_inputs = Correlator::in(old).input_names();
  const std::vector<std::string> next_inputs = Correlator::in(next).input_names();
  const std::vector<SourcedFeed> after = sourced_feeds(next);
  for (const SourcedFeed& feed : after) {
    const auto has_its_stream = [&](const SourcedFeed& other) { return feed.has_stream_of(other); };
    const auto owner = std::ranges::find_if(before, has_its_stream);
    // If several have one command, that tells them apart by itself, as with {node}.
    if (std::ranges::count_if(before, has_its_stream) != 1 || (after.size() > 1 && feed.marks.empty())) continue;
    for (std::size_t i = 0; i < std::min(feed.inputs.size(), owner->inputs.size()); ++i) {
      const std::string& input = feed.inputs[i];
      const std::string& had_it = owner->inputs[i];
      insist(input == had_it || std::ranges::count(old_inputs, input) + std::ranges::count(next_inputs, had_it) == 0,
             fmt::format("the next recording gives {} the stream that {} has, since --source counts the layout's "
                         "lines; put each antenna's address in a column of the layout, and write {{address}}",
                         input, had_it));
    }
  }
}

}  // namespace

void check_shared_input(const Graph& graph, const Graph& host) {
  if (!Correlator::is_in(graph) || !Correlator::is_in(host)) return;
  if (is_recording(graph) && is_recording(host)) return check_streams(graph, host);
  const auto ours = Correlator::in(graph);
  const std::vector<std::string> antennas = ours.feed_names();
  if (std::ranges::find_first_of(graph.feeds, antennas, {}, &LogSpec::name) == graph.feeds.end()) return;  // Simulated.
  const auto theirs = Correlator::in(host);
  insist(band_options(ours) == band_options(theirs),
         fmt::format("those feeds were recorded with {}, and the graph was written for {}", band_options(theirs),
                     band_options(ours)));
  check_boards(ours, theirs);
}

}  // namespace tidelock::radio
