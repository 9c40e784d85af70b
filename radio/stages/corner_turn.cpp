// corner_turn: from all channels of a few inputs on each link, to a few channels of all inputs.
//
//   inputs  Cell[channels][some inputs]
//   ports   Cell[some channels][all inputs]: each takes the next channels, as many as its frame holds.
//           After the last channel comes the first again, so that several nodes can have the same.
//   params  `channels`, in each round; `time_slices`, if it has only one of so many slices of each cell
#include <algorithm>
#include <numeric>

#include "radio/stages/cells.hpp"
#include "radio/stages/radio.hpp"
#include "radio/stages/round_by_round.hpp"

namespace tidelock::radio {
namespace {

class CornerTurn : public Stage {
 public:
  explicit CornerTurn(const Setup& setup)
      : channels_(setup.get("channels")), time_slices_(time_slices(setup)), inputs_(count_inputs(setup)) {
    for (const std::size_t bytes : setup.input_bytes)
      widths_.push_back(bytes * time_slices_ / sizeof(Cell) / setup.get("channels"));
  }

  void step(const Step& step) override {
    with_time_slices(time_slices_, [&](auto slices) { turn<std::array<Sample, kSpectraPerRound / slices>>(step); });
  }

 private:
  template <class Slice>
  void turn(const Step& step) const {
    std::size_t channel = 0;
    for (const PortFrame& port : step.ports) {
      channel %= channels_;
      Slice* to = port.as<Slice>().data();
      for (const std::size_t end = channel + port.size / sizeof(Slice) / inputs_; channel < end; ++channel) {
        for (std::size_t link = 0; link < widths_.size(); ++link) {
          const Slice* from = &step.inputs[link].as<Slice>()[channel * widths_[link]];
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

  std::size_t channels_;
  std::size_t time_slices_;
  std::size_t inputs_;
  std::vector<std::size_t> widths_;
};

std::size_t total(const std::vector<std::size_t>& bytes) { return std::reduce(bytes.begin(), bytes.end()); }

void check(const Setup& setup) {
  const std::size_t channel_bytes = count_inputs(setup) * sizeof(Cell) / time_slices(setup);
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
          .params = {channels_parameter(), time_slices_parameter()},
          .check = check,
          .cost = cost,
          .make = make<RoundByRound<CornerTurn>>,
          .most_rounds = kMostRounds};
}

}  // namespace tidelock::radio
