// combine: adds up the results of engines that have the same channels, and each a slice of the time.
//
//   inputs  each engine's slice of an integration, all of one size
//   ports   their sum, the same on each
//   params  `channels`; `inputs`, how many the array has; `integration`; `lag`; `cell_rounds`
//
// Engines that are `exact` have frames of twice the ports' size. Their sum is rounded once, and so has the bits that
// one engine would have given. Other engines have rounded already.
#include <algorithm>
#include <bit>

#include "radio/stages/cells.hpp"
#include "radio/stages/integrator.hpp"
#include "radio/stages/radio.hpp"
#include "radio/stages/round_by_round.hpp"

namespace tidelock::radio {
namespace {

using Word = std::uint32_t;

class Combine : public Stage {
 public:
  explicit Combine(const Setup& setup)
      : lag_(first_cell_round(setup)),
        integration_(setup.get("integration")),
        sums_words_(baseline_count(setup.get("inputs")) * sizeof(Visibility) / sizeof(Word)),
        channel_words_(channel_result_bytes(setup.get("inputs")) / sizeof(Word)) {}

  void step(const Step& step) override {
    const std::span<Word> total = step.ports[0].as<Word>();
    const std::size_t first = (step.round - std::min(step.round, lag_)) % integration_ * total.size() % channel_words_;
    if (step.inputs[0].size == step.ports[0].size) {
      std::ranges::copy(step.inputs[0].as<Word>(), total.begin());
      for (const InputFrame& slice : step.inputs.subspan(1)) add(slice.as<Word>(), first, total);
    } else {
      add_exactly(step.inputs, first, total);
    }
    for (const PortFrame& port : step.ports.subspan(1)) std::ranges::copy(total, port.as<Word>().begin());
  }

 private:
  // A slice may begin anywhere in a channel's result, so `at` says which words are sums and which are counts.
  bool is_count(std::size_t at) const { return at >= sums_words_ || at % 3 == 2; }
  std::size_t after(std::size_t at) const { return at + 1 == channel_words_ ? 0 : at + 1; }

  void add_exactly(std::span<const InputFrame> slices, std::size_t at, std::span<Word> total) const {
    for (std::size_t i = 0; i < total.size(); ++i, at = after(at)) {
      std::uint64_t sum = 0;  // Unsigned, so that frames which no engine made can only wrap.
      for (const InputFrame& slice : slices) sum += slice.as<std::uint64_t>()[i];
      total[i] = is_count(at) ? static_cast<Word>(sum)
                              : std::bit_cast<Word>(static_cast<float>(static_cast<std::int64_t>(sum)));
    }
  }

  void add(std::span<const Word> slice, std::size_t at, std::span<Word> total) const {
    for (std::size_t i = 0; i < total.size(); ++i, at = after(at)) {
      total[i] = is_count(at) ? total[i] + slice[i]
                              : std::bit_cast<Word>(std::bit_cast<float>(total[i]) + std::bit_cast<float>(slice[i]));
    }
  }

  const Round lag_;
  const Round integration_;
  const std::size_t sums_words_;
  const std::size_t channel_words_;
};

void check(const Setup& setup) {
  const auto all_are = [](const std::vector<std::size_t>& sizes, std::size_t bytes) {
    return std::ranges::count(sizes, bytes) == std::ssize(sizes);
  };
  const std::size_t bytes = setup.port_bytes[0];
  require(
      all_are(setup.port_bytes, bytes) && (all_are(setup.input_bytes, bytes) || all_are(setup.input_bytes, 2 * bytes)),
      "give all its ports one frame size, and its inputs the same, or twice that if the engines are exact");
  cell_rounds(setup);
}

Cost cost(const Setup& setup) {
  return {.round_ns = 0.5 * static_cast<double>(setup.input_bytes.size() * setup.input_bytes[0])};
}

}  // namespace

StageType combine_type() {
  return {.name = "combine",
          .inputs = {1},
          .ports = {1},
          .params = {channels_parameter(),
                     {"inputs", Kind::integer, std::nullopt, 1, kMaxInputs},
                     integration_parameter(),
                     lag_parameter(),
                     cell_rounds_parameter()},
          .check = check,
          .cost = cost,
          .make = make<RoundByRound<Combine>>,
          .most_rounds = kMostRounds};
}

}  // namespace tidelock::radio
