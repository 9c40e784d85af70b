// For stages whose inputs are all Cell[channels][some inputs], and together hold every input once, in order.
#pragma once

#include <tidelock/stage.hpp>

#include "radio/stages/frames.hpp"

namespace tidelock::radio {

inline Parameter channels_parameter() { return {"channels", Kind::integer, std::nullopt, 1, kMaxChannels}; }

// Refuses, as StageType::check does, frames of any other shape.
inline std::size_t count_inputs(const Setup& setup) {
  const std::size_t input_bytes = setup.get("channels") * sizeof(Cell);
  std::size_t inputs = 0;
  for (const std::size_t bytes : setup.input_bytes) {
    require(bytes % input_bytes == 0,
            "give its inputs frames of 32 bytes for each channel and antenna: a multiple of " +
                std::to_string(input_bytes));
    inputs += bytes / input_bytes;
  }
  return inputs;
}

}  // namespace tidelock::radio
