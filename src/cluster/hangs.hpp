// How often a node has been stuck since its checkpoint. Each time earns it more patience, wherever it runs next.
#pragma once

#include <algorithm>
#include <map>

#include "core/wire.hpp"

namespace tidelock {

struct Hangs {
  Round cut = 0;
  std::uint8_t outside_step = 0;
  std::map<Round, std::uint8_t> in_rounds;  // Those that a rewind may yet go through.
  TL_FIELDS(cut, outside_step, in_rounds)
  bool operator==(const Hangs&) const = default;

  bool empty() const { return outside_step == 0 && in_rounds.empty(); }

  void start_from(Round checkpoint) {
    if (checkpoint <= cut) return;
    cut = checkpoint;
    outside_step = 0;
    in_rounds.erase(in_rounds.begin(), in_rounds.lower_bound(cut));
  }

  void raise_to(Hangs other) {
    start_from(other.cut);
    other.start_from(cut);
    outside_step = std::max(outside_step, other.outside_step);
    for (const auto& [round, count] : other.in_rounds) in_rounds[round] = std::max(in_rounds[round], count);
  }
};

}  // namespace tidelock
