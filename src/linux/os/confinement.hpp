// Takes from this process, for good, all that it needs to do harm as its user, so that it may run a stranger's code.
#pragma once

#include <filesystem>

namespace tidelock {

// Afterwards it can compute, start threads, print, and list and read what lies in `folder` and the system's libraries.
// It can open nothing else, write no file, and reach no socket or other process. It must have one thread, and no secret
// in its memory. False if the kernel lacks Landlock or seccomp; then nothing may be run.
[[nodiscard]] bool confine_to(const std::filesystem::path& folder);

}  // namespace tidelock
