// The Loop on Linux. A turn waits for descriptors, then runs their callbacks, the timers that are due, the posted
// tasks, and last the tasks that asked for the turn's end.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <deque>
#include <map>
#include <mutex>
#include <random>
#include <span>

#include "core/loop.hpp"
#include "linux/os/fd.hpp"

namespace tidelock {

class Crew;
class EventLoop;
class WorkerPool;

// Reports a descriptor's events until destroyed, which is safe inside its callback.
// Declare it after the descriptor, so that it goes first.
class Watch {
 public:
  using Callback = std::function<void(std::uint32_t events)>;
  void set_events(std::uint32_t events);
  explicit operator bool() const { return entry_ != nullptr; }

 private:
  friend class EventLoop;
  struct Entry {
    EventLoop* loop;
    int fd;
    std::uint32_t events;
    std::shared_ptr<Callback> callback;
  };
  struct Unwatch {
    void operator()(Entry* entry) const;
  };
  std::unique_ptr<Entry, Unwatch> entry_;
};

// Must outlive everything that was handed it.
class EventLoop final : public Loop {
 public:
  EventLoop();
  ~EventLoop() override;

  // Until stop(). What a task throws comes out of here, and the other tasks wait for the next run().
  void run();
  // Ends the current or next run() after a whole turn. Any thread may call it.
  void stop();

  Time now() const override;
  Duration unix_time() const override;
  std::uint64_t random() override { return random_(); }
  void after(Duration delay, Task task) override;
  void post(Task task) override;
  bool would_share(std::size_t bytes) override;
  bool may_share = true;  // However busy it is.
  // For tests, which cannot count on being busy: the answer to that, in place of its own.
  std::function<bool()> shares_when;

  // Lets many small actions of one turn share a system call.
  void at_turn_end(Task task) { turn_end_.push_back(std::move(task)); }
  // `events` are epoll's, and level-triggered.
  [[nodiscard]] Watch watch(int fd, std::uint32_t events, Watch::Callback callback);
  // Blocks the signal in the calling thread. Other threads must block it too, as those of start_thread() do.
  void on_signal(int signal, Task task);

 private:
  friend class Watch;
  struct Signal {
    Fd fd;
    Watch watch;
  };

  void run_elsewhere(Task work, Task done) override;
  void run_beside(Task work, Task done) override;
  Duration prepare_to_sleep();
  void wait(Duration timeout);
  void run_watches();
  void run_timers();
  void run_posted();

  Fd epoll_;
  std::vector<epoll_event> events_ = std::vector<epoll_event>(256);
  std::span<epoll_event> ready_;      // Events of this turn that are still to be reported.
  std::multimap<Time, Task> timers_;  // Equal times keep their order.
  std::deque<Task> due_;
  std::deque<Task> turn_end_;
  std::mt19937_64 random_;
  std::map<int, Signal> signals_;
  Fd wake_;
  Watch wake_watch_;
  std::unique_ptr<WorkerPool> workers_;
  std::unique_ptr<Crew> crew_;
  bool stopping_ = false;

  std::mutex mutex_;  // Guards the two below.
  std::vector<Task> posted_;
  bool asleep_ = false;
};

}  // namespace tidelock
