// What an operator can type during an observation.
#pragma once

#include <optional>

#include "radio/correlator/correlator.hpp"
#include "radio/stages/correction.hpp"

namespace tidelock::radio {

inline constexpr const char* kOrders =
    "  missing ANTENNA\n"
    "  back ANTENNA [from=ROUND]\n"
    "  correct ANTENNA|all [from=ROUND] [gain=FACTOR] [phase=DEGREES] [delay=SECONDS [rate=SECONDS_A_SECOND]]";

struct Order {
  enum class Verb { missing, back, correct };

  // Gives nothing for an empty line or a `#` comment. Throws BadInput.
  static std::optional<Order> parse(const std::string& line, const Correlator& correlator);

  Verb verb = Verb::correct;
  std::string antenna;
  Correction correction;  // Its `from` serves `back` too.
};

}  // namespace tidelock::radio
