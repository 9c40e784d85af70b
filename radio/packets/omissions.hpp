// Finds the samples that a capture has, or had, in packets that could not be read. One that has kept its header goes
// by that. Others count if they went one of the stream's ways, and it lacks samples just where they came.
#pragma once

#include <map>

#include "core/round_set.hpp"
#include "radio/packets/selector.hpp"

namespace tidelock::radio {

class Omissions {
 public:
  explicit Omissions(const Selector& selector) : selector_(selector) {}

  void note_read(const Samples& samples);
  void note_cut(const Datagram& start, std::size_t whole_bytes = 0);  // It was sound when it was sent.
  void note_malformed(const Datagram& datagram) { note(datagram, 1); }
  // Once the capture has ended.
  std::optional<Position> first() const;

 private:
  static constexpr Position kWitnesses = 4;  // Fewer malformed ones in a row are damage, and have no samples.

  void note(const Datagram& datagram, Position weight);
  bool has_unread_of(const Origin& origin) const;

  const Selector& selector_;
  std::map<std::pair<IpAddress, UdpAddress>, Position>
      unread_;                  // In a row, but for a packet of each of a board's other lanes.
  std::size_t read_since_ = 0;  // Packets, since the last of those.
  std::optional<Origin> last_origin_;
  Round last_end_ = 0;
  RoundSet read_;  // By bytes, as is the next.
  RoundSet suspected_;
};

}  // namespace tidelock::radio
