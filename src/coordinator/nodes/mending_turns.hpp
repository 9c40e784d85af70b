// A run has one set of nodes, which is at one round at a time. So while old output is computed again, that and the new
// output take turns. A replay that is broken off goes on from the last record that it has passed.
#pragma once

#include <map>
#include <optional>

#include "core/round_set.hpp"

namespace tidelock {

class MendingTurns {
 public:
  using Outputs = std::map<LogId, Rounds>;  // The new rounds that each could have by now, and lacks.

  bool mends() const { return mends_; }
  // So many old rounds are `missing`. Says whether a turn has ended.
  bool update(Time now, Round missing, const Outputs& outputs);

 private:
  static constexpr Duration kShortestTurn = 2s;

  bool is_over(Duration lasted, const Outputs& outputs) const;

  bool mends_ = true;
  Duration mending_turn_ = kShortestTurn;
  // These three are as of the beginning of the turn.
  std::optional<Time> began_;
  Round missing_ = 0;
  Outputs outputs_;
};

}  // namespace tidelock
