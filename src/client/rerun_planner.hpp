// Works out how to run a span of a run again: from which checkpoint, how far each node goes, and in how many pieces.
#pragma once

#include "cluster/status.hpp"

namespace tidelock {

struct RerunWish {
  bool audit = false;
  std::optional<Round> from;  // By default, as early as it can be,
  std::optional<Round> to;    // and all that has been saved.
  std::uint32_t at_once = 0;  // Into how many pieces an audit is divided, unless that is to follow from the room.
};

// The run that is to be repeated.
struct Original {
  Status status;
  Graph graph;
  Status feeds;  // Of the run that has its feeds: itself, unless it is a replay.
};

// The options of the runs to submit, in the order of their rounds. A replay is always one. If `graph` differs from the
// original in more than its plugins' code, no checkpoint fits it, and its stages start new. Throws BadInput.
std::vector<RunOptions> plan_reruns(const Original& original, const Graph& graph, const RerunWish& wish);

}  // namespace tidelock
