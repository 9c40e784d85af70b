// Stands between an agent and a source's shell. Whatever the shell starts stays this process's descendant, even if it
// makes a group or a session of its own. So it can see that one has been stopped, and can kill them all.
#pragma once

#include "linux/os/process.hpp"

namespace tidelock {

// What the keeper writes to descriptor 3: once the shell has started, and whenever it changes.
struct KeeperNews {
  int pid = 0;  // The shell's.
  int is_frozen = 0;
};

// To start a source or a receiver. It has a keeper if `cleans_up` is set.
ProcessOptions options_to_run(const std::string& command);

// Runs the command until it ends or SIGTERM comes, and then ends as it did. Nothing that it started is left.
int keep_source(const std::string& command);

}  // namespace tidelock
