// What `submit` and `replay` must know of a correlator that reads another run's feeds, or begins or ends at a time.
#include <fmt/chrono.h>
#include <fmt/format.h>

#include "cli/common/guest_flags.hpp"
#include "cli/common/leap_seconds.hpp"
#include "radio/correlator/astrometry.hpp"
#include "radio/correlator/beams.hpp"

namespace tidelock::cli {
namespace {

void check_host(const Graph& graph, const Graph& host) {
  if (!radio::Correlator::is_in(graph) || !radio::Correlator::is_in(host)) return;
  const std::vector<std::string> antennas = radio::Correlator::in(graph).feed_names();
  if (std::ranges::find_first_of(graph.feeds, antennas, {}, &LogSpec::name) == graph.feeds.end()) return;  // Simulated.
  const auto band_of = [](const Graph& each) {
    const auto correlator = radio::Correlator::in(each);
    const radio::Observation& observation = correlator.observation;
    std::string band =
        fmt::format("--frequency {} --bandwidth {}{} --start {:%FT%T}", observation.frequency_hz,
                    observation.bandwidth_hz, correlator.real ? " --real" : "", fmt::gmtime(observation.start));
    if (correlator.bands() > 1)
      band += fmt::format(", further bands at {}", fmt::join(correlator.higher_bands_hz, ","));
    if (correlator.is_channelised) band += fmt::format(" --channelised --channels {}", correlator.transform.channels);
    if (correlator.boards.empty()) return band;
    const radio::Shape& shape = correlator.boards[0].shape;
    return band + fmt::format(" --board-inputs {} --board-bands {} --packet-samples {}", shape.inputs, shape.bands,
                              shape.block);
  };
  if (const std::string ours = band_of(graph), theirs = band_of(host); ours != theirs)
    throw BadInput(fmt::format("those feeds were recorded with {}, and the graph was written for {}", theirs, ours));
}

// It has the integrations that begin within the span. So one run takes over exactly where another ends.
Rounds output_rounds(const Graph& graph, Rounds sampled) {
  if (graph.outputs.empty() || !radio::Correlator::is_in(graph)) return sampled;
  return radio::rounds_of_products(graph, sampled);
}

std::optional<Round> first_result(const Graph& graph, Rounds sampled, Round begins) {
  if (graph.outputs.empty() || !radio::Correlator::is_in(graph)) return std::nullopt;
  return radio::first_round_of_products(graph, sampled, begins);
}

const Instrument kCorrelator(check_host, output_rounds, first_result);
const LeapSeconds kLeapSeconds(radio::elapsed_seconds);

}  // namespace
}  // namespace tidelock::cli
