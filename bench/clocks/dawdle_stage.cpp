// Hands its input on, and takes its time about it: twice as long in some rounds, so that its speed has a clean step.
#include <chrono>
#include <cstring>
#include <tidelock/stage.hpp>

struct Dawdle : tidelock::Stage {
  explicit Dawdle(const tidelock::Setup& setup)
      : usual(setup.get("us")), slow_from(setup.get("slow_from")), slow_to(setup.get("slow_to")) {}

  void step(const tidelock::Step& step) override {
    const bool slow = step.round >= slow_from && step.round < slow_to;
    const auto until = std::chrono::steady_clock::now() + (slow ? 2 * usual : usual);
    std::memcpy(step.ports[0].data, step.inputs[0].data, step.ports[0].size);
    while (std::chrono::steady_clock::now() < until) continue;
  }

  std::chrono::microseconds usual;
  std::uint64_t slow_from;
  std::uint64_t slow_to;
};

TIDELOCK_PLUGIN({.name = "dawdle",
                 .inputs = {1, 1},
                 .params = {{.name = "us", .min = 0}, {.name = "slow_from", .min = 0}, {.name = "slow_to", .min = 0}},
                 .make = tidelock::make<Dawdle>})
