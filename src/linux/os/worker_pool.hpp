// Threads for calls that block. They start on demand, since hundreds of agents may share a host.
#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>

#include "linux/os/thread.hpp"

namespace tidelock {

class WorkerPool {
 public:
  WorkerPool(Loop& loop, const char* name, std::size_t max_threads)
      : loop_(loop), name_(name), max_threads_(max_threads) {}
  // Waits for the work that has begun, and drops the rest and all callbacks.
  ~WorkerPool();

  // Runs `work`, which must not throw, on a worker, and then `done(result)` on the loop. Both are destroyed on the
  // loop.
  template <class Work, class Done>
  void submit(Work work, Done done) {
    auto result = std::make_shared<std::invoke_result_t<Work>>();
    enqueue({[result, work = std::move(work)]() mutable { *result = work(); },
             life_.guard([result, done = std::move(done)]() mutable { done(std::move(*result)); })});
  }

  // How long ago the oldest unfinished work began, or zero.
  Duration longest_at_work();

 private:
  struct Job {
    Task work;
    Task done;
  };
  void enqueue(Job job);
  void serve();

  Loop& loop_;
  const char* name_;
  std::size_t max_threads_;
  Lifetime life_;
  std::vector<std::jthread> threads_;

  std::mutex mutex_;  // Guards all below.
  std::condition_variable changed_;
  std::deque<Job> jobs_;
  std::list<std::chrono::steady_clock::time_point> busy_;  // Since when, for each job under way. Oldest first.
  bool closing_ = false;
};

}  // namespace tidelock
