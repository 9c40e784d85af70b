// Where the kernel refuses memory, as under `ulimit -v` or without overcommit, any `new` on any thread may fail, and
// few of them could be undone. So the process holds some address space that it never touches, and gives that up
// instead. Once it is spent, the thread that asks waits, which to the cluster is a pause like any other.
#pragma once

#include "core/types.hpp"

namespace tidelock {

inline constexpr Duration kReservePeriod = 1s;

// Takes as much of the reserve as is missing and can be had. Call it at the start, and then at that period.
void keep_memory_in_reserve();

}  // namespace tidelock
