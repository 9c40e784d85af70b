// The control feed, by which an operator's orders reach the stages. It is logged like any input.
#pragma once

#include "radio/stages/correction.hpp"
#include "radio/stages/schedule.hpp"

namespace tidelock::radio {

// Its tag says whether it is a Correction or a ScheduleChange. Any other frame, such as zeros, changes nothing.
using ControlFrame = std::array<std::byte, 64>;
static_assert(sizeof(Correction) == sizeof(ControlFrame) && sizeof(ScheduleChange) == sizeof(ControlFrame));

inline void check_control_input(std::size_t bytes) {
  require(bytes == sizeof(ControlFrame), "give its last input, the control feed, a frame of 64 bytes");
}

}  // namespace tidelock::radio
