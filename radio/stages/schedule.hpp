// Which scan is under way: those that the graph lists, as changed by the control feed.
//
// Every stage that needs to know keeps a schedule of its own. All get the same changes in the same round of the
// antennas, so all agree. A scan begins only when an integration does, so no integration mixes two fields.
//
// A scan is due at its own time, and orders are set against those times. So what they come to does not depend on the
// integration, and is the same in a second correlation.
#pragma once

#include <tidelock/stage.hpp>

#include "radio/stages/frames.hpp"

namespace tidelock::radio {

inline constexpr std::array<std::string_view, 3> kIntents = {"target", "calibrator", "idle"};  // As in Intent.

// A frame of the control feed.
struct ScheduleChange {
  static constexpr std::uint32_t kTag = 0x314E4353;  // "SCN1"
  // After kFix, which a replay gives, the schedule takes no more changes.
  enum Kind : std::uint32_t { kAdd = 1, kCancel = 2, kFix = 3 };

  std::uint32_t tag = 0;
  std::uint32_t kind = 0;
  Scan scan;  // To add, in place of any that begins with it; or its `from` is that of the first to cancel.
};

std::string_view field_name(const Scan& scan);
bool in_range(const Scan& scan);

// The `schedule` parameter has a line for each scan, in order: its round, intent, field, right ascension, declination.
// Refuses, as StageType::check does, any other text. The rounds are rounded up to the scan_step().
std::vector<Scan> scans_of(const Setup& setup);

// What the numbers in orders mean. A graph has its own, unless a replay gives it that of the run which took the orders,
// as `order_grid`.
struct OrderGrid {
  std::size_t channels = 0;  // Into which they divide the band.
  Round scan_step = 0;       // To which the times of scans are rounded up.
  Round integration = 0;     // A scan for `now`, or a time that has passed, is due when the next one begins.
  bool operator==(const OrderGrid&) const = default;
};
std::optional<OrderGrid> given_order_grid(const Setup& setup);
Round scan_step(const Setup& setup);  // The given grid's, or else `scan_step`, or else the integration.

class Schedule {
 public:
  static constexpr std::size_t kMostListed = 4096;  // By the graph. Orders may add any number.

  static std::vector<Parameter> parameters(std::vector<Parameter> others);  // `schedule`, `integration` and the above.
  explicit Schedule(const Setup& setup);

  void receive(ScheduleChange change, Round round);
  const Scan& at(Round round);  // That of its integration. Call it for every round.
  // Whether the array is due elsewhere by that round, which must be the last that at() was given.
  bool has_moved_on(Round round) const;
  void state(State& state) { state(current_, latest_, pending_); }

 private:
  Round integration_;
  Round step_;
  Round orders_integration_;
  Scan current_;  // The same as `latest_`. Checkpoints have room for both.
  Scan latest_;
  std::vector<Scan> pending_;  // By round. A fixed schedule ends with one that never begins.
};

}  // namespace tidelock::radio
