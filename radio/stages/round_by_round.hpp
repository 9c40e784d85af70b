// Lets a stage that is written for one round take many in a step. The runtime then visits its links once for all of
// them, which is what counts for a node with a link to every engine or every filter bank.
#pragma once

#include <tidelock/stage.hpp>

namespace tidelock::radio {

inline constexpr std::size_t kMostRounds = 256;

template <class OneRound>
class RoundByRound final : public Stage {
 public:
  explicit RoundByRound(const Setup& setup)
      : stage_(setup), inputs_(setup.input_bytes.size()), ports_(setup.port_bytes.size()) {}

  void step(const Step& step) override {
    stage_.step({step.round, step.inputs, step.ports});
    for (std::size_t later = 1; later < step.rounds; ++later) {
      for (std::size_t i = 0; i < inputs_.size(); ++i) inputs_[i] = step.inputs[i].later(later);
      for (std::size_t i = 0; i < ports_.size(); ++i) ports_[i] = step.ports[i].later(later);
      stage_.step({step.round + later, inputs_, ports_});
    }
  }

  void state(State& state) override { stage_.state(state); }

 private:
  OneRound stage_;
  std::vector<InputFrame> inputs_;
  std::vector<PortFrame> ports_;
};

}  // namespace tidelock::radio
