// An operator's change to one input's gain or delay, as a frame of the control feed.
#pragma once

#include <tidelock/stage.hpp>

#include "radio/stages/phasor.hpp"

namespace tidelock::radio {

struct Correction {
  static constexpr std::uint32_t kTag = 0x32524F43;  // "COR2"
  static constexpr std::uint16_t kAllInputs = UINT16_MAX;
  enum Field : std::uint16_t { kGain = 1, kPhase = 2, kDelay = 4, kChannels = 8, kKeepsRate = 16 };

  std::uint32_t tag = 0;
  std::uint16_t input = 0;
  std::uint16_t fields = 0;  // Which of the values below it sets. The rest stay as they are.
  Round from = 0;            // A round of the antenna's feed. If that has passed: the round that carries this.
  double gain = 1;           // 0 flags the input, or the channels.
  double phase_deg = 0;
  double delay_s = 0;  // How late the signal arrives, through cables say, beyond what geometry explains.
  double delay_rate =
      0;  // In seconds a second, counted from round `from`. It is set with the delay, but for kKeepsRate.
  // With kChannels, it sets the gain and phase of these channels, which multiply those of the whole input.
  std::uint64_t first_channel = 0;
  std::uint64_t last_channel = 0;

  bool in_range() const;
};

// The values in force for one input, and the changes that are still to come. Each of those has been confirmed, so none
// is dropped. They come at most one a round.
class Calibration {
 public:
  // `unset` stands for the gain of a channel that no correction has named. Corrections count channels through all
  // the bands, and each band has `channels`.
  Calibration(std::uint16_t input, std::size_t channels, Phasor unset = {}, std::size_t band = 0)
      : input_(input), channels_(channels), first_channel_(band * channels), unset_(unset) {}

  void apply(const Correction& correction, Round round = 0);  // At once.
  // Later corrections leave those fields as they are now, but still flag the input or its channels, and end that.
  void fix(std::uint16_t fields);
  void receive(const Correction& correction);
  const Correction& at(Round round);  // Rounds must not go back.
  // By channel, as of that round. Empty until one has been set.
  std::span<const Phasor> bandpass() const { return bandpass_; }
  std::uint64_t changes() const { return changes_; }  // That this object has applied. It is no part of the state.
  void state(State& state) { state(current_, bandpass_, pending_); }

 private:
  std::uint16_t input_;
  std::size_t channels_;
  std::size_t first_channel_;
  Phasor unset_;
  std::uint16_t fixed_ = 0;
  double fixed_gain_ = 1;
  std::vector<Phasor> fixed_bandpass_;
  std::uint64_t changes_ = 0;
  Correction current_;  // Its `from` is that of the delay.
  std::vector<Phasor> bandpass_;
  std::vector<Correction> pending_;  // By round, then in order of arrival.
};

}  // namespace tidelock::radio
