// What `tidelock submit` must know of a correlator that follows another run's feeds, or begins or ends at a time.
#include <fmt/format.h>

#include "cli/common/guest_flags.hpp"
#include "radio/correlator/correlator.hpp"

namespace tidelock::cli {
namespace {

void check_host(const Graph& graph, const Graph& host) {
  if (!radio::Correlator::is_in(graph) || !radio::Correlator::is_in(host)) return;
  const auto band_of = [](const Graph& each) {
    const auto correlator = radio::Correlator::in(each);
    return fmt::format("--frequency {} --bandwidth {}{}", correlator.observation.frequency_hz,
                       correlator.observation.bandwidth_hz, correlator.real ? " --real" : "");
  };
  if (const std::string ours = band_of(graph), theirs = band_of(host); ours != theirs)
    throw BadInput(fmt::format("those feeds were recorded with {}, and the graph was written for {}", theirs, ours));
}

// It has the integrations that begin within the span. So one run takes over exactly where another ends.
Rounds output_rounds(const Graph& graph, Rounds sampled) {
  if (graph.outputs.empty() || !radio::Correlator::is_in(graph)) return sampled;
  const auto correlator = radio::Correlator::in(graph);
  const auto next_integration = [&](Round round) { return radio::divide_up(round, correlator.integration_rounds); };
  const NodeId label = std::ranges::find(graph.outputs, correlator.output, &LogSpec::name)->node;
  const Round settling = setup_of(graph, label).get("settling");
  const Round begins = next_integration(sampled.first) * correlator.integration_rounds;
  return {begins > settling ? begins - settling + correlator.lag : 0,
          sampled.end == kForever ? kForever : correlator.first_slice(next_integration(sampled.end))};
}

const Instrument kCorrelator(check_host, output_rounds);

}  // namespace
}  // namespace tidelock::cli
