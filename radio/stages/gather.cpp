// gather: joins its inputs' frames end to end.
//
//   inputs  any
//   ports   each as large as all inputs together
#include <algorithm>
#include <numeric>

#include "radio/stages/radio.hpp"
#include "radio/stages/round_by_round.hpp"

namespace tidelock::radio {
namespace {

class Gather : public Stage {
 public:
  explicit Gather(const Setup& /*setup*/) {}

  void step(const Step& step) override {
    for (const PortFrame& port : step.ports) {
      std::byte* to = port.data;
      for (const InputFrame& input : step.inputs) to = std::copy_n(input.data, input.size, to);
    }
  }
};

void check(const Setup& setup) {
  const std::size_t total = std::reduce(setup.input_bytes.begin(), setup.input_bytes.end());
  for (const std::size_t bytes : setup.port_bytes) {
    require(bytes == total, "give each port the frame of all its inputs together, " + std::to_string(total) + " bytes");
  }
}

}  // namespace

StageType gather_type() {
  return {.name = "gather",
          .inputs = {1},
          .ports = {1},
          .check = check,
          .make = make<RoundByRound<Gather>>,
          .most_rounds = kMostRounds};
}

}  // namespace tidelock::radio
