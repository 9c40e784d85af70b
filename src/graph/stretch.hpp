// A run is divided into stretches, which can be run again one by one. Stretch k ends at cut k × stride, where every
// node takes a snapshot without being asked. The stride is fixed for the run, so nobody has to agree on those cuts, and
// a machine can say which of thousands it has in a few bytes.
#pragma once

#include "graph/graph.hpp"

namespace tidelock {

using StretchId = Round;  // From 1. A RoundSet can hold them.

inline constexpr Round kLongestStride = Round{1} << 22;

// As one node sees them.
struct Stretches {
  Round stride = 0;
  Round offset = 0;  // The node's; see graph/cut.hpp.

  Round end_of(StretchId id) const { return id == 0 ? 0 : id * stride + offset; }
  StretchId containing(Round round) const { return (round - std::min(round, offset)) / stride + 1; }
};

// About a second's worth at `rate`, which is 0 without a schedule. It is longer if the checkpoints would otherwise come
// too thick and fast, or take much room beside the logs, and shorter if few would be among the rounds that are
// retained.
Round choose_stride(const Graph& graph, double rate, Round retain);

}  // namespace tidelock
