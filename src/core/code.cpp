#include "core/code.hpp"

namespace tidelock {

// After a power cut a seal sets two denials aside, as those disks may be old, and needs two more. So it must hear four
// members, and with a fifth it can do without any one. The head leaves out only the slowest, or two would be too few.
Code Code::in_whole_copies() const {
  constexpr Code kFiveCopies{1, 4, 5};
  static_assert(kFiveCopies.n <= kLeastCoded);
  return is_mirror() ? *this : kFiveCopies;
}

}  // namespace tidelock
