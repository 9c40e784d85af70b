// What `submit` and `replay` must know of a correlator that reads another run's feeds, or begins or ends at a time.
#include "cli/common/guest_flags.hpp"
#include "cli/common/leap_seconds.hpp"
#include "radio/correlator/astrometry.hpp"
#include "radio/correlator/beams.hpp"
#include "radio/correlator/shared_input.hpp"

namespace tidelock::cli {
namespace {

// It has the integrations that begin within the span. So one run takes over exactly where another ends.
Rounds output_rounds(const Graph& graph, Rounds sampled) {
  if (graph.outputs.empty() || !radio::Correlator::is_in(graph)) return sampled;
  return radio::rounds_of_products(graph, sampled);
}

std::optional<Round> first_result(const Graph& graph, Rounds sampled, Round begins) {
  if (graph.outputs.empty() || !radio::Correlator::is_in(graph)) return std::nullopt;
  return radio::first_round_of_products(graph, sampled, begins);
}

const Instrument kCorrelator(radio::check_shared_input, output_rounds, first_result);
const LeapSeconds kLeapSeconds(radio::elapsed_seconds);

}  // namespace
}  // namespace tidelock::cli
