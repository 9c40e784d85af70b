// Which scan is under way: those that the graph lists, as changed by the control feed.
//
// Every stage that needs to know keeps a schedule of its own. All get the same changes in the same round of the
// antennas, so all agree. A scan begins only when an integration does, so no integration mixes two fields.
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
// Refuses, as StageType::check does, any other text.
std::vector<Scan> scans_of(const Setup& setup);

class Schedule {
 public:
  static constexpr std::size_t kMostListed = 4096;  // By the graph. Orders may add any number.

  static std::vector<Parameter> parameters(std::vector<Parameter> others);  // `schedule` and `integration`.
  explicit Schedule(const Setup& setup);

  void receive(ScheduleChange change, Round round);  // One for a round that has passed is for the next integration.
  const Scan& at(Round round);                       // Call it for every round that the stage runs.
  void state(State& state) { state(current_, latest_, pending_); }

 private:
  void begin_scans_before(Round end);

  Round integration_;
  Scan current_;  // That is `latest_`, but a stage that starts in the middle of an integration is idle until the next.
  Scan latest_;
  std::vector<Scan> pending_;  // By round. A fixed schedule ends with one that never begins.
};

}  // namespace tidelock::radio
