// Corrections that hold from a run's first round, from a file of orders; and those in force, as such a file.
//
// They become the filter banks' parameters, so the graph stays the only record, and an archive or an audit needs
// nothing more.
#pragma once

#include "radio/correlator/design.hpp"
#include "radio/correlator/order.hpp"
#include "radio/stages/orders.hpp"

namespace tidelock::radio {

enum class Lasting {
  until_replaced,  // By an operator's order.
  throughout,      // The orders that the run has logged do not replace them, and what it flagged stays flagged.
};

// Takes `correct` and `gains`, which count so many `channels` across each band; by default, the design's. That must be
// complete. Throws BadInput, with the file's line.
void obey_from_the_start(const std::string& path, const Order::ReadFile& read_file, Lasting lasting, Design& design,
                         std::size_t channels = 0);
// Likewise for a graph that is written already. It gives the new text. The filter banks' rings keep their sizes.
std::string obey_from_the_start(const std::string& path, const Order::ReadFile& read_file, Lasting lasting,
                                const Graph& graph);

// Gives the design's layout the gain and the delay that a filter bank begins with.
void read_corrections(const Setup& bank, Design& design);

// By node: the parameters that the graph's file states. A node's own have the defaults filled in.
// A large graph takes seconds to parse.
using Stated = std::map<std::string, Value>;
std::vector<Stated> stated_in(const Graph& graph);

// Lines of `correct` for each input that has any, as of that round. They count the graph's own channels, and name their
// frequencies and a rate's epoch. A value at its default is left out, unless an order has set it or it is `stated`.
// `logged` is all that the run has had by then, or nothing for those that its stages began with.
std::vector<std::string> corrections_in_force(const Graph& graph, const LoggedOrders* logged = nullptr, Round round = 0,
                                              std::vector<Stated> stated = {});

// The line of `correct` that an operator gave, with the round from which it held. Empty if it is for no input here.
std::string line_of(const LoggedOrder& order, const Correlator& correlator);

}  // namespace tidelock::radio
