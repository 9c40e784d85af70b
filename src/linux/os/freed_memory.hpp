// With keep_freed_memory(), each thread would hold for ever as much as its worst moment took, so an agent would grow
// with every larger stumble. Now and then it therefore gives all that back. See journal/testing/an-hour-of-faults.md.
#pragma once

#include "core/types.hpp"

namespace tidelock {

inline constexpr Duration kGiveBackPeriod = 60s;

// All that is free in the process, but for the ends of other threads' heaps. It may take milliseconds.
void give_back_freed_memory();
// The end of the calling thread's.
void give_back_end_of_heap();

}  // namespace tidelock
