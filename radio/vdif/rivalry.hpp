// Notices two streams that pass for one, by their having other samples for the same time. It asks nothing of who sent
// them, and prefers neither: both are in doubt for as long as they contradict each other.
#pragma once

#include <vector>

#include "core/buffer.hpp"
#include "radio/vdif/position.hpp"

namespace tidelock::radio {

class Rivalry {
 public:
  // Whether these values contradict earlier ones. The stream has been settled up to `reached`. Packets of one `source`
  // may be merely wrongly stamped, so it takes more of them to show a second stream.
  bool contradicts(Position position, ByteView values, Position reached, std::size_t source = 0);
  bool has_two_streams() const { return discord_ > kMostDiscord; }

 private:
  static constexpr std::int64_t kMostDiscord = 192;

  struct Fingerprint {
    Position position = kFar;
    std::int64_t count = 0;  // Of the packets before it.
    std::size_t source = 0;
    std::uint32_t checksum = 0;
  };

  std::vector<Fingerprint> recent_;  // By the packet's number.
  std::int64_t count_ = 0;
  std::int64_t discord_ = 0;  // Rises with each contradiction, and falls with each other packet.
};

}  // namespace tidelock::radio
