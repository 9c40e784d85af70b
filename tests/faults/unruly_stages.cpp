// Stages that break their side of the bargain.
#include <unistd.h>

#include <algorithm>
#include <tidelock/stage.hpp>

// Its output depends on which process it runs in.
struct Fickle : tidelock::Stage {
  explicit Fickle(const tidelock::Setup& /*setup*/) {}
  void step(const tidelock::Step& step) override { std::ranges::fill(step.ports[0].as<int>(), getpid()); }
};

struct Brittle : tidelock::Stage {
  explicit Brittle(const tidelock::Setup& /*setup*/) {}
  void step(const tidelock::Step& step) override {
    if (step.round == 777) throw std::runtime_error("the dish fell over");
    std::ranges::fill(step.ports[0].as<int>(), 0);
  }
};

TIDELOCK_PLUGIN({.name = "fickle", .make = tidelock::make<Fickle>},
                {.name = "brittle", .make = tidelock::make<Brittle>})
