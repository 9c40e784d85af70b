// The control law: from how full a node's links are, the rate of its clock. journal/clocks/control-law.md compares
// them.
//
// A node whose inputs fill up is too slow, and one whose outputs fill up is too fast: that is bittide's law. But it
// holds a fast node back only by leaving its links off centre, and along a chain those offsets add up until a link is
// full. The default law therefore starts every clock from the same rate, just under the slowest capacity heard of, and
// leaves the links only the noise to correct.
#pragma once

#include "clock/settings.hpp"

namespace tidelock {

struct LawInput {
  double shared_rate = 0;  // What the slowest node can do, or the schedule asks if that is less.
  double own_rate = 0;     // The same for this node alone.
  double error = 0;        // Frames by which the node trails its neighbours.
  double gain = 0;         // The share of the error to correct in a second.
  double elapsed_s = 0;    // Since the last input.
};

class Controller {
 public:
  explicit Controller(Law law) : law_(law) {}

  // In rounds per second; always above 0, so that a node that waits for nothing but its clock goes on.
  double steer(const LawInput& input);

 private:
  Law law_;
  double offset_ = 0;     // What the laws with a memory have learnt to add.
  double frame_age_ = 0;  // Since the last reframing, in time constants of the loop.
};

}  // namespace tidelock
