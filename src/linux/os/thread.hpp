#pragma once

#include <thread>

#include "core/loop.hpp"

namespace tidelock {

// A thread that blocks every signal, so that signals reach the loop that asked for them.
std::jthread start_thread(const char* name, Task body);
// One that nobody waits for. False if the process may have no more threads.
[[nodiscard]] bool start_detached(const char* name, Task body);

}  // namespace tidelock
