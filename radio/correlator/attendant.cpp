#include "radio/correlator/attendant.hpp"

#include <algorithm>

namespace tidelock::radio {

void Attendant::observe(const Progress& progress) {
  // An operator's order has taken a round. It starts again from where the feed is now known to have got.
  if (!control_ || control_->refused_at())
    control_ = open_(correlator_.control, progress.acked.at(correlator_.control));

  std::optional<Round> slowest;
  for (const std::string& name : correlator_.feed_names()) {
    if (progress.acked.contains(name)) slowest = std::min(slowest.value_or(kForever), progress.acked.at(name));
  }
  const Round lead = 1 + static_cast<Round>(correlator_.lead_s / correlator_.round_seconds());
  due_ = std::min(slowest.value_or(progress.filtered) + lead, progress.rounds);
  // A guest's feeds are counted from its beginning, however far off that is. Its first rounds stay free for orders.
  if (progress.begins > 0 && slowest && *slowest <= progress.begins) due_ = 0;
}

void Attendant::advance() {
  if (control_ && !control_->refused_at()) push_idle(*control_, due_);
}

}  // namespace tidelock::radio
