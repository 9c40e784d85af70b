// Reads a feed or an output out of an archive. An output of which that has only hashes is computed again, and no frame
// is given out before it has been compared with them.
#pragma once

#include "archive/audit.hpp"

namespace tidelock::archive {

// Throws BadInput if the archive lacks the log or is damaged, and Failure if its graph gives other bytes.
class ArchivedLog {
 public:
  // The archive and the graph must outlive it.
  ArchivedLog(const Archive& archive, const Graph& graph, const std::string& name, bool is_feed, RerunFrom rerun_from);

  Rounds rounds() const { return reader_.series().rounds(); }
  // Those of them that are asked for. Throws BadInput if it lacks any.
  Rounds choose(std::optional<Round> from, std::optional<Round> to) const;
  // Valid until the next call. It is quick only in rising order.
  ByteView at(Round round);

 private:
  void compute(Rounds block);

  const Archive& archive_;
  const Graph& graph_;
  LogId log_;
  RerunFrom rerun_from_;
  SeriesReader reader_;
  std::optional<Rerun> rerun_;
  Rounds stepped_;  // By its last step, and not yet taken.
  Rounds held_;
  std::vector<std::byte> block_;
};

}  // namespace tidelock::archive
