#pragma once

#include "core/checksum.hpp"
#include "core/types.hpp"

namespace tidelock {

// One node's share of a checkpoint: the frames that its outgoing links hold at the cut, then its stage's state.
// It depends on nothing but the run, the node and the cut, so any copy from any generation is as good as another.
struct Snapshot {
  Round cut = 0;
  NodeId node = 0;
  std::uint32_t sum = 0;  // Of `bytes`.
  Buffer bytes;
};

}  // namespace tidelock
