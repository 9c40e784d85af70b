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
    const std::size_t last = std::min(correction.last_channel, first_channel_ + channels_ - 1);
    const bool is_fixed = (fixed_ & Correction::kChannels) != 0 && correction.gain != 0;
    for (std::size_t channel = std::max(correction.first_channel, first_channel_); channel <= last; ++channel)
      bandpass_[channel - first_channel_] = is_fixed ? fixed_bandpass_[channel - first_channel_] : gain;
    return;
  }
  const int free = correction.fields & ~fixed_;
  if ((correction.fields & Correction::kGain) != 0)
    current_.gain = (free & Correction::kGain) != 0 || correction.gain == 0 ? correction.gain : fixed_gain_;
  if ((free & Correction::kPhase) != 0) current_.phase_deg = correction.phase_deg;
  if ((free & Correction::kDelay) != 0) {
    const bool keeps_rate = (correction.fields & Correction::kKeepsRate) != 0;
    current_.from = keeps_rate && correction.from == 0 ? round : correction.from;
    current_.delay_s = correction.delay_s;
    if (!keeps_rate) current_.delay_rate = correction.delay_rate;
  }
}

void Calibration::fix(std::uint16_t fields) {
  fixed_ = fields;
  fixed_gain_ = current_.gain;
  if ((fields & Correction::kChannels) == 0) return;
  fixed_bandpass_ = bandpass_;
  fixed_bandpass_.resize(channels_, unset_);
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
