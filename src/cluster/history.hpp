// Which changes the cluster's records have been through, so that a machine can tell whether etcd still has what its
// own disk has seen.
//
// Changes are numbered. That alone would not do: an etcd that was put back to a snapshot counts up again, through other
// changes. So, as in Raft, whoever takes over begins a term, and a position names the term too.
#pragma once

#include <vector>
#include "core/fields.hpp"
#include "core/types.hpp"

namespace tidelock {

using Sequence = std::uint64_t;  // Of a change.

struct Position {
  Sequence sequence = 0;
  std::uint64_t term = 0;  // Random.
  TL_FIELDS(sequence, term)
  auto operator<=>(const Position&) const = default;
};

struct History {
  Sequence sequence = 0;
  std::vector<Position> terms;  // Where each of the latest began.
  Sequence recovered_at = 0;    // Far beyond every sequence and epoch from before the last `recover`.
  TL_FIELDS(sequence, terms, recovered_at)
  bool operator==(const History&) const = default;

  Position now() const { return {sequence, terms.empty() ? 0 : terms.back().term}; }
  // From the next change on.
  void begin_term(std::uint64_t term);
  // Whether the records hold all that had been decided at that position.
  bool includes(Position position) const;
  // They do not, and no recovery has allowed for that.
  bool has_lost(Position position) const { return !includes(position) && position.sequence >= recovered_at; }
  // Afterwards it includes nothing from before.
  void disown(std::uint64_t term) { terms = {{0, term}}; }
};

}  // namespace tidelock
