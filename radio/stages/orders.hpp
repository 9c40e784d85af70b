// The orders that the control feed has carried, for stages that start in the middle of a run.
//
// No checkpoint of one graph fits the stages of another, and the feed's early rounds may have been trimmed. So the
// label stage keeps the orders themselves in its state, which every checkpoint and archive has. A replay through
// another graph hands them to the new stages, as their parameter `orders`.
#pragma once

#include <bit>

#include "radio/stages/control.hpp"

namespace tidelock::radio {

struct LoggedOrder {
  Round round = 0;  // Of the control feed.
  ControlFrame frame = {};

  Correction correction() const { return std::bit_cast<Correction>(frame); }
  ScheduleChange schedule_change() const { return std::bit_cast<ScheduleChange>(frame); }
  bool is_correction() const { return correction().tag == Correction::kTag && correction().in_range(); }
  bool is_schedule_change() const { return schedule_change().tag == ScheduleChange::kTag; }
};
using LoggedOrders = std::vector<LoggedOrder>;  // By round.

Parameter orders_parameter();
Value to_parameter(const LoggedOrders& orders);
LoggedOrders orders_of(const Setup& setup);  // Refuses, as StageType::check does, what to_parameter() cannot have made.

// These bring new stages to where they would be had they received the orders.
void catch_up(Schedule& schedule, const LoggedOrders& orders);
void catch_up(Calibration& calibration, const LoggedOrders& orders);

// All the orders so far, but for corrections that later ones have replaced. Every change of schedule is kept, since
// what it comes to depends on the graph's integration.
class OrderHistory {
 public:
  static constexpr std::size_t kMostOrders = 1 << 22;  // A gain for each of 4,096 channels of 512 inputs, twice.

  explicit OrderHistory(LoggedOrders earlier = {}) : orders_(std::move(earlier)) {}

  void receive(const ControlFrame& frame, Round round);  // Call it for every round, in order.
  void state(State& state) { state(end_, complete_, compact_at_, orders_); }

  Round end() const { return end_; }
  // False if they were too many to keep. It then has none.
  bool complete() const { return complete_; }
  const LoggedOrders& orders() const { return orders_; }

 private:
  void compact();

  Round end_ = 0;
  bool complete_ = true;
  std::uint64_t compact_at_ = 64;
  LoggedOrders orders_;
};

}  // namespace tidelock::radio
