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
  std::set<std::string> marks;  // Those that not every feed's source has, such as its address and its thread.
  std::set<std::string> own;    // Those that no other has.
  bool is_marked = true;        // No other has the same marks. Otherwise the command finds its stream itself.

  // The other command may have gained, lost or changed options besides.
  bool is_named_by(const SourcedFeed& other) const {
    const auto is_shared = [&](const std::string& word) { return other.own.contains(word); };
    return (marks.empty() ? other.marks.empty() : std::ranges::includes(other.words, marks)) ||
           std::ranges::any_of(own, is_shared);
  }
  bool has_stream_of(const SourcedFeed& other) const {
    return is_marked && other.is_marked && (is_named_by(other) || other.is_named_by(*this));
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
  std::map<std::set<std::string>, std::size_t> feeds_marked;
  for (SourcedFeed& feed : feeds) {
    for (const std::string& word : feed.words) {
      if (feeds_with.at(word) == feeds.size()) continue;
      feed.marks.insert(word);
      // A board's shape is that of its place, whatever its stream.
      if (feeds_with.at(word) == 1 && !word.starts_with("TIDELOCK_SHAPE=")) feed.own.insert(word);
    }
    ++feeds_marked[feed.marks];
  }
  for (SourcedFeed& feed : feeds) feed.is_marked = feeds_marked.at(feed.marks) == 1;
  return feeds;
}

// A source that counts the layout's lines keeps each stream in its place, whichever antenna comes to be there. A stream
// that has moved to another place was given by name. And one may get a new name, if the old name goes out of use.
void check_streams(const Graph& next, const Graph& old) {
  const std::vector<SourcedFeed> before = sourced_feeds(old);
  const std::vector<SourcedFeed> after = sourced_feeds(next);
  const std::vector<std::string> old_inputs = Correlator::in(old).input_names();
  const std::vector<std::string> next_inputs = Correlator::in(next).input_names();
  for (std::size_t place = 0; place < std::min(before.size(), after.size()); ++place) {
    if (!after[place].has_stream_of(before[place])) continue;
    for (std::size_t i = 0; i < std::min(after[place].inputs.size(), before[place].inputs.size()); ++i) {
      const std::string& input = after[place].inputs[i];
      const std::string& had_it = before[place].inputs[i];
      insist(input == had_it || std::ranges::count(old_inputs, input) + std::ranges::count(next_inputs, had_it) == 0,
             fmt::format("the next recording gives {0} the stream that {1} has, and its line of the layout; give "
                         "--source each {{address}} from a column. If {0} is meant to have that stream, keep the "
                         "antennas' order and change their addresses, or submit the recording yourself",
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
