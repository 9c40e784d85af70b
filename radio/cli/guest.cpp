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
  return radio::Correlator::in(graph).output_rounds(sampled);
}

const Instrument kCorrelator(check_host, output_rounds);

}  // namespace
}  // namespace tidelock::cli
