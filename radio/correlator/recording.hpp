// An array's recording: its antennas' feeds, and nothing that computes. Receivers and the attendant learn of an array
// from a correlator's graph, so the recording carries a small one as text, which never runs.
#pragma once

#include "graph/graph.hpp"
#include "radio/correlator/design.hpp"

namespace tidelock::radio {

std::string write_recording(Design design);  // Throws BadInput.

bool is_recording(const Graph& graph);
Graph instrument_of(const Graph& recording);

}  // namespace tidelock::radio
