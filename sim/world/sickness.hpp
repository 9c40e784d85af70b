// How one computer is slower than the weather makes them all. The defaults are good health.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "core/types.hpp"
#include "world/random.hpp"

namespace tidelock::sim {

class Sickness {
 public:
  std::uint64_t card_bytes_per_second = 0;  // For all its connections together, in and out; 0 for no limit.
  std::uint64_t port_bytes_per_second = 0;  // Likewise, for what it is sent.
  Duration delay{};                         // Of all that it sends.
  Duration report_delay{};                  // Of what it sends on the control lane.
  double loss = 0;                          // Of what it sends, which is sent again after a timeout.
  Duration disk_step{};                     // Added to each, and they take turns.
  double slowdown = 1;                      // Of its nodes' rounds.
  // Of each of its connections to the computer with that index.
  std::map<std::size_t, std::uint64_t> path_bytes_per_second;

  // When a message that is next on its connection at `start` has passed the card. Busy connections share it equally.
  Time through_card(const void* connection, std::size_t bytes, Time start, Time now) {
    if (card_bytes_per_second == 0) return start;
    std::erase_if(busy_, [&](const auto& each) { return each.second <= now || each.first == connection; });
    const Time end = start + Duration(bytes * (busy_.size() + 1) * 1'000'000'000 / card_bytes_per_second);
    return busy_.emplace_back(connection, end).second;
  }

  // The same for the switch's port that leads to this computer. It has one queue, so a small message waits for all
  // that came before it.
  Time through_port(std::size_t bytes, Time start, Time now) {
    if (port_bytes_per_second == 0) return start;
    port_busy_until_ = std::max(port_busy_until_, now) + Duration(bytes * 1'000'000'000 / port_bytes_per_second);
    return std::max(start, port_busy_until_);
  }

  Duration draw_delay(Random& random) const { return delay + (loss > 0 && random.chance(loss) ? 200ms : 0ms); }

  Duration wait_for_disk(Time now) {
    if (disk_step == 0ns) return 0ns;
    disk_busy_until_ = std::max(disk_busy_until_, now) + disk_step;
    return disk_busy_until_ - now;
  }

 private:
  std::vector<std::pair<const void*, Time>> busy_;
  Time port_busy_until_{};
  Time disk_busy_until_{};
};

}  // namespace tidelock::sim
