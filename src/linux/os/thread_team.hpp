// One thread for each core, to share out the iterations of a for_each(). They sleep between calls.
#pragma once

#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "linux/os/thread.hpp"

namespace tidelock {

class ThreadTeam {
 public:
  using Body = std::function<void(std::size_t)>;

  explicit ThreadTeam(std::size_t threads) {
    for (std::size_t i = 1; i < threads; ++i) helpers_.push_back(start_thread("team", [this] { help(); }));
  }

  ~ThreadTeam() {
    const std::lock_guard lock(mutex_);
    closing_ = true;
    begun_.notify_all();
  }

  // The caller works too, and never waits for a helper that has not woken up. Rethrows what `body` threw.
  void for_each(std::size_t count, const Body& body) {
    std::unique_lock lock(mutex_);
    body_ = &body;
    next_ = 0;
    count_ = unfinished_ = count;
    begun_.notify_all();
    work(lock);
    finished_.wait(lock, [this] { return unfinished_ == 0; });
    if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
  }

 private:
  void help() {
    std::unique_lock lock(mutex_);
    while (!closing_) {
      work(lock);
      begun_.wait(lock, [this] { return closing_ || next_ < count_; });
    }
  }

  void work(std::unique_lock<std::mutex>& lock) {
    while (next_ < count_) {
      const std::size_t index = next_++;
      std::exception_ptr error;
      lock.unlock();
      try {
        (*body_)(index);
      } catch (...) {
        error = std::current_exception();
      }
      lock.lock();
      if (error) error_ = error;
      if (--unfinished_ == 0) finished_.notify_one();
    }
  }

  std::mutex mutex_;  // Guards all but the threads.
  std::condition_variable begun_;
  std::condition_variable finished_;
  const Body* body_ = nullptr;
  std::size_t next_ = 0;
  std::size_t count_ = 0;
  std::size_t unfinished_ = 0;
  std::exception_ptr error_;
  bool closing_ = false;
  std::vector<std::jthread> helpers_;
};

}  // namespace tidelock
