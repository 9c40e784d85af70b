#include "clock/law.hpp"

#include <algorithm>

namespace tidelock {
namespace {

constexpr double kSlowest = 0.1;  // A clock's range, as multiples of the shared rate.
constexpr double kFastest = 2;
constexpr double kIntegralTime = 50;  // Both in time constants of the proportional loop.
constexpr double kReframeTime = 200;

}  // namespace

double Controller::steer(const LawInput& input) {
  const double least = kSlowest * input.shared_rate;
  const double most = kFastest * input.shared_rate;
  const double base = law_ == Law::floor ? input.shared_rate : std::min(input.own_rate, most);
  const double correction = input.gain * input.error;
  const double rate = std::clamp(base + offset_ + correction, least, most);

  const double elapsed = std::min(1.0, input.gain * input.elapsed_s);  // A stall teaches nothing.
  frame_age_ += elapsed;
  if (law_ == Law::integral) offset_ += correction * elapsed / kIntegralTime;
  if (law_ == Law::reframing && frame_age_ >= kReframeTime) {
    offset_ += correction;
    frame_age_ = 0;
  }
  offset_ = std::clamp(offset_, least - base, most - base);
  return rate;
}

}  // namespace tidelock
