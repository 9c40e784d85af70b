// Holds a stream's first samples against the coding that they are taken for, which no VDIF header states.
//
// Noise crowds around zero. Read with the wrong sign bit it crowds at both ends instead, and with the wrong zero for 4
// bits its mean is half a step off. Samples that are no noise, such as a muted digitiser's, show neither, so the check
// goes on until it has seen some that are. With 1 bit the wrong coding only changes the sign, which nothing shows.
#pragma once

#include <array>
#include <string>

#include "core/buffer.hpp"

namespace tidelock::radio {

inline constexpr int kHalfStep = 3;  // Between the levels of 4 bits.

class CodingCheck {
 public:
  CodingCheck(bool twos_complement, bool symmetric) : twos_complement_(twos_complement), symmetric_(symmetric) {}

  void see(ByteView values, std::uint32_t bits, bool is_clipped);  // As they were decoded.
  bool awaits_more() const { return state_ == State::first_look && count_ > 0; }
  const std::string& misfit() const { return misfit_; }  // Which option is wrong, or nothing.

 private:
  enum class State : std::uint8_t { first_look, looking_on, sound };
  enum class Finding : std::uint8_t { too_few, not_sound, sound };

  Finding judge(std::uint32_t bits);
  Finding judge_two_bits();
  Finding blame_the_sign();
  std::int64_t count_between(int lowest, int highest) const;

  bool twos_complement_;
  bool symmetric_;
  State state_ = State::first_look;
  std::array<std::int64_t, 256> counts_ = {};  // By value, from -128.
  std::int64_t count_ = 0;
  bool has_clipped_ = false;
  std::string misfit_;
};

}  // namespace tidelock::radio
