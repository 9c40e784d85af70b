#include "agent/cell/watchers.hpp"

#include <algorithm>

namespace tidelock {

std::vector<MachineId> choose_watchers(MachineId self, const std::string& rack,
                                       const std::map<MachineId, Machine>& peers) {
  const auto rank = [&](MachineId peer) {
    constexpr std::uint64_t kOdd = 0x9E3779B97F4A7C15;
    const std::uint64_t lot = (std::uint64_t{std::min(self, peer)} << 32 | std::max(self, peer)) * kOdd;
    return std::pair(!rack.empty() && peers.at(peer).rack == rack, (lot ^ lot >> 32) * kOdd);
  };
  std::vector<MachineId> watchers;
  for (const auto& [peer, machine] : peers) watchers.push_back(peer);
  std::erase(watchers, self);
  std::ranges::sort(watchers, {}, rank);
  watchers.resize(std::min(watchers.size(), kWatchers));
  return watchers;
}

}  // namespace tidelock
