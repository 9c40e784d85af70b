// Which changes the cluster's records have been through, so that a machine can tell whether etcd still has what its
// own disk has seen.
//
// Changes are numbered. That alone would not do: an etcd that was put back to a snapshot counts up again, through other
// changes. So, as in Raft, whoever takes over begins a term, and a position names the term too.
#pragma once

#include <map>
#include <vector>

#include "core/position.hpp"

namespace tidelock {

// A version vector: the last change of each term that something has taken in. A term has no forks, so that is exact.
struct Versions {
  std::map<std::uint64_t, Sequence> last;  // By term.
  TL_FIELDS(last)
  bool operator==(const Versions&) const = default;

  bool includes(Position position) const;
  bool includes_all(const Versions& other) const;
  void add(const Versions& other);
  void go_on_to(Position position);  // And forgets the oldest terms, if there are very many.
};

struct History {
  Sequence sequence = 0;
  std::vector<Position> terms;  // Where each of the latest began.
  Sequence recovered_at = 0;    // Far beyond every sequence and epoch from before the last `recover`.
  TL_FIELDS(sequence, terms, recovered_at)
  bool operator==(const History&) const = default;

  Position now() const { return {sequence, terms.empty() ? 0 : terms.back().term}; }
  Position next() const { return {sequence + 1, now().term}; }
  // From the next change on.
  void begin_term(std::uint64_t term);
  // Whether the records hold all that had been decided at that position.
  bool includes(Position position) const;
  // They do not, and no recovery has allowed for that.
  bool has_lost(Position position) const { return !includes(position) && position.sequence >= recovered_at; }
  bool has_lost_term(std::uint64_t term) const;  // 0 stands for none.
  // Afterwards it includes nothing from before.
  void disown(std::uint64_t term) { terms = {{0, term}}; }
};

}  // namespace tidelock
