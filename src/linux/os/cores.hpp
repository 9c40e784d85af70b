// The cores that this process was given when it started.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace tidelock {

std::uint32_t usable_cores();
// The same for all processes that have the same cores of the same running kernel, and never 0.
std::uint64_t name_of_cores();
// `index` counts among the usable cores. A failure is ignored: it can only cost time.
void pin_to_core(pid_t process, std::uint32_t index);
void unpin(pid_t process);

}  // namespace tidelock
