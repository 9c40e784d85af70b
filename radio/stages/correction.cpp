#include "radio/stages/correction.hpp"

#include <algorithm>
#include <cmath>

namespace tidelock::radio {

// A NaN fails every comparison, so none gets into the arithmetic, where CPUs disagree about its bits.
bool Correction::in_range() const {
  return gain >= 0 && gain <= 1e6 && std::abs(phase_deg) <= 360 && std::abs(delay_s) <= 1 &&
         std::abs(delay_rate) <= 1e-3;
}

Calibration::Calibration(std::uint16_t input, const Correction& initial) : input_(input), current_(initial) {}

void Calibration::receive(const Correction& correction) {
  if (correction.tag != Correction::kTag || !correction.in_range()) return;
  if (correction.input != input_ && correction.input != Correction::kAllInputs) return;
  pending_.insert(std::ranges::upper_bound(pending_, correction.from, {}, &Correction::from), correction);
  if (pending_.size() > kMaxPending) pending_.pop_back();
}

const Correction& Calibration::at(Round round) {
  auto next = pending_.begin();
  for (; next != pending_.end() && next->from <= round; ++next) {
    if ((next->fields & Correction::kGain) != 0) current_.gain = next->gain;
    if ((next->fields & Correction::kPhase) != 0) current_.phase_deg = next->phase_deg;
    if ((next->fields & Correction::kDelay) != 0) {
      current_.from = next->from;
      current_.delay_s = next->delay_s;
      current_.delay_rate = next->delay_rate;
    }
  }
  pending_.erase(pending_.begin(), next);
  return current_;
}

}  // namespace tidelock::radio
