// For stages whose inputs are all Cell[channels][some inputs], and together hold every input once, in order.
#pragma once

#include <bit>
#include <tidelock/stage.hpp>

#include "radio/stages/frames.hpp"

namespace tidelock::radio {

// A graph that older stages have read, and that is run with --other-code, lacks the newer parameters.
template <class T>
T value_or(const Setup& setup, const std::string& name, T fallback) {
  return setup.params.contains(name) ? setup.get<T>(name) : fallback;
}

inline Parameter channels_parameter() { return {"channels", Kind::integer, std::nullopt, 1, kMaxChannels}; }

// Engines that share a channel each take a slice of every round: so many of a cell's spectra, in place of a whole cell.
inline constexpr std::size_t kMaxTimeSlices = 8;
inline Parameter time_slices_parameter() { return {"time_slices", Kind::integer, 1, 1, kMaxTimeSlices}; }

inline std::size_t time_slices(const Setup& setup) {
  const std::size_t slices = value_or<std::int64_t>(setup, "time_slices", 1);
  require(std::has_single_bit(slices), "give 1, 2, 4 or 8 time slices");
  return slices;
}

inline constexpr std::size_t kMaxFrameChannels = 4096;  // An antenna's frame is a Cell's bytes for each.
inline constexpr std::size_t kMaxTransform = 1 << 18;   // Channels across the band, of which a zoom keeps some.

// A transform with more channels than a frame has makes its cells from several rounds. They leave over as many rounds,
// starting with the last of those: each link carries the next few of its channels in each, and at the end any room
// that is left holds flags.
inline Parameter cell_rounds_parameter() { return {"cell_rounds", Kind::integer, 1, 1, kMaxTransform / 4}; }

inline std::size_t cell_rounds(const Setup& setup) {
  const std::size_t rounds = value_or<std::int64_t>(setup, "cell_rounds", 1);
  require(std::has_single_bit(rounds) && value_or<std::int64_t>(setup, "integration", 0) % rounds == 0,
          "make cell_rounds a power of two that divides the integration");
  return rounds;
}

// The round in which a stage after the filter banks gets the first channels of the first cell.
inline Round first_cell_round(const Setup& setup) { return setup.get("lag") + cell_rounds(setup) - 1; }

// Calls `use` with the number as a constant.
template <class Use>
void with_time_slices(std::size_t slices, Use use) {
  switch (slices) {
    case 1: return use(std::integral_constant<std::size_t, 1>());
    case 2: return use(std::integral_constant<std::size_t, 2>());
    case 4: return use(std::integral_constant<std::size_t, 4>());
    default: return use(std::integral_constant<std::size_t, kMaxTimeSlices>());
  }
}

// Refuses, as StageType::check does, frames of any other shape.
inline std::size_t count_inputs(const Setup& setup) {
  const std::size_t input_bytes =
      divide_up(setup.get("channels"), cell_rounds(setup)) * sizeof(Cell) / time_slices(setup);
  const std::string remedy =
      "give its inputs frames with all its channels of whole antennas: a multiple of " + std::to_string(input_bytes);
  std::size_t inputs = 0;
  for (const std::size_t bytes : setup.input_bytes) {
    require(bytes % input_bytes == 0, remedy);
    inputs += bytes / input_bytes;
  }
  return inputs;
}

}  // namespace tidelock::radio
