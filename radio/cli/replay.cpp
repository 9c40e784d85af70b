// What `replay` and `submit --after` must do for a correlator that has a control feed.
#include <fmt/format.h>

#include "cli/common/handover.hpp"
#include "radio/correlator/correlator.hpp"
#include "radio/correlator/earlier_orders.hpp"

namespace tidelock::cli {
namespace {

void hand_over(const Graph& source, Round cut, const radio::StateOf& state_of, Graph& graph) {
  radio::pass_on_orders(source, cut, state_of, graph);
  if (const std::optional<radio::Scan> scan = radio::new_centre(source, graph)) {
    fmt::print(stderr, "the new centre, {},{}, holds throughout, in place of any scans that were ordered\n",
               scan->centre.ra_deg, scan->centre.dec_deg);
  } else if (radio::plans_other_fields(source, graph)) {
    fmt::print(stderr,
               "any scans that were ordered come on top of the new schedule; one new --centre would replace them\n");
  }
}

std::vector<std::int64_t> orders_of(const Graph& source, Round cut, const radio::StateOf& state_of,
                                    const Handover::ReadFeed& read_feed) {
  radio::LoggedOrders orders = radio::orders_before(source, cut, state_of);
  read_feed(radio::Correlator::in(source).control, [&](Round round, ByteView frame) {
    radio::LoggedOrder order{round};
    std::ranges::copy(frame.first(order.frame.size()), order.frame.begin());
    if (order.is_correction() || order.is_schedule_change()) orders.push_back(order);
  });
  return std::get<std::vector<std::int64_t>>(radio::to_parameter(orders));
}

std::vector<InheritedList> inherit(const Graph& source, const std::vector<std::int64_t>& orders, Round begins,
                                   const Graph& graph) {
  return radio::inherit_orders(source, radio::orders_of({.params = {{"orders", orders}}}), begins, graph);
}

const Handover kHandover(radio::takes_orders, hand_over, orders_of, inherit, {"orders", "order_grid"});

}  // namespace
}  // namespace tidelock::cli
