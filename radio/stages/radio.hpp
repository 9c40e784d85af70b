// An FX correlator, as stages. docs/correlator.md has the whole picture.
//
//   sky or input -> filter_bank -> correlate -> label -> output
#pragma once

#include <tidelock/stage.hpp>

namespace tidelock::radio {

StageType sky_type();
StageType split_type();
StageType filter_bank_type();
StageType corner_turn_type();
StageType correlate_type();
StageType combine_type();
StageType label_type();
StageType gather_type();
StageType tied_beam_type();

// What a label stage puts in its Labels. Whoever reads the graph file fills in `graph_checksum`; older stages lack it.
inline std::uint32_t design_of(const Setup& label) {
  const std::int64_t settings = label.params.contains("graph_checksum") ? label.get("graph_checksum") : 0;
  return static_cast<std::uint32_t>(label.get("design") ^ settings);
}

inline std::vector<StageType> stages() {
  return {sky_type(),   filter_bank_type(), corner_turn_type(), correlate_type(), combine_type(),
          label_type(), gather_type(),      tied_beam_type(),   split_type()};
}

}  // namespace tidelock::radio
