// What `tidelock replay` must do for a correlator that has a control feed.
#include <fmt/format.h>

#include "cli/common/handover.hpp"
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

const Handover kHandover(radio::takes_orders, hand_over, {"orders", "order_grid"});

}  // namespace
}  // namespace tidelock::cli
