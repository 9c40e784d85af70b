// A stage with a thread of its own, which keeps adding one to every cell of a large state and taking it off again.
// The cells are right only between passes. `guard` says how the stage makes sure of that: "mutex", "join" or "nothing".
#include <atomic>
#include <mutex>
#include <thread>
#include <tidelock/stage.hpp>

class Threaded : public tidelock::Stage {
 public:
  explicit Threaded(const tidelock::Setup& setup)
      : guard_(setup.get<std::string>("guard")), cells_(setup.get("cells")) {
    start();
  }

  void step(const tidelock::Step& step) override {
    if (step.round % 64 == 0) {
      between_passes([&] { total_ += cells_.front() + cells_.back() + ++cells_[step.round % cells_.size()]; });
    }
    for (std::uint32_t& word : step.ports[0].as<std::uint32_t>()) word = total_;
  }
  void state(tidelock::State& state) override {
    between_passes([&] { state(total_, cells_); });
  }

 private:
  void start() {
    worker_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        while (wanted_) std::this_thread::yield();
        const std::lock_guard lock(mutex_);
        for (const std::uint32_t change : {1U, ~0U}) {
          for (std::uint32_t& cell : cells_) std::atomic_ref(cell).store(cell + change, std::memory_order_relaxed);
        }
      }
    });
    passing();
  }

  // Until the thread is in the middle of a pass, which is the worst time for a checkpoint.
  void passing() {
    while (mutex_.try_lock()) {
      mutex_.unlock();
      std::this_thread::yield();
    }
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }

  void between_passes(const auto& action) {
    if (guard_ == "join") {
      worker_ = {};
      action();
      start();
    } else if (guard_ == "mutex") {
      wanted_ = true;
      (std::lock_guard(mutex_), action());
      wanted_ = false;
      passing();
    } else {
      action();
    }
  }

  std::string guard_;
  std::vector<std::uint32_t> cells_;
  std::uint32_t total_ = 0;
  std::mutex mutex_;
  std::atomic<bool> wanted_ = false;
  std::jthread worker_;
};

TIDELOCK_PLUGIN({.name = "threaded",
                 .ports = {1, 1},
                 .params = {{.name = "guard", .kind = tidelock::Kind::text}, {.name = "cells"}},
                 .make = tidelock::make<Threaded>})
