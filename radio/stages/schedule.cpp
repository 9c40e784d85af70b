#include "radio/stages/schedule.hpp"

#include <algorithm>
#include <cmath>
#include <sstream>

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
  return scans;
}

std::vector<Parameter> Schedule::parameters(std::vector<Parameter> others) {
  others.insert(others.end(), {{"schedule", Kind::text}, integration_parameter()});
  return others;
}

Schedule::Schedule(const Setup& setup) : integration_(setup.get("integration")), pending_(scans_of(setup)) {}

void Schedule::receive(ScheduleChange change, Round round) {
  constexpr Round kNeverBegins = UINT64_MAX;
  if (change.tag != ScheduleChange::kTag || !in_range(change.scan)) return;
  if (!pending_.empty() && pending_.back().from == kNeverBegins) return;
  if (change.kind == ScheduleChange::kFix) return pending_.push_back({.from = kNeverBegins});
  begin_scans_before(round);
  change.scan.from = divide_up(std::max(change.scan.from, round), integration_) * integration_;
  const auto later = std::ranges::lower_bound(pending_, change.scan.from, {}, &Scan::from);
  if (change.kind == ScheduleChange::kCancel) pending_.erase(later, pending_.end());
  if (change.kind != ScheduleChange::kAdd) return;
  if (later != pending_.end() && later->from == change.scan.from) {
    *later = change.scan;
  } else {
    pending_.insert(later, change.scan);
  }
}

const Scan& Schedule::at(Round round) {
  if (round % integration_ != 0) return current_;
  begin_scans_before(round + 1);
  return current_ = latest_;
}

// One by one, so that they have the same numbers for a stage that started late.
void Schedule::begin_scans_before(Round end) {
  while (!pending_.empty() && pending_.front().from < end) {
    const Round round = divide_up(pending_.front().from, integration_) * integration_;
    if (round >= end) return;
    const auto later = std::ranges::upper_bound(pending_, round, {}, &Scan::from);
    const std::uint32_t number = latest_.number;
    latest_ = later[-1];
    latest_.from = round;
    latest_.number = number + (latest_.intent == Intent::idle ? 0 : 1);
    pending_.erase(pending_.begin(), later);
  }
}

}  // namespace tidelock::radio
