// Which machines have, or may have, samples of a run that its logs lack. Those are the only copy, so `delete` refuses
// the run, `export` names them, and `read --kept` fails without them. The plan remembers the machines that are away.
#pragma once

#include "cluster/plan.hpp"

namespace tidelock {

// Such as "feed ant0 on m0, feed ant1 on m3 (down)". Empty if there is no holder that is known to have some, and none
// that is down. With Keeping::maybe it also has those that are up, and have yet to tell.
std::string name_sample_holders(const Plan& plan, Keeping least = Keeping::surely);

// A line for `export`, or nothing.
std::string samples_left_out(const Plan& plan);

}  // namespace tidelock
