// Cuts a packet of several inputs and bands into the parts that lie together in a board's feed: see shape.hpp. A packet
// that has one band, or all the board's inputs, is one part.
#pragma once

#include <deque>

#include "radio/packets/datagram.hpp"
#include "radio/packets/packet_format.hpp"
#include "radio/stages/shape.hpp"

namespace tidelock::radio {

class BoardParts {
 public:
  explicit BoardParts(const Shape& shape) : shape_(shape) {}

  const Shape& shape() const { return shape_; }
  // Accounts for a payload that is not for this feed. Its first sample is so many after those of round 0.
  bool admits(const Payload& payload, Position first_sample, Tally& tally) const;
  // `packet` has its values as Sample[bands][inputs][samples], or none if they are invalid. Returns the first part.
  Samples cut(const Payload& payload, Position first_sample, Samples packet);
  bool has_more() const { return !parts_.empty(); }
  Samples next();
  std::size_t count() const { return count_; }  // Of the last packet's parts.

 private:
  Buffer by_block(const Payload& payload, const Buffer& values) const;

  Shape shape_;
  std::deque<Samples> parts_;
  std::size_t count_ = 1;
};

}  // namespace tidelock::radio
