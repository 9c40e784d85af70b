// Records for tests, whose frames have no zeros and differ from round to round.
#pragma once

#include "log/record.hpp"

namespace tidelock {

inline Buffer make_records(const RecordFormat& format, Rounds rounds, Round committed = 0) {
  std::string frames;
  for (Round round = rounds.first; round < rounds.end; ++round) {
    frames.append(format.frame_bytes(), static_cast<char>('A' + round % 50));
  }
  return format.make(rounds.first, Buffer(frames).view(), committed);
}

inline Buffer with_bit_flipped(const Buffer& bytes, std::size_t bit) {
  std::string text(bytes.text());
  text.at(bit / 8) = static_cast<char>(text[bit / 8] ^ 1 << bit % 8);
  return Buffer(text);
}

}  // namespace tidelock
