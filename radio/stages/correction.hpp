// An operator's change to one input's gain or delay. It is a frame of the control feed, so it is logged like any input.
#pragma once

#include <tidelock/stage.hpp>

namespace tidelock::radio {

struct Correction {
  static constexpr std::uint32_t kTag = 0x31524F43;  // "COR1". A frame without it changes nothing.
  static constexpr std::uint16_t kAllInputs = UINT16_MAX;
  enum Field : std::uint16_t { kGain = 1, kPhase = 2, kDelay = 4 };

  std::uint32_t tag = 0;
  std::uint16_t input = 0;
  std::uint16_t fields = 0;  // Which of the values below it sets. The rest stay as they are.
  Round from = 0;            // A round of the antenna's feed. If that has passed: the round that carries this.
  double gain = 1;           // 0 flags the input.
  double phase_deg = 0;
  double delay_s = 0;     // How late the signal arrives, through cables say, beyond what geometry explains.
  double delay_rate = 0;  // In seconds a second, counted from round `from`. It is set together with the delay.

  bool in_range() const;
};
static_assert(sizeof(Correction) == 48);

// The values in force for one input, and the changes that are still to come.
class Calibration {
 public:
  // Beyond this, the change that is furthest off is dropped.
  static constexpr std::size_t kMaxPending = 1024;

  Calibration(std::uint16_t input, const Correction& initial);

  void receive(const Correction& correction);
  const Correction& at(Round round);  // Rounds must not go back.
  void state(State& state) { state(current_, pending_); }

 private:
  std::uint16_t input_;
  Correction current_;               // Its `from` is that of the delay.
  std::vector<Correction> pending_;  // By round, then in order of arrival.
};

}  // namespace tidelock::radio
