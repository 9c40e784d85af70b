// A replay through another graph starts its stages new, which is wrong for those that obey orders from a feed. Their
// family can take what they must know from the source's checkpoint, and put it into their parameters. The replay then
// starts at that checkpoint's cut. Like a command, each registers itself with a namespace-scope object.
#pragma once

#include <functional>

#include "graph/graph.hpp"

namespace tidelock::cli {

struct Handover {
  // A node's state at the cut, or nothing if the source began there with new stages.
  using StateOf = std::function<std::optional<Buffer>(NodeId)>;
  using IsNeeded = bool (*)(const Graph& graph);
  using HandOver = void (*)(const Graph& source, Round cut, const StateOf& state_of, Graph& graph);  // Throws BadInput.

  Handover(IsNeeded needed, HandOver hand, std::vector<std::string> into)
      : is_needed(needed), hand_over(hand), parameters(std::move(into)) {
    all().push_back(this);
  }
  static std::vector<const Handover*>& all() {
    static std::vector<const Handover*> handovers;
    return handovers;
  }

  IsNeeded is_needed;
  HandOver hand_over;
  // Of built-in stages: the lists of integers that it fills in. The graph's text lacks those.
  std::vector<std::string> parameters;
};

}  // namespace tidelock::cli
