#pragma once

namespace tidelock {

// From now on, what cannot be written to `stderr` is dropped, with no error and no SIGPIPE. A terminal that has gone or
// a log on a full disk must not end an observation. Call it before any thread is started, or any file opened.
void never_fail_on_messages();
// From now on, `stdout` waits for room even if it has been made non-blocking. Call it before anything is printed.
void let_output_wait();

}  // namespace tidelock
