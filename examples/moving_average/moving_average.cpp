#include <tidelock/stage.hpp>

// Smooths each sample over the rounds: the average moves 1/2^shift of the way to every new value.
struct MovingAverage : tidelock::Stage {
  explicit MovingAverage(const tidelock::Setup& setup) : shift(setup.get("shift")), average(setup.port_bytes[0] / 4) {}

  void step(const tidelock::Step& step) override {
    const auto in = step.inputs[0].as<std::int32_t>();
    const auto out = step.ports[0].as<std::int32_t>();
    for (std::size_t i = 0; i < in.size(); ++i) out[i] = average[i] += (std::int64_t{in[i]} - average[i]) >> shift;
  }
  void state(tidelock::State& state) override { state(average); }

  static void check(const tidelock::Setup& setup) {
    tidelock::require(setup.input_bytes == setup.port_bytes, "give its input and its port the same frame size");
  }

  std::int64_t shift;
  std::vector<std::int32_t> average;
};

TIDELOCK_PLUGIN({.name = "moving_average",
                 .inputs = {1, 1},
                 .ports = {1, 1},
                 .params = {{.name = "shift", .min = 0, .max = 31}},
                 .check = MovingAverage::check,
                 .make = tidelock::make<MovingAverage>})
