#include "radio/stages/schedule.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <sstream>

#include "radio/stages/cells.hpp"
#include "radio/stages/integrator.hpp"

namespace tidelock::radio {

std::string_view field_name(const Scan& scan) { return {scan.field.begin(), std::ranges::find(scan.field, '\0')}; }

// A NaN fails every comparison, so none gets into the arithmetic, where CPUs disagree about its bits.
bool in_range(const Scan& scan) {
  return std::abs(scan.centre.ra_deg) <= 360 && std::abs(scan.centre.dec_deg) <= 90 && scan.intent <= Intent::idle;
}

std::vector<Scan> scans_of(const Setup& setup) {
  std::vector<Scan> scans;
  std::istringstream text(setup.get<std::string>("schedule"));
  for (std::string intent, field; !(text >> std::ws).eof();) {
    Scan scan;
    text >> scan.from >> intent >> field >> scan.centre.ra_deg >> scan.centre.dec_deg;
    scan.intent = static_cast<Intent>(std::ranges::find(kIntents, intent) - kIntents.begin());
    require(text && in_range(scan) && field.size() <= scan.field.size(),
            "give each scan a round, target or calibrator or idle, a name of up to 24 letters, and a place in degrees");
    require(scans.empty() || scans.back().from < scan.from, "list the scans in order");
    std::ranges::copy(field, scan.field.begin());
    scans.push_back(scan);
  }
  require(!scans.empty() && scans.size() <= Schedule::kMostListed, "list from 1 to 4096 scans");
  const Round step = scan_step(setup);
  for (Scan& scan : scans) scan.from = divide_up(scan.from, step) * step;
  return scans;
}

std::optional<OrderGrid> given_order_grid(const Setup& setup) {
  const auto given = value_or(setup, "order_grid", std::vector<std::int64_t>{});
  if (given.empty()) return std::nullopt;
  const auto channels = static_cast<std::size_t>(given[0]);
  require(given.size() == 3 && std::has_single_bit(channels) && channels <= kMaxTransform,
          "leave out `order_grid`, which `tidelock replay` sets");
  return OrderGrid{channels, static_cast<Round>(given[1]), static_cast<Round>(given[2])};
}

Round scan_step(const Setup& setup) {
  if (const std::optional<OrderGrid> grid = given_order_grid(setup)) return grid->scan_step;
  const Round own = value_or<std::int64_t>(setup, "scan_step", 0);
  return own != 0 ? own : setup.get("integration");
}

std::vector<Parameter> Schedule::parameters(std::vector<Parameter> others) {
  others.insert(others.end(), {{"schedule", Kind::text},
                               integration_parameter(),
                               {"scan_step", Kind::integer, 0, 0, UINT32_MAX},
                               {"order_grid", Kind::integers, std::vector<std::int64_t>{}, 1, UINT32_MAX}});
  return others;
}

Schedule::Schedule(const Setup& setup)
    : integration_(setup.get("integration")),
      step_(scan_step(setup)),
      orders_integration_(given_order_grid(setup).value_or(OrderGrid{.integration = integration_}).integration),
      pending_(scans_of(setup)) {}

void Schedule::receive(ScheduleChange change, Round round) {
  constexpr Round kNeverBegins = UINT64_MAX;
  if (change.tag != ScheduleChange::kTag || !in_range(change.scan)) return;
  if (!pending_.empty() && pending_.back().from == kNeverBegins) return;
  if (change.kind == ScheduleChange::kFix) return pending_.push_back({.from = kNeverBegins});
  if (change.kind == ScheduleChange::kAdd && change.scan.from < round)
    change.scan.from = divide_up(round, orders_integration_) * orders_integration_;
  change.scan.from = divide_up(std::max(change.scan.from, round), step_) * step_;
  const auto same = std::ranges::lower_bound(pending_, change.scan.from, {}, &Scan::from);
  const auto later = std::ranges::upper_bound(pending_, change.scan.from, {}, &Scan::from);
  if (change.kind == ScheduleChange::kCancel) {
    pending_.erase(same, pending_.end());
  } else if (change.kind == ScheduleChange::kAdd) {
    pending_.insert(pending_.erase(same, later), change.scan);
  }
}

// Scans begin one by one, so that they have the same numbers for a stage that started late.
const Scan& Schedule::at(Round round) {
  auto next = pending_.begin();
  while (next != pending_.end() && next->from <= round) {
    const Round begins = divide_up(next->from, integration_) * integration_;
    if (begins > round) break;
    next = std::ranges::upper_bound(next, pending_.end(), begins, {}, &Scan::from);
    const std::uint32_t number = latest_.number;
    latest_ = next[-1];
    latest_.from = begins;
    latest_.number = number + (latest_.intent == Intent::idle ? 0 : 1);
    current_ = latest_;
  }
  pending_.erase(pending_.begin(), next);
  return latest_;
}

bool Schedule::has_moved_on(Round round) const {
  if (pending_.empty() || pending_.front().from > round) return false;
  const Scan& due = std::ranges::upper_bound(pending_, round, {}, &Scan::from)[-1];
  return due.intent == Intent::idle || due.centre != latest_.centre;
}

}  // namespace tidelock::radio
