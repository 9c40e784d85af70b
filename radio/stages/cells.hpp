// For stages whose inputs are all Cell[channels][some inputs], and together hold every input once, in order.
#pragma once

#include <bit>
#include <tidelock/stage.hpp>

#include "radio/stages/frames.hpp"

namespace tidelock::radio {

inline Parameter channels_parameter() { return {"channels", Kind::integer, std::nullopt, 1, kMaxChannels}; }

// Engines that share a channel each take a slice of every round: so many of a cell's spectra, in place of a whole cell.
inline constexpr std::size_t kMaxTimeSlices = 8;
inline Parameter time_slices_parameter() { return {"time_slices", Kind::integer, 1, 1, kMaxTimeSlices}; }

inline std::size_t time_slices(const Setup& setup) {
  const std::size_t slices = setup.params.contains("time_slices") ? setup.get("time_slices") : 1;
  require(std::has_single_bit(slices), "give 1, 2, 4 or 8 time slices");
  return slices;
}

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
  const std::size_t input_bytes = setup.get("channels") * sizeof(Cell) / time_slices(setup);
  std::size_t inputs = 0;
  for (const std::size_t bytes : setup.input_bytes) {
    require(bytes % input_bytes == 0, "give its inputs frames with all its channels of whole antennas: a multiple of " +
                                          std::to_string(input_bytes));
    inputs += bytes / input_bytes;
  }
  return inputs;
}

}  // namespace tidelock::radio
