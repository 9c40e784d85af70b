#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "core/fields.hpp"
#include "core/types.hpp"

namespace tidelock {

// The rounds from `first` up to but excluding `end`.
struct Rounds {
  Round first = 0;
  Round end = 0;
  TL_FIELDS(first, end)
  bool operator==(const Rounds&) const = default;

  bool empty() const { return end <= first; }
  bool contains(Round round) const { return first <= round && round < end; }
  Round count() const { return empty() ? 0 : end - first; }
  Rounds within(Rounds other) const { return {std::max(first, other.first), std::min(end, other.end)}; }
};

// A set of rounds that has few gaps.
class RoundSet {
 public:
  void add(Rounds rounds);
  void add(const RoundSet& other);
  void remove(Rounds rounds);
  void remove(const RoundSet& other);

  // The first round from `round` on that is not in the set.
  Round reach(Round round) const;
  // The first round from `round` on that is in the set, or kForever.
  Round next(Round round) const;
  bool covers(Rounds rounds) const { return reach(rounds.first) >= rounds.end || rounds.empty(); }
  bool overlaps(Rounds rounds) const { return next(rounds.first) < rounds.end; }
  RoundSet missing(Rounds wanted) const;
  bool covers(const RoundSet& other) const;
  RoundSet missing(const RoundSet& wanted) const;
  RoundSet within(Rounds rounds) const;
  RoundSet within(const RoundSet& other) const;

  bool empty() const { return runs_.empty(); }
  Round count() const {
    Round total = 0;
    for (const Rounds run : runs_) total += run.count();
    return total;
  }
  Round end() const { return empty() ? 0 : runs_.back().end; }  // Of the last run.
  const std::vector<Rounds>& runs() const { return runs_; }
  std::string to_string() const;  // "3 to 9, 12", with both ends included.

  TL_FIELDS(runs_)
  void check() const;
  bool operator==(const RoundSet&) const = default;

 private:
  std::vector<Rounds> runs_;  // In order, with gaps between them.
};

}  // namespace tidelock
