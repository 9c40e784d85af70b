// Senders that give a feed's station, but have been seen to send other samples than the feed's own for the same time.
// An address alone proves nothing: one digitiser may be heard by two paths, or come back under another.
#pragma once

#include <map>
#include <set>

#include "radio/packets/datagram.hpp"

namespace tidelock::radio {

class Rivals {
 public:
  static constexpr std::size_t kMost = 64;

  void note_own(const Samples& samples);
  void note_other(const Samples& samples);  // Of the same station and size.
  const std::set<IpAddress>& senders() const { return senders_; }

 private:
  struct Comparison {
    std::optional<Samples> kept;  // Of whichever of the two streams is ahead.
    int differences = 0;          // In a row.
    bool take(const Samples& samples);
  };

  std::map<IpAddress, Comparison> comparisons_;
  std::set<IpAddress> senders_;
};

}  // namespace tidelock::radio
