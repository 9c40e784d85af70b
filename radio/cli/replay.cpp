// What `tidelock replay` must do for a correlator that has a control feed.
#include "cli/common/handover.hpp"
#include "radio/correlator/earlier_orders.hpp"

namespace tidelock::cli {
namespace {

const Handover kHandover(radio::takes_orders, radio::pass_on_orders, "orders");

}  // namespace
}  // namespace tidelock::cli
