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
  throughout,      // The orders that the run has logged do not replace them.
};

// Takes `correct` and `gains`. The design must be complete. Throws BadInput, with the file's line.
void obey_from_the_start(const std::string& path, const Order::ReadFile& read_file, Lasting lasting, Design& design);
// Likewise for a graph that is written already. It gives the new text. The filter banks' rings keep their sizes.
std::string obey_from_the_start(const std::string& path, const Order::ReadFile& read_file, Lasting lasting,
                                const Graph& graph);

// Gives the design's layout the gain and the delay that a filter bank begins with.
void read_corrections(const Setup& bank, Design& design);

// Lines of `correct` for each input that has any, as of that round. `logged` is all that the run has had by then, or
// nothing for those that its stages began with.
std::vector<std::string> corrections_in_force(const Graph& graph, const LoggedOrders* logged = nullptr,
                                              Round round = 0);

// The line of `correct` that an operator gave, with the round from which it held. Empty if it is for no input here.
std::string line_of(const LoggedOrder& order, const Correlator& correlator);

}  // namespace tidelock::radio
