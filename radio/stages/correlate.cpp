// correlate: multiplies every input with every other, in some channels, and integrates.
//
//   inputs  Cell[channels][some inputs], or one of several `time_slices` of each cell
//   ports   a slice of the last integration, the same on each
//   params  `channels`; `integration`, in rounds; `lag`
//
// A link carries one frame of one size in every round, so an integration, a result for each channel, leaves in
// slices while the next one is being summed. Integration n starts to leave in round lag + (n + 1) * integration.
// Whatever room is left over is zeros.
#include <algorithm>
#include <cstring>

#include "radio/stages/cells.hpp"
#include "radio/stages/integrator.hpp"
#include "radio/stages/radio.hpp"
#include "radio/stages/round_by_round.hpp"

namespace tidelock::radio {
namespace {

class Correlate : public Stage {
 public:
  explicit Correlate(const Setup& setup)
      : lag_(setup.get("lag")),
        integration_(setup.get("integration")),
        time_slices_(time_slices(setup)),
        inputs_(count_inputs(setup)),
        channels_(setup.get("channels"), Integrator(inputs_)) {}

  void step(const Step& step) override {
    const Round round = step.round - std::min(step.round, lag_);
    for (const PortFrame& port : step.ports) write_slice(round % integration_, port.as<std::byte>());
    if (step.round < lag_) return;

    const std::size_t batch_rounds = kBatchRounds * time_slices_;
    with_time_slices(time_slices_,
                     [&](auto slices) { collect<kSpectraPerRound / slices>(step.inputs, round % batch_rounds); });
    if ((round + 1) % batch_rounds == 0) {
      for (Integrator& channel : channels_) channel.add_batch();
    }
    if ((round + 1) % integration_ == 0) finish();
  }

  void state(State& state) override {
    for (Integrator& channel : channels_) channel.state(state);
    state(leaving_);
  }

 private:
  template <std::size_t kSpectra>
  void collect(std::span<const InputFrame> frames, std::size_t slot) {
    constexpr std::size_t kBytes = kSpectra * sizeof(Sample);
    const std::size_t input_bytes = channels_.size() * kBytes;
    std::size_t first_input = 0;
    for (const InputFrame& frame : frames) {
      // Most frames come straight from one filter bank, and a division costs more than copying them does.
      const std::size_t width = frame.size == input_bytes ? 1 : frame.size / input_bytes;
      const std::byte* from = frame.data;
      for (Integrator& channel : channels_) {
        for (std::size_t input = first_input; input < first_input + width; ++input, from += kBytes) {
          std::memcpy(static_cast<void*>(&channel.series(input)[slot * kSpectra]), from, kBytes);
        }
      }
      first_input += width;
    }
  }

  void finish() {
    leaving_.resize(channels_.size() * channel_result_bytes(inputs_));
    std::byte* result = leaving_.data();
    for (Integrator& channel : channels_) {
      const std::span baselines(reinterpret_cast<Visibility*>(result), baseline_count(inputs_));
      channel.finish(baselines, {reinterpret_cast<std::uint32_t*>(result + baselines.size_bytes()), inputs_});
      result += channel_result_bytes(inputs_);
    }
  }

  void write_slice(std::size_t index, std::span<std::byte> slice) const {
    const std::size_t begin = std::min(index * slice.size(), leaving_.size());
    const std::size_t count = std::min(slice.size(), leaving_.size() - begin);
    std::fill(std::copy_n(leaving_.data() + begin, count, slice.begin()), slice.end(), std::byte{});
  }

  const Round lag_;
  const Round integration_;
  const std::size_t time_slices_;
  const std::size_t inputs_;
  std::vector<Integrator> channels_;
  std::vector<std::byte> leaving_;
};

void check(const Setup& setup) {
  const std::size_t inputs = count_inputs(setup);
  require(inputs <= kMaxInputs, "give it at most " + std::to_string(kMaxInputs) + " antennas");
  require(setup.get("integration") % (kBatchRounds * time_slices(setup)) == 0,
          "make integration a multiple of 8 rounds for each time slice");
  const std::size_t least = slice_bytes(setup.get("channels"), inputs, setup.get("integration"));
  for (const std::size_t bytes : setup.port_bytes) {
    require(bytes >= least, "give each port a frame of " + std::to_string(least) + " bytes or more");
  }
}

Cost cost(const Setup& setup) {
  const std::size_t inputs = count_inputs(setup);
  const std::size_t channels = setup.get("channels");
  const std::size_t sums = channels * baseline_count(inputs);
  return {.round_ns = (0.2 * static_cast<double>(sums) + 12 * static_cast<double>(channels * inputs)) /
                      static_cast<double>(time_slices(setup)),
          .state_bytes = 36 * sums + channels * inputs * sizeof(Series)};
}

}  // namespace

StageType correlate_type() {
  return {.name = "correlate",
          .inputs = {1},
          .ports = {1},
          .params = {channels_parameter(), time_slices_parameter(), integration_parameter(), lag_parameter()},
          .check = check,
          .cost = cost,
          .make = make<RoundByRound<Correlate>>,
          .most_rounds = kMostRounds};
}

}  // namespace tidelock::radio
