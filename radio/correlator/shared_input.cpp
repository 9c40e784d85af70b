#include "radio/correlator/shared_input.hpp"

#include <fmt/chrono.h>

#include <set>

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

// The words that set a feed's source apart from the others', such as its address; and a place in that feed's frames.
using StreamLane = std::pair<std::set<std::string>, std::size_t>;

// The inputs that each lane supplies. There are several if their sources are all alike.
std::map<StreamLane, std::set<std::string>> inputs_by_lane(const Graph& recording) {
  const auto inputs = inputs_by_feed(Correlator::in(recording));
  std::map<std::string, std::set<std::string>> words_by_feed;
  std::map<std::string, std::size_t> feeds_with;
  for (const auto& [log, source] : recording.sources) {
    const std::string& feed = recording.log(log).name;
    if (!inputs.contains(feed)) continue;
    std::istringstream command(source.command);
    for (std::string word; command >> word;) feeds_with[word] += words_by_feed[feed].insert(word).second ? 1 : 0;
  }
  std::map<StreamLane, std::set<std::string>> lanes;
  for (auto& [feed, words] : words_by_feed) {
    std::erase_if(words, [&](const std::string& word) { return feeds_with.at(word) == words_by_feed.size(); });
    for (std::size_t i = 0; i < inputs.at(feed).size(); ++i) lanes[{words, i}].insert(inputs.at(feed)[i]);
  }
  return lanes;
}

// Both recordings listen at once. A stream may get a new name, if the old name goes out of use.
void check_streams(const Graph& next, const Graph& old) {
  const auto before = inputs_by_lane(old);
  const std::vector<std::string> old_inputs = Correlator::in(old).input_names();
  const std::vector<std::string> next_inputs = Correlator::in(next).input_names();
  for (const auto& [lane, inputs] : inputs_by_lane(next)) {
    const auto owners = before.find(lane);
    if (owners == before.end() || std::ranges::find_first_of(inputs, owners->second) != inputs.end()) continue;
    const std::string& input = *inputs.begin();
    const std::string& owner = *owners->second.begin();
    insist(std::ranges::count(old_inputs, input) + std::ranges::count(next_inputs, owner) == 0,
           fmt::format("the next recording gives {} the stream that {} has, since --source counts the layout's lines; "
                       "put each antenna's address in a column of the layout, and write {{address}}",
                       input, owner));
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
