// A stage that fails its graph. It is mended, and the run is submitted again, only once every feed has been logged to
// its end. So a trial finishes only if a failed run goes on logging through the faults, and keeps all that it needs.
#pragma once

#include "cluster/sim_cluster.hpp"
#include "hunt/scenario.hpp"
#include "hunt/tally.hpp"

namespace tidelock::sim {

class Breakdown {
 public:
  static constexpr const char* kReason = "the stage has broken down";

  // After whoever else watches the nodes' turns.
  Breakdown(SimCluster& cluster, const Scenario& scenario, Tally& tally);

  void judge_plan(const Plan& before);
  void mend_in_time(const Status& status);
  // A disk was filled, and so the run has obeyed its retention, and has rightly been refused.
  bool is_for_good() const { return is_for_good_; }

 private:
  SimCluster& cluster_;
  const Scenario& scenario_;
  Tally& tally_;
  bool is_mended_ = false;
  bool is_for_good_ = false;
};

}  // namespace tidelock::sim
