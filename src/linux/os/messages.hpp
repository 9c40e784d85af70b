#pragma once

namespace tidelock {

// From now on, what cannot be written to `stderr` is dropped, with no error and no SIGPIPE. A terminal that has gone or
// a log on a full disk must not end an observation. Call it before any thread is started, or any file opened.
void never_fail_on_messages();

}  // namespace tidelock
