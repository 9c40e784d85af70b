// Tied-array beams: as the user asks for them, and as they are found again in a graph.
#pragma once

#include "radio/correlator/correlator.hpp"

namespace tidelock::radio {

Beam parse_beam(const std::string& text);  // NAME:RA,DEC. Throws BadInput.

// A frame is a Label, and then float[width][16 / average] for each band, slice by slice.
struct BeamOutput : Beam {
  std::uint32_t design = 0;  // As its labels have it.
  std::size_t frame_bytes = 0;
  Round lag = 0;            // The round that has the first channels of the first cell.
  std::size_t average = 0;  // Spectra in each value.
  std::size_t time_slices = 1;
  std::vector<std::size_t> widths;  // By band: its channels in each round.

  Rounds output_rounds(Rounds sampled, Round cell_rounds) const;  // Those of the cells that the span touches.
};

std::vector<BeamOutput> beams_in(const Graph& graph);  // Throws BadInput.

// The rounds that a correlator must save for a span of the antennas' rounds: the integrations that begin in it, and all
// of it in each beam.
Rounds rounds_of_products(const Graph& graph, Rounds sampled);
// Where it begins to save instead if its stages run from round 0: since `begins` is that, or is too late for a beam.
std::optional<Round> first_round_of_products(const Graph& graph, Rounds sampled, Round begins);
// The antennas' first round for which a beam is right, if its stages were new at round `begins`.
Round first_settled_round(const Correlator& correlator, Round begins);

// Phases alone move a beam only so far from the centre of a scan, and beyond that it is flagged. The first throws
// BadInput for a beam that is so in every planned scan. The second says which are in one scan, or else nothing.
void check_beams(const Correlator& correlator);
std::string beams_flagged_in(const Scan& scan, const Correlator& correlator);

}  // namespace tidelock::radio
