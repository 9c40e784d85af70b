// correlate: multiplies every input with every other, in some channels, and integrates.
//
//   inputs  Cell[channels][some inputs], or one of several `time_slices` of each cell
//   ports   a slice of the last integration, the same on each
//   params  `channels`; `integration`, in rounds; `lag`; `cell_rounds`: see cells.hpp; `exact`, for whole numbers
//           of 64 bits, which `combine` adds up
//
// A link carries one frame of one size in every round, so an integration, a result for each channel, leaves in
// slices while the next one is being summed. Integration n starts to leave in round
// lag + cell_rounds - 1 + (n + 1) * integration. Whatever room is left over is zeros.
#include <algorithm>
#include <cstring>
#include <tidelock/processor.hpp>

#include "radio/stages/cells.hpp"
#include "radio/stages/integrator.hpp"
#include "radio/stages/radio.hpp"
#include "radio/stages/round_by_round.hpp"

namespace tidelock::radio {
namespace {

class Correlate : public Stage {
 public:
  explicit Correlate(const Setup& setup)
      : lag_(first_cell_round(setup)),
        integration_(setup.get("integration")),
        time_slices_(time_slices(setup)),
        cell_rounds_(cell_rounds(setup)),
        width_(divide_up(setup.get("channels"), cell_rounds_)),
        is_exact_(value_or(setup, "exact", false)),
        inputs_(count_inputs(setup)),
        channels_(setup.get("channels"), Integrator(inputs_)) {}

  void step(const Step& step) override {
    for (std::size_t done = 0; done < step.rounds;) done += run(step, done);
  }

  void state(State& state) override {
    for (Integrator& channel : channels_) channel.state(state);
    state(leaving_);
  }

 private:
  // Runs the step's rounds from its frame `first` to the end of a batch, or of a long cell. Returns how many.
  std::size_t run(const Step& step, std::size_t first) {
    const std::size_t most = step.rounds - first;
    if (step.round + first < lag_) {
      const std::size_t rounds = std::min(most, lag_ - step.round - first);
      write_slices(step, first, rounds, 0);
      return rounds;
    }
    const std::size_t batch_cells = kBatchRounds * time_slices_;
    const std::size_t at = (step.round + first - lag_) % integration_;
    const std::size_t slot = at / cell_rounds_ % batch_cells;
    const std::size_t cells_left = std::min(batch_cells - slot, integration_ / cell_rounds_ - at / cell_rounds_);
    const bool is_long = cell_rounds_ > 1;
    const std::size_t rounds = std::min(most, is_long ? cell_rounds_ - at % cell_rounds_ : cells_left);
    const std::size_t cells = is_long ? 1 : rounds;
    const auto rest = std::span(channels_).subspan(std::min(at % cell_rounds_ * width_, channels_.size()));
    const std::span<Integrator> channels = rest.first(std::min(rounds * width_, rest.size()));

    write_slices(step, first, rounds, at);
    with_time_slices(time_slices_,
                     [&](auto slices) { collect<kSpectraPerRound / slices>(step, first, channels, slot, cells); });
    for (Integrator& channel : channels) {
      if (cells == cells_left) channel.add_batch((slot + cells) * kSpectraPerRound / time_slices_);
    }
    if (at + rounds == integration_) is_exact_ ? finish<ExactVisibility>() : finish<Visibility>();
    return rounds;
  }

  // From frame `first` on, each link has Cell[cells][channels][its inputs].
  template <std::size_t kSpectra>
  void collect(const Step& step, std::size_t first, std::span<Integrator> channels, std::size_t slot,
               std::size_t cells) const {
    constexpr std::size_t kBytes = kSpectra * sizeof(Sample);
    constexpr std::size_t kLinksAhead = 8;
    const std::span<const InputFrame> links = step.inputs;
    const std::size_t input_bytes = width_ * kBytes;
    const std::size_t bytes_ahead = std::min(cells * channels.size() * kBytes, sizeof(Series));
    for (std::size_t link = 0, first_input = 0; link < links.size(); ++link) {
      for (std::size_t byte = 0; byte < bytes_ahead && link + kLinksAhead < links.size(); byte += 64)
        __builtin_prefetch(links[link + kLinksAhead].later(first).data + byte);
      const InputFrame frame = links[link].later(first);
      // Most frames come straight from one filter bank, and a division costs more than copying them does.
      const std::size_t inputs = frame.size == input_bytes ? 1 : frame.size / input_bytes;
      const std::byte* from = frame.data;
      for (Integrator& channel : channels) {
        for (std::size_t input = first_input; input < first_input + inputs; ++input, from += kBytes) {
          auto* to = reinterpret_cast<std::byte*>(&channel.series(input)[slot * kSpectra]);
          for (std::size_t cell = 0; cell < cells; ++cell)
            std::memcpy(to + cell * kBytes, from + cell * frame.size, kBytes);
        }
      }
      first_input += inputs;
    }
  }

  template <class Baseline>
  void finish() {
    const std::size_t bytes = channel_result_bytes(inputs_) * (is_exact_ ? 2 : 1);
    leaving_.resize(channels_.size() * bytes);
    std::byte* result = leaving_.data();
    for (Integrator& channel : channels_) {
      const std::span baselines(reinterpret_cast<Baseline*>(result), baseline_count(inputs_));
      channel.finish(baselines,
                     {reinterpret_cast<decltype(Baseline::weight)*>(result + baselines.size_bytes()), inputs_});
      result += bytes;
    }
  }

  void write_slices(const Step& step, std::size_t first, std::size_t rounds, std::size_t index) const {
    for (const PortFrame& port : step.ports) {
      const std::size_t begin = std::min(index * port.size, leaving_.size());
      const std::size_t count = std::min(rounds * port.size, leaving_.size() - begin);
      std::fill(std::copy_n(leaving_.data() + begin, count, port.later(first).data), port.later(first + rounds).data,
                std::byte{});
    }
  }

  const Round lag_;
  const Round integration_;
  const std::size_t time_slices_;
  const std::size_t cell_rounds_;
  const std::size_t width_;  // Channels in each round.
  const bool is_exact_;
  const std::size_t inputs_;
  std::vector<Integrator> channels_;
  std::vector<std::byte> leaving_;
};

void check(const Setup& setup) {
  const std::size_t inputs = count_inputs(setup);
  require(inputs <= kMaxInputs, "give it at most " + std::to_string(kMaxInputs) + " antennas");
  const std::size_t least =
      (value_or(setup, "exact", false) ? 2 : 1) * slice_bytes(setup.get("channels"), inputs, setup.get("integration"));
  for (const std::size_t bytes : setup.port_bytes) {
    require(bytes >= least, "give each port a frame of " + std::to_string(least) + " bytes or more");
  }
}

Cost cost(const Setup& setup) {
  const std::size_t inputs = count_inputs(setup);
  const std::size_t channels = setup.get("channels");
  const std::size_t sums = channels * baseline_count(inputs);
  const auto padded = static_cast<double>(baseline_count(divide_up(inputs, kTileInputs) * kTileInputs));
  const double cell_ns = by_processor(setup, 32, 0.65, 0.15) * padded + 6 * static_cast<double>(inputs);
  return {.round_ns =
              cell_ns * static_cast<double>(channels) / static_cast<double>(cell_rounds(setup) * time_slices(setup)),
          .state_bytes = (value_or(setup, "exact", false) ? 48 : 36) * sums + channels * inputs * sizeof(Series)};
}

}  // namespace

StageType correlate_type() {
  return {.name = "correlate",
          .inputs = {1},
          .ports = {1},
          .params = {channels_parameter(),
                     time_slices_parameter(),
                     integration_parameter(),
                     lag_parameter(),
                     cell_rounds_parameter(),
                     {"exact", Kind::boolean, false}},
          .check = check,
          .cost = cost,
          .make = make<Correlate>,
          .most_rounds = kMostRounds};
}

}  // namespace tidelock::radio
