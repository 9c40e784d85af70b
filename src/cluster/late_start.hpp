// Where a run began with new stages, if that was after round 0; see graph/late_start.hpp.
#pragma once

#include "core/fields.hpp"
#include "core/types.hpp"

namespace tidelock {

struct LateStart {
  Round cut = 0;     // Its nodes start there, with zeros on their links.
  Round begins = 0;  // The stages of its sources start then.
  Round from = 0;    // The first round of its outputs.
  TL_FIELDS(cut, begins, from)
  bool operator==(const LateStart&) const = default;
};

}  // namespace tidelock
