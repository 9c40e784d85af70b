// Works out how to run a span of a run again: from which checkpoint, how far each node goes, and in how many pieces.
#pragma once

#include "cluster/status.hpp"

namespace tidelock {

struct RerunWish {
  bool audit = false;
  std::optional<Round> from;     // By default, as early as it can be,
  std::optional<Round> to;       // and all that has been saved.
  std::uint32_t at_once = 0;     // Into how many pieces an audit is divided, unless that is to follow from the room.
  bool at_checkpoint = false;    // Even new stages must start at a cut of which the source has a checkpoint.
  bool to_end_of_input = false;  // With no `to`, it goes as far as the feeds allow, whatever the source has saved.

  Rounds asked() const { return {from.value_or(0), to.value_or(kForever)}; }
};

// The run that is to be repeated.
struct Original {
  Status status;
  Graph graph;
  Status feeds;  // Of the run that has its feeds: itself, unless it is a replay.
};

// The status of a guest, as though the feeds that it follows were its own.
Status with_shared_feeds(Status guest, const Status& host);

// They do unless `graph` differs from the original in more than its plugins' code, and bounds that leave its cuts as
// they are. Otherwise its stages start new.
bool checkpoints_fit(const Graph& original, const Graph& graph);

// The name of one that is down, and may have a checkpoint that no other has. Empty if there is none.
std::string missed_machine(const Status& status);
// Where a wish with no first round would begin, if that is later than the logs allow, for want of a checkpoint.
std::optional<Round> late_start(const Original& original, const Graph& graph, const RerunWish& wish);

// The options of the runs to submit, in the order of their rounds. A replay is always one. Throws BadInput.
std::vector<RunOptions> plan_reruns(const Original& original, const Graph& graph, const RerunWish& wish);

}  // namespace tidelock
