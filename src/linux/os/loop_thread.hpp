#pragma once

#include "linux/os/event_loop.hpp"
#include "linux/os/thread.hpp"

namespace tidelock {

// Runs a loop on a thread of its own until destroyed. What was posted by then still runs.
class LoopThread {
 public:
  LoopThread(const char* name, EventLoop& loop) : loop_(loop), thread_(start_thread(name, [&loop] { loop.run(); })) {}
  ~LoopThread() {
    loop_.post([&loop = loop_] { loop.stop(); });
  }

 private:
  EventLoop& loop_;
  std::jthread thread_;
};

}  // namespace tidelock
