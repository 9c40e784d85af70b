// What an operator can type during an observation.
#pragma once

#include <functional>

#include "radio/correlator/correlator.hpp"
#include "radio/stages/control.hpp"

namespace tidelock::radio {

inline constexpr const char* kOrders =
    "  missing ANTENNA\n"
    "  back ANTENNA [from=ROUND]\n"
    "  correct ANTENNA|all [from=ROUND] [gain=FACTOR] [phase=DEGREES] [delay=SECONDS [rate=PER_SECOND [epoch=UTC]]]\n"
    "  correct ANTENNA|all [from=ROUND] channels=FIRST[-LAST] [hz=LOW,HIGH] [gain=FACTOR] [phase=DEGREES]\n"
    "  gains FILE [from=ROUND]\n"
    "  scan TIME|now FIELD RA DEC [calibrator]\n"
    "  scan TIME|now idle\n"
    "  cancel TIME|now";

// Throws BadInput if that input's filter bank could only flag it, or would lose its flux.
void check_delay(const Correlator& correlator, std::size_t input, double delay_s);

// The outer edges of a correction's channels, in Hz on the sky.
std::array<double, 2> edges_hz(const Correction& correction, const Correlator& correlator);

struct Order {
  enum class Verb { missing, back, control };
  using ReadFile = std::function<std::string(const std::string& path)>;

  static Order parse(Words words, const Correlator& correlator, const ReadFile& read_file);  // Throws BadInput.
  // Once that round of the control feed has logged its last frame.
  std::string confirmation(Round carrier, const Correlator& correlator) const;

  Verb verb = Verb::control;
  Round from = 0;
  std::vector<std::string> inputs;  // That are missing, or back.
  std::vector<ControlFrame> frames;
  std::string effect;  // Of those, in words.
  Round step = 1;      // They take effect only in a round that is a multiple of this.
  bool is_for_now = false;
  std::optional<Scan> scan;
  Duration given_at{};  // Since 1970, by the operator's clock.
};

}  // namespace tidelock::radio
