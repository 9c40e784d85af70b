#pragma once

#include "core/types.hpp"

namespace tidelock {

// How long this thread keeps a core that another wants; 0 for the kernel's default, which is some milliseconds. Its
// share of the core stays the same. Linux before 6.12 ignores it.
void ask_for_time_slice(Duration slice);

}  // namespace tidelock
