#include "coordinator/nodes/mending_turns.hpp"

namespace tidelock {
namespace {
constexpr int kMostForNewOutput = 8;  // In mending turns. A run that goes flat out never catches up.
constexpr Duration kLongestTurn = 24h;
}  // namespace

bool MendingTurns::update(Time now, Round missing, const Outputs& outputs) {
  if (!began_) std::tie(began_, missing_) = std::pair(now, missing);
  if (!is_over(now - *began_, outputs)) return false;
  // It may take longer than a turn to start the nodes, or to get to the next record.
  if (mends_)
    mending_turn_ =
        std::clamp(missing == missing_ ? 2 * mending_turn_ : mending_turn_ / 2, kShortestTurn, kLongestTurn);
  mends_ = !mends_;
  std::tie(began_, missing_, outputs_) = std::tie(now, missing, outputs);
  return true;
}

bool MendingTurns::is_over(Duration lasted, const Outputs& outputs) const {
  const auto waits = [](const auto& output) { return !output.second.empty(); };
  if (mends_) return lasted >= mending_turn_ && std::ranges::any_of(outputs, waits);
  const auto has_caught_up = [&](const auto& output) {
    return !outputs_.contains(output.first) || output.second.first >= outputs_.at(output.first).end;
  };
  return lasted >= (std::ranges::all_of(outputs, has_caught_up) ? kShortestTurn : kMostForNewOutput * mending_turn_);
}

}  // namespace tidelock
