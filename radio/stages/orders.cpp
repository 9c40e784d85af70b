#include "radio/stages/orders.hpp"

#include <algorithm>
#include <tuple>

namespace tidelock::radio {
namespace {

using Integers = std::vector<std::int64_t>;
using OrderWords = std::array<std::int64_t, sizeof(LoggedOrder) / sizeof(std::int64_t)>;

// The order in which a filter bank applies corrections.
std::tuple<Round, Round, Round> turn_of(const LoggedOrder& order) {
  const Round from = order.correction().from;
  return {std::max(from, order.round), from, order.round};
}

// Corrections with the same target set the same values.
auto target_of(const Correction& correction) {
  return std::tuple(correction.input, correction.fields, correction.first_channel, correction.last_channel);
}

}  // namespace

Parameter orders_parameter() { return {"orders", Kind::integers, Integers{}}; }

Value to_parameter(const LoggedOrders& orders) {
  Integers values;
  for (const LoggedOrder& order : orders)
    std::ranges::copy(std::bit_cast<OrderWords>(order), std::back_inserter(values));
  return values;
}

LoggedOrders orders_of(const Setup& setup) {
  if (!setup.params.contains("orders")) return {};  // The graph was read by older stages, and is run with --other-code.
  const auto bytes = std::as_bytes(std::span(setup.get<Integers>("orders")));
  LoggedOrders orders(bytes.size() / sizeof(LoggedOrder));
  const auto room = std::as_writable_bytes(std::span(orders));
  std::ranges::copy(bytes.first(room.size()), room.begin());
  require(room.size() == bytes.size() && std::ranges::is_sorted(orders, {}, &LoggedOrder::round),
          "leave out `orders`, which `tidelock replay` sets");
  return orders;
}

void catch_up(Schedule& schedule, const LoggedOrders& orders) {
  for (const LoggedOrder& order : orders) schedule.receive(order.schedule_change(), order.round);
}

void catch_up(Calibration& calibration, const LoggedOrders& orders) {
  for (const LoggedOrder& order : orders) {
    if (order.round > 0) calibration.at(order.round - 1);
    calibration.receive(order.correction());
    calibration.at(order.round);
  }
}

void OrderHistory::receive(const ControlFrame& frame, Round round) {
  end_ = round + 1;
  const LoggedOrder order = {round, frame};
  if (!complete_ || !(order.is_correction() || order.is_schedule_change())) return;
  orders_.push_back(order);
  if (orders_.size() >= compact_at_) compact();
}

void OrderHistory::compact() {
  const auto has_applied = [&](const LoggedOrder& order) {
    return order.is_correction() && order.correction().from < end_;
  };
  std::map<decltype(target_of({})), decltype(turn_of({}))> latest;
  for (const LoggedOrder& order : orders_) {
    if (!has_applied(order)) continue;
    auto& turn = latest[target_of(order.correction())];
    turn = std::max(turn, turn_of(order));
  }
  std::erase_if(orders_, [&](const LoggedOrder& order) {
    return has_applied(order) && turn_of(order) < latest.at(target_of(order.correction()));
  });
  complete_ = orders_.size() < kMostOrders;
  if (!complete_) orders_ = {};
  compact_at_ = std::clamp<std::uint64_t>(2 * orders_.size(), compact_at_, kMostOrders + kMostOrders / 2);
}

}  // namespace tidelock::radio
