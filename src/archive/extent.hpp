// Which rounds each node runs in a re-run.
#pragma once

#include <vector>

#include "archive/archive.hpp"
#include "graph/cut.hpp"

namespace tidelock::archive {

// By node: how far it can get, up to `end`, on feeds that stop at `feed_ends`. An output is ahead of its feeds by the
// delays between them, so the feeds of a finished observation may well be shorter than its outputs.
std::vector<Round> furthest_rounds(const Graph& graph, const std::vector<Round>& feed_ends, Round end);

// By node: how far it runs from that checkpoint for the outputs to get to `end`. It goes beyond what those need only as
// far as the archive has records of it. There would be nothing to compare with, and its stage may have failed there.
std::vector<Round> recorded_ends(const Archive& archive, const Graph& graph, const Checkpoint& start, Round end);

// The last checkpoint from which every output has `round`, or else the first. Throws BadInput if that is after it.
const Checkpoint& checkpoint_before(const Manifest& manifest, const Graph& graph, Round round);

// The first round that every output runs, from that checkpoint on. They are ahead of its cuts by the links' delays.
Round first_round(const Graph& graph, const Checkpoint& checkpoint);
// The same, of those that the archive has hashes of. An output may have been trimmed past the checkpoint.
Round first_round(const Manifest& manifest, const Graph& graph, const Checkpoint& checkpoint);

}  // namespace tidelock::archive
