// Compares a re-run with its archive.
//
// "Identical" rests on the SHA-256 of the outputs that the observation saved. The checksums for each round and node
// only serve to say where a difference began.
#pragma once

#include "archive/rerun.hpp"
#include "archive/saved_observation.hpp"
#include "cluster/verdict.hpp"

namespace tidelock::archive {

// An early archive has no digest for each round. Where a span covers part of a block, this makes the rest of it.
using RerunFrom = std::function<Rerun(const Checkpoint& start, Round end)>;

// Runs it to its end, or to the first difference. With `states`, it must also pass through every checkpoint on its way,
// which other code need not. The verdict is on `span`.
Verdict audit(const Archive& archive, const Graph& graph, Rerun& rerun, Rounds span, bool states,
              const RerunFrom& rerun_from = {});

// Compares what a cluster has saved from `start` to the end of `span`. Throws Failure if some of that is not there.
Verdict audit(const Archive& archive, const Checkpoint& start, Rounds span, SavedObservation& replay,
              const RerunFrom& rerun_from);

// Audits a new archive, and if it is identical adds every node's checksums and some evenly spaced checkpoints to it.
// It remains to commit them.
Verdict trace(Archive& archive, const Graph& graph, Rerun& rerun, unsigned checkpoints);

}  // namespace tidelock::archive
