// Results leave a graph later than their input was sampled, and perhaps in lumps, such as a correlator's integrations.
#pragma once

#include <bit>
#include <functional>

#include "core/round_set.hpp"

namespace tidelock {

// The rounds of a graph's outputs that have the results of some input.
using ResultsOf = std::function<Rounds(Rounds sampled)>;

// The end of the input whose results all lie before that round of the outputs.
inline Round input_before(const ResultsOf& results_of, Round output) {
  Round input = 0;
  for (Round step = std::bit_floor(output); step > 0; step /= 2) {
    if (results_of({0, input + step}).end <= output) input += step;
  }
  return input;
}

}  // namespace tidelock
