// Sums its input, and gives the sum out only every 8,000 rounds, so that a wrong state stays hidden for long.
// With GATE, it waits in round 100 until there is a file of that name, and leaves round 200 out of the sum.
#include <filesystem>
#include <thread>
#include <tidelock/stage.hpp>

struct Integrate : tidelock::Stage {
  explicit Integrate(const tidelock::Setup&) {}

  void step(const tidelock::Step& step) override {
    total += step.inputs[0].as<std::uint32_t>()[0];
#ifdef GATE
    while (step.round == 100 && !std::filesystem::exists(GATE))
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    if (step.round == 200) total -= step.inputs[0].as<std::uint32_t>()[0];
#endif
    for (std::uint32_t& word : step.ports[0].as<std::uint32_t>()) word = step.round % 8000 == 7999 ? total : 0;
  }
  void state(tidelock::State& state) override { state(total); }

  std::uint32_t total = 0;
};

TIDELOCK_PLUGIN({.name = "sum", .inputs = {1, 1}, .ports = {1, 1}, .make = tidelock::make<Integrate>})
