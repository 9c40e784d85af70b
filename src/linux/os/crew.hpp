// The threads that do a loop's work on bytes, while there is too much of it for one core. Until then the loop does it
// all itself, which spares two wake-ups for each job. See journal/frames/one-loop-many-cores.md.
#pragma once

#include "linux/os/worker_pool.hpp"

namespace tidelock {

// Only the loop's thread may call it.
class Crew {
 public:
  explicit Crew(Loop& loop);

  // With that many cores in use by the loop and its crew together.
  static bool is_needed_at(double cores, bool was_needed);
  bool is_needed();
  void run(Task work, Task done);

 private:
  Loop& loop_;
  bool is_needed_ = false;
  Time weighed_at_;
  Duration own_cpu_;     // The loop's thread's, at that time.
  Duration lent_cpu_{};  // That jobs have taken since.
  WorkerPool threads_;
};

}  // namespace tidelock
