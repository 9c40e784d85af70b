// Time, as the protocols are handed it. Everything that one loop runs, runs on one thread, one task at a time.
#pragma once

#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "core/types.hpp"

namespace tidelock {

using Task = std::function<void()>;

class Loop {
 public:
  virtual ~Loop() = default;

  virtual Time now() const = 0;            // Never goes back.
  virtual Duration unix_time() const = 0;  // May jump either way.
  virtual std::uint64_t random() = 0;

  virtual void after(Duration delay, Task task) = 0;
  // Runs tasks in the order given. The one call that other threads may make.
  virtual void post(Task task) = 0;

  // For a job that would keep the loop from its heartbeats and frames. `work` runs elsewhere, so it may touch only what
  // it owns or what nothing changes. `done` gets its result on the loop, and what it threw is thrown there instead.
  template <class Work, class Done>
  void offload(Work work, Done done) {
    hand_over(&Loop::run_elsewhere, std::move(work), std::move(done));
  }

  // Whether the loop is so busy that a short job on that many bytes had better be done on another core.
  virtual bool would_share(std::size_t bytes) = 0;
  // For such a job, under the rules of offload(). Jobs run side by side, and may end in any order.
  template <class Work, class Done>
  void share(Work work, Done done) {
    hand_over(&Loop::run_beside, std::move(work), std::move(done));
  }
  // The same if it would share them. Otherwise both run inside the call.
  template <class Work, class Done>
  void do_or_share(std::size_t bytes, Work work, Done done) {
    would_share(bytes) ? share(std::move(work), std::move(done)) : done(work());
  }

 private:
  template <class Work, class Done>
  void hand_over(void (Loop::*run)(Task, Task), Work work, Done done) {
    struct Job {
      Work work;
      Done done;
      std::optional<std::invoke_result_t<Work&>> result;
      std::exception_ptr error;
    };
    const auto job = std::make_shared<Job>(Job{std::move(work), std::move(done), {}, {}});
    const auto try_it = [job] {
      try {
        job->result.emplace(job->work());
      } catch (...) {
        job->error = std::current_exception();
      }
    };
    (this->*run)(try_it, [job] {
      if (job->error) std::rethrow_exception(job->error);
      job->done(std::move(*job->result));
    });
  }

  virtual void run_elsewhere(Task work, Task done) = 0;
  virtual void run_beside(Task work, Task done) = 0;
};

// Drops the callbacks of an object that is gone. Make it a member, and wrap whatever captures `this`.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <class Callback>
  auto guard(Callback callback) const {
    return [alive = std::weak_ptr(token_), callback = std::move(callback)](auto&&... arguments) mutable {
      if (!alive.expired()) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }
  // Drops the callbacks wrapped so far.
  void renew() { token_ = std::make_shared<char>(); }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

// Runs a task again and again, until destroyed.
class Ticker {
 public:
  Ticker(Loop& loop, Duration period, Task task) : loop_(loop), period_(period), task_(std::move(task)) { arm(); }
  void set_period(Duration period) {
    if (std::exchange(period_, period) <= period) return;
    life_.renew();
    arm();
  }

 private:
  void arm() {
    loop_.after(period_, life_.guard([this] {
      arm();
      Task{task_}();  // A copy, since the task may destroy this.
    }));
  }

  Loop& loop_;
  Duration period_;
  Task task_;
  Lifetime life_;
};

}  // namespace tidelock
