// Steps one stage by hand. It needs only the public header, so the benchmarks and the clang build use it too.
#pragma once

#include <cstring>
#include <random>

#include "radio/stages/frames.hpp"
#include "radio/stages/radio.hpp"

namespace tidelock::radio {

using Params = std::map<std::string, Value>;

class Rig {
 public:
  Rig(const StageType& type, Setup setup, std::size_t rounds = 1) : rounds_(rounds) {
    for (const Parameter& parameter : type.params) {
      if (parameter.fallback) setup.params.emplace(parameter.name, *parameter.fallback);
    }
    type.check(setup);
    stage_ = type.make(setup);
    for (const std::size_t bytes : setup.input_bytes) inputs_.push_back({allocate(bytes), bytes});
    for (const std::size_t bytes : setup.port_bytes) ports_.push_back({allocate(bytes), bytes});
  }

  // These two have the frames of all the rounds of a step.
  template <class T>
  std::span<T> input(std::size_t index = 0) {
    return PortFrame{const_cast<std::byte*>(inputs_[index].data), rounds_ * inputs_[index].size}.as<T>();
  }
  template <class T>
  std::span<T> port(std::size_t index = 0) {
    return PortFrame{ports_[index].data, rounds_ * ports_[index].size}.as<T>();
  }
  void step() {
    stage_->step({round, inputs_, ports_, rounds_});
    round += rounds_;
  }
  Stage& stage() { return *stage_; }

  Round round = 0;

 private:
  struct alignas(64) Line {
    std::byte bytes[64];
  };
  std::byte* allocate(std::size_t bytes) {
    return memory_.emplace_back(divide_up(rounds_ * bytes, sizeof(Line))).front().bytes;
  }

  std::size_t rounds_;
  std::unique_ptr<Stage> stage_;
  std::vector<std::vector<Line>> memory_;
  std::vector<InputFrame> inputs_;
  std::vector<PortFrame> ports_;
};

// An antenna 300 m from the middle of a site in the Karoo, with 40.96 MHz around 1.4 GHz.
inline Params antenna_params(Params params) {
  const std::vector<double> ephemeris = {2.65e-3, 3.1e-5, -4e-8, -9.9e-5, -1.6e-5, -7e-6,
                                         2.66e-3, 3.2e-5, -5e-8, -9.8e-5, -1.7e-5, -8e-6};
  params.insert({{"position", std::vector{250.0, -170.0, 3.0}},
                 {"site", std::vector{-30.7, 21.4, 1050.0}},
                 {"schedule", "0 target field 100 -45"},
                 {"integration", 8},
                 {"dut1", 0.1},
                 {"polar_motion", std::vector{0.1, 0.3}},
                 {"ephemeris", ephemeris},
                 {"start", 1798761600},
                 {"frequency", 1.4e9},
                 {"bandwidth", 40.96e6},
                 {"input", 0}});
  return params;
}

// Uniform from -limit to limit. The standard fixes this engine's values, but not those of its distributions.
inline void randomise(std::span<Sample> samples, std::mt19937& random, int limit) {
  const auto part = [&] { return static_cast<std::int8_t>(static_cast<int>(random() % (2 * limit + 1)) - limit); };
  for (Sample& sample : samples) sample = {part(), part()};
}

}  // namespace tidelock::radio
