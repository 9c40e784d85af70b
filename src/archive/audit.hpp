// Compares a re-run with its archive.
//
// "Identical" rests on the SHA-256 of the outputs that the observation saved. The checksums for each round and node
// only serve to say where a difference began.
#pragma once

#include "archive/rerun.hpp"
#include "archive/saved_observation.hpp"

namespace tidelock::archive {

struct Difference {
  NodeId node = 0;
  Rounds rounds;           // One, unless only a block's hash showed it.
  std::string output;      // Where it showed, if that is all that is known: the cause may then lie upstream.
  bool after_gap = false;  // The archive lacks some fingerprints before it, so the cause may lie upstream too.
  bool in_state = false;   // It wrote the same bytes, but did not reach the next checkpoint's state.
};

using Verdict = std::optional<Difference>;  // Nothing if identical.

std::string describe(const Graph& graph, const Difference& difference);

// Runs it to its end, or to the first difference. With `states`, it must also pass through every checkpoint on its way,
// which other code need not.
Verdict audit(const Archive& archive, const Graph& graph, Rerun& rerun, bool states);

// Compares what a cluster has saved from `start` up to `end`. Throws Failure if some of that is not there.
Verdict audit(const Archive& archive, const Checkpoint& start, Round end, SavedObservation& replay);

// Audits a new archive, and if it is identical adds every node's checksums and some evenly spaced checkpoints to it.
// It remains to commit them.
Verdict trace(Archive& archive, const Graph& graph, Rerun& rerun, unsigned checkpoints);

}  // namespace tidelock::archive
