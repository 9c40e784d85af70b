// split: gives each lane of a board's feed a link of its own.
//
//   inputs  the feed: see shape.hpp
//   ports   Sample[any multiple of `block`] for each lane: the inputs of the first band, then those of the next
//   params  `inputs`; `block`; and, only for those who read the graph, `first_input` and `first_band`
#include "radio/stages/radio.hpp"
#include "radio/stages/round_by_round.hpp"
#include "radio/stages/shape.hpp"

namespace tidelock::radio {
namespace {

class Split : public Stage {
 public:
  explicit Split(const Setup& setup) : shape_(shape_of(setup)) {}

  void step(const Step& step) override {
    for (std::size_t lane = 0; lane < step.ports.size(); ++lane)
      shape_.extract(step.inputs[0].as<Sample>(), lane, step.ports[lane].as<Sample>());
  }

 private:
  const Shape shape_;
};

void check(const Setup& setup) {
  const Shape shape = shape_of(setup);
  require(shape.lanes() == setup.port_bytes.size(), "give it a port for each of its inputs in each band");
  for (const std::size_t bytes : setup.port_bytes) {
    require(bytes * shape.lanes() == setup.input_bytes[0] && bytes % (shape.block * sizeof(Sample)) == 0,
            "give each port an equal share of its input's frame, in whole blocks");
  }
}

Cost cost(const Setup& setup) {
  const auto bytes = static_cast<double>(setup.input_bytes[0]);
  return {.round_ns = bytes * (0.1 + 2 / static_cast<double>(setup.get("block")))};
}

}  // namespace

StageType split_type() {
  return {.name = "split",
          .inputs = {1, 1},
          .ports = {1},
          .params = {{"inputs", Kind::integer, std::nullopt, 1, kMaxInputs},
                     {"block", Kind::integer, std::nullopt, 1, 1 << 20},
                     {"first_input", Kind::integer, 0, 0, kMaxInputs - 1},
                     {"first_band", Kind::integer, 0, 0, kMaxBands - 1}},
          .check = check,
          .cost = cost,
          .make = make<RoundByRound<Split>>,
          .most_rounds = kMostRounds};
}

}  // namespace tidelock::radio
