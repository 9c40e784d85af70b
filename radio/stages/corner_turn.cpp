// corner_turn: from all channels of a few inputs on each link, to a few channels of all inputs.
//
//   inputs  Cell[channels][some inputs]
//   ports   Cell[some channels][all inputs]: each takes the next channels, as many as its frame holds.
//           After the last channel comes the first again, so that several nodes can have the same.
//   params  `channels`
#include <algorithm>
#include <numeric>

#include "radio/stages/cells.hpp"
#include "radio/stages/radio.hpp"
#include "radio/stages/round_by_round.hpp"

namespace tidelock::radio {
namespace {

class CornerTurn : public Stage {
 public:
  explicit CornerTurn(const Setup& setup) : channels_(setup.get("channels")), inputs_(count_inputs(setup)) {
    for (const std::size_t bytes : setup.input_bytes) widths_.push_back(bytes / sizeof(Cell) / setup.get("channels"));
  }

  void step(const Step& step) override {
    std::size_t channel = 0;
    for (const PortFrame& port : step.ports) {
      channel %= channels_;
      Cell* to = port.as<Cell>().data();
      for (const std::size_t end = channel + port.size / sizeof(Cell) / inputs_; channel < end; ++channel) {
        for (std::size_t link = 0; link < widths_.size(); ++link) {
          const Cell* from = &step.inputs[link].as<Cell>()[channel * widths_[link]];
          // A call to memcpy costs more than copying one cell does.
          if (widths_[link] == 1) {
            *to++ = *from;
          } else {
            to = std::copy_n(from, widths_[link], to);
          }
        }
      }
    }
  }

 private:
  std::size_t channels_;
  std::size_t inputs_;
  std::vector<std::size_t> widths_;
};

std::size_t total(const std::vector<std::size_t>& bytes) { return std::reduce(bytes.begin(), bytes.end()); }

void check(const Setup& setup) {
  const std::size_t channel_bytes = count_inputs(setup) * sizeof(Cell);
  std::size_t taken = 0;
  for (const std::size_t bytes : setup.port_bytes) {
    require(bytes % channel_bytes == 0,
            "give each port whole channels, of " + std::to_string(channel_bytes) + " bytes each");
    taken = taken % total(setup.input_bytes) + bytes;
    if (taken > total(setup.input_bytes)) break;
  }
  require(taken == total(setup.input_bytes),
          "make its ports' frames add up to its inputs', " + std::to_string(total(setup.input_bytes)) + " bytes");
}

Cost cost(const Setup& setup) { return {.round_ns = 0.1 * static_cast<double>(total(setup.port_bytes))}; }

}  // namespace

StageType corner_turn_type() {
  return {.name = "corner_turn",
          .inputs = {1},
          .ports = {1},
          .params = {channels_parameter()},
          .check = check,
          .cost = cost,
          .make = make<RoundByRound<CornerTurn>>,
          .most_rounds = kMostRounds};
}

}  // namespace tidelock::radio
