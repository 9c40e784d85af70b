// Keeps a live stream that names no senders to the hosts with which it began.
//
// A stranger that sends while the antenna is silent looks just like the antenna at a new address. So once the stream is
// flowing, another host is taken only for another path: it must bring a datagram that one of those has brought too.
#pragma once

#include <vector>

#include "radio/packets/datagram.hpp"

namespace tidelock::radio {

class Senders {
 public:
  bool admits(const Datagram& datagram, Tally& tally);
  // Samples that the feed can use, and that nothing has contradicted. Half a second of those settles who sends it.
  void note_flow(const IpAddress& sender, double seconds);
  void note_contradiction();

 private:
  struct Fingerprint {
    std::size_t hash = 0;
    IpAddress sender;
  };

  bool is_settled() const;
  bool knows(const IpAddress& sender) const;

  std::vector<IpAddress> known_;
  double flowed_s_ = 0;
  std::vector<Fingerprint> recent_;  // By their hashes.
};

}  // namespace tidelock::radio
