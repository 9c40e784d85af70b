#include "radio/stages/correction.hpp"

#include <algorithm>
#include <cmath>

namespace tidelock::radio {

// A NaN fails every comparison, so none gets into the arithmetic, where CPUs disagree about its bits.
bool Correction::in_range() const {
  return gain >= 0 && gain <= 1e6 && std::abs(phase_deg) <= 360 && std::abs(delay_s) <= 1 &&
         std::abs(delay_rate) <= 1e-3;
}

void Calibration::apply(const Correction& correction, Round round) {
  ++changes_;
  if ((correction.fields & Correction::kChannels) != 0) {
    bandpass_.resize(channels_, unset_);
    const Phasor gain = Phasor{correction.gain, 0} * phasor_of_degrees(correction.phase_deg);
    for (std::size_t channel = correction.first_channel; channel < channels_ && channel <= correction.last_channel;) {
      bandpass_[channel++] = gain;
    }
    return;
  }
  if ((correction.fields & Correction::kGain) != 0) current_.gain = correction.gain;
  if ((correction.fields & Correction::kPhase) != 0) current_.phase_deg = correction.phase_deg;
  if ((correction.fields & Correction::kDelay) != 0) {
    const bool keeps_rate = (correction.fields & Correction::kKeepsRate) != 0;
    current_.from = keeps_rate && correction.from == 0 ? round : correction.from;
    current_.delay_s = correction.delay_s;
    if (!keeps_rate) current_.delay_rate = correction.delay_rate;
  }
}

void Calibration::receive(const Correction& correction) {
  if (correction.tag != Correction::kTag || !correction.in_range()) return;
  if (correction.input != input_ && correction.input != Correction::kAllInputs) return;
  pending_.insert(std::ranges::upper_bound(pending_, correction.from, {}, &Correction::from), correction);
}

const Correction& Calibration::at(Round round) {
  auto next = pending_.begin();
  for (; next != pending_.end() && next->from <= round; ++next) apply(*next, round);
  pending_.erase(pending_.begin(), next);
  return current_;
}

}  // namespace tidelock::radio
