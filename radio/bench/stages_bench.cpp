// Whole stages, as the runtime steps them, on one core and with each set of kernels that it can run.
#include <benchmark/benchmark.h>

#include <cstdlib>

#include "radio/stages/kernels/kernels.hpp"
#include "radio/tests/unit/rig.hpp"

namespace tidelock::radio {
namespace {

constexpr std::size_t kFrameBytes = 4096;

void time_rounds(benchmark::State& state, Rig& rig, std::size_t inputs) {
  std::mt19937 random;
  for (std::size_t input = 0; input < inputs; ++input) randomise(rig.input<Sample>(input), random, 30);
  for (auto _ : state) rig.step();
}

void sky(benchmark::State& state) {
  const std::vector<double> sources = {100, -45, 0.2, 0, 0, 0, 100.1, -45, 0.1, 0, 0, 0, 100, -45.1, 0.1, 0, 0, 0};
  Rig rig(sky_type(), {antenna_params({{"sources", sources}}), {}, {kFrameBytes}});
  time_rounds(state, rig, 0);
}

void filter_bank(benchmark::State& state) {
  Rig rig(filter_bank_type(), {antenna_params({{"lag", 0}, {"taps", state.range(0)}}), {kFrameBytes}, {kFrameBytes}});
  time_rounds(state, rig, 1);
}

void fast_fringe(benchmark::State& state) {
  const Params params = {{"lag", 0}, {"position", std::vector{6000.0, 0.0, 0.0}}, {"frequency", 2e11}};
  Rig rig(filter_bank_type(), {antenna_params(params), {kFrameBytes}, {kFrameBytes}});
  time_rounds(state, rig, 1);
}

void long_transform(benchmark::State& state) {
  const std::int64_t rounds = state.range(0) / 128;
  const Params params = {{"lag", 0}, {"cell_rounds", rounds}, {"integration", rounds}, {"frequency", 150e6}};
  Rig rig(filter_bank_type(), {antenna_params(params), {kFrameBytes}, {kFrameBytes}});
  time_rounds(state, rig, 1);
}

void made_spectra(benchmark::State& state) {
  const Params params = {{"lag", 0}, {"channelised", true}, {"max_delay", 0}};
  Rig rig(filter_bank_type(), {antenna_params(params), {kFrameBytes}, {kFrameBytes}});
  time_rounds(state, rig, 1);
}

void split(benchmark::State& state) {
  const std::vector<std::size_t> lanes(64, kFrameBytes);
  Rig rig(split_type(), {{{"inputs", 16}, {"block", state.range(0)}}, {lanes.size() * kFrameBytes}, lanes});
  time_rounds(state, rig, 1);
}

void kurtosis(benchmark::State& state) {
  Rig rig(filter_bank_type(), {antenna_params({{"lag", 0}, {"kurtosis", 10.0}}), {kFrameBytes}, {kFrameBytes}});
  time_rounds(state, rig, 1);
}

void tied_beam(benchmark::State& state) {
  const std::size_t inputs = state.range(0);
  const Params params = {{"directions", std::vector{100.1, -45.0}},
                         {"positions", std::vector(3 * inputs, 100.0)},
                         {"channels", state.range(1)},
                         {"first_channel", 0},
                         {"band_channels", 128},
                         {"held_back", 0},
                         {"average", 16},
                         {"lag", 0}};
  Rig rig(tied_beam_type(),
          {antenna_params(params), {state.range(1) * inputs * sizeof(Cell)}, {state.range(1) * sizeof(float)}});
  time_rounds(state, rig, 1);
}

void corner_turn(benchmark::State& state) {
  const std::vector<std::size_t> frames(16, kFrameBytes);
  Rig rig(corner_turn_type(), {{{"channels", 128}}, frames, frames});
  time_rounds(state, rig, frames.size());
}

// Counts the products that are wanted, not those that fill up a tile. The time includes flags, carries and slices.
void correlate(benchmark::State& state) {
  constexpr std::int64_t kIntegration = 2000;
  const std::size_t inputs = state.range(0);
  const std::size_t sums = state.range(1) * baseline_count(inputs);
  Rig rig(correlate_type(), {{{"channels", state.range(1)}, {"integration", kIntegration}, {"lag", 0}},
                             {state.range(1) * inputs * sizeof(Cell)},
                             {slice_bytes(state.range(1), inputs, kIntegration)}});
  time_rounds(state, rig, 1);
  state.counters["multiply_adds"] = {static_cast<double>(sums * kSpectraPerRound),
                                     benchmark::Counter::kIsIterationInvariantRate};
}

benchmark::internal::Benchmark* add(const std::string& name, const Kernels& kernels, void (*run)(benchmark::State&)) {
  const std::string set(kernels.name);
  const auto with_kernels = [=](benchmark::State& state) {
    setenv("TIDELOCK_KERNELS", set.c_str(), 1);
    run(state);
  };
  return benchmark::RegisterBenchmark((name + "/" + set).c_str(), with_kernels)->Unit(benchmark::kMicrosecond);
}

}  // namespace
}  // namespace tidelock::radio

int main(int argc, char** argv) {
  using namespace tidelock::radio;
  for (const Kernels* kernels : usable_kernels()) {
    add("sky", *kernels, sky);
    add("filter_bank", *kernels, filter_bank)->ArgName("taps")->Arg(4)->Arg(16);
    add("filter_bank_with_fast_fringe", *kernels, fast_fringe);
    add("filter_bank", *kernels, long_transform)->ArgName("channels")->Arg(4096)->Arg(32768);
    add("filter_bank_with_kurtosis", *kernels, kurtosis);
    add("tied_beam", *kernels, tied_beam)->ArgNames({"inputs", "channels"})->Args({8, 128})->Args({512, 1});
    add("correlate", *kernels, correlate)
        ->ArgNames({"inputs", "channels"})
        ->Args({8, 128})
        ->Args({512, 1})
        ->Args({512, 4});
  }
  add("corner_turn", kScalarKernels, corner_turn);
  add("split", kScalarKernels, split)->Arg(1)->Arg(16)->Arg(256);
  add("made_spectra", kScalarKernels, made_spectra);
  benchmark::Initialize(&argc, argv);
  benchmark::RunSpecifiedBenchmarks();
}
