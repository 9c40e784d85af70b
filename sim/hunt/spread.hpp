// Which machines have which shards of one round. The referee's own reckoning, apart from the system's.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <string>

#include "core/code.hpp"

namespace tidelock::sim {

using Machines = std::uint32_t;  // A bit for each.
inline Machines bit_of(const std::string& machine) { return 1U << std::stoul(machine.substr(1)); }

struct Spread {
  std::array<Machines, Code::kWidest + 1> on{};  // By shard.

  Machines machines() const {
    Machines all = 0;
    for (const Machines each : on) all |= each;
    return all;
  }

  // Whether it can still be read once `gone` are, and any `losses` more.
  bool survives(std::size_t k, std::size_t losses, Machines gone = 0) const {
    const std::size_t shards = std::count_if(on.begin() + 1, on.end(), [&](Machines each) { return each & ~gone; });
    if ((on[kWhole] & ~gone) == 0 && shards < k) return false;
    for (Machines left = losses == 0 ? 0 : machines() & ~gone; left != 0; left &= left - 1) {
      if (!survives(k, losses - 1, gone | 1U << std::countr_zero(left))) return false;
    }
    return true;
  }
};

}  // namespace tidelock::sim
