// combine: adds up the results of engines that have the same channels, and each a slice of the time.
//
//   inputs  each engine's slice of an integration, all of one size
//   ports   their sum, the same on each
//   params  `channels`; `inputs`, how many the array has; `integration`; `lag`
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
      : lag_(setup.get("lag")),
        integration_(setup.get("integration")),
        sums_words_(baseline_count(setup.get("inputs")) * sizeof(Visibility) / sizeof(Word)),
        channel_words_(channel_result_bytes(setup.get("inputs")) / sizeof(Word)) {}

  void step(const Step& step) override {
    const std::span<Word> total = step.ports[0].as<Word>();
    const std::size_t first = (step.round - std::min(step.round, lag_)) % integration_ * total.size() % channel_words_;
    std::ranges::copy(step.inputs[0].as<Word>(), total.begin());
    for (const InputFrame& slice : step.inputs.subspan(1)) add(slice.as<Word>(), first, total);
    for (const PortFrame& port : step.ports.subspan(1)) std::ranges::copy(total, port.as<Word>().begin());
  }

 private:
  // A slice may begin anywhere in a channel's result, so `at` says which words are sums and which are counts.
  void add(std::span<const Word> slice, std::size_t at, std::span<Word> total) const {
    for (std::size_t i = 0; i < total.size(); ++i, at = at + 1 == channel_words_ ? 0 : at + 1) {
      const bool is_count = at >= sums_words_ || at % 3 == 2;
      total[i] = is_count ? total[i] + slice[i]
                          : std::bit_cast<Word>(std::bit_cast<float>(total[i]) + std::bit_cast<float>(slice[i]));
    }
  }

  const Round lag_;
  const Round integration_;
  const std::size_t sums_words_;
  const std::size_t channel_words_;
};

void check(const Setup& setup) {
  const auto fits = [&](std::size_t bytes) { return bytes == setup.input_bytes[0]; };
  require(std::ranges::all_of(setup.input_bytes, fits) && std::ranges::all_of(setup.port_bytes, fits),
          "give all its inputs and ports one frame size");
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
                     lag_parameter()},
          .check = check,
          .cost = cost,
          .make = make<RoundByRound<Combine>>,
          .most_rounds = kMostRounds};
}

}  // namespace tidelock::radio
