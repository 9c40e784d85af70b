// Names one change to the cluster's records; see cluster/history.hpp.
#pragma once

#include <compare>
#include <cstdint>

#include "core/fields.hpp"

namespace tidelock {

using Sequence = std::uint64_t;  // Of a change.

struct Position {
  Sequence sequence = 0;
  std::uint64_t term = 0;  // Random.
  TL_FIELDS(sequence, term)
  auto operator<=>(const Position&) const = default;
};

}  // namespace tidelock
