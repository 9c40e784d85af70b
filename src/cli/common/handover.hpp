// A replay through another graph starts its stages new, which is wrong for those that obey orders from a feed. Their
// family can take what they must know from the source's checkpoint, and put it into their parameters. The replay then
// starts at that checkpoint's cut. Like a command, each registers itself with a namespace-scope object.
#pragma once

#include <functional>

#include "graph/guest_span.hpp"

namespace tidelock::cli {

struct Handover {
  // A node's state at the cut, or nothing if the source began there with new stages.
  using StateOf = std::function<std::optional<Buffer>(NodeId)>;
  using IsNeeded = bool (*)(const Graph& graph);
  // Reads all the orders that the source has had, as OrdersOf has them. It takes a checkpoint, and some time.
  using AllOrders = std::function<std::vector<std::int64_t>()>;
  // For any graph of the family. Throws BadInput if that would lack something that the source had.
  using HandOver = void (*)(const Graph& source, Round cut, const StateOf&, const AllOrders&, Graph& graph);
  // Gives each frame of that feed from the cut on, as far as it is logged.
  using ReadFeed = std::function<void(const std::string& feed, const std::function<void(Round, ByteView)>& take)>;
  // All the orders that a run has had, in a form of the family's own. Empty if there were none.
  using OrdersOf = std::vector<std::int64_t> (*)(const Graph& source, Round cut, const StateOf&, const ReadFeed&);
  // What those come to for the next guest, whose stages begin in that round. Throws BadInput.
  using Inherit = std::vector<InheritedList> (*)(const Graph& source, const std::vector<std::int64_t>& orders,
                                                 Round begins, const Graph& graph);

  Handover(IsNeeded family, IsNeeded needed, HandOver hand, OrdersOf orders, Inherit heir,
           std::vector<std::string> into)
      : is_of_family(family),
        is_needed(needed),
        hand_over(hand),
        orders_of(orders),
        inherit(heir),
        parameters(std::move(into)) {
    all().push_back(this);
  }
  static std::vector<const Handover*>& all() {
    static std::vector<const Handover*> handovers;
    return handovers;
  }

  IsNeeded is_of_family;
  IsNeeded is_needed;  // Whether it also takes orders.
  HandOver hand_over;
  OrdersOf orders_of;
  Inherit inherit;
  // Of built-in stages: the lists of integers that it fills in. The graph's text lacks those.
  std::vector<std::string> parameters;
};

}  // namespace tidelock::cli
