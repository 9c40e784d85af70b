// The plan is one value in etcd, and each failure adds a segment to the logs that it touches. A plan that outgrew the
// value could never be changed again. A seal adds a segment only if frames were appended, so the logs stop taking
// frames while there is still room for one more seal of each.
#pragma once

#include "cluster/plan.hpp"

namespace tidelock {

class PlanRoom {
 public:
  explicit PlanRoom(std::size_t most_bytes) : most_bytes_(most_bytes) {}

  // Sets or clears `next.full`, and fails a graph that would be full from the start. `plan` is what etcd has.
  void keep(Plan& next, const Plan& plan, std::size_t plan_bytes);
  // What status should say, if anything.
  std::optional<std::string> problem() const;

 private:
  std::size_t percent_used(const Plan& plan, std::size_t bytes) const;

  std::size_t most_bytes_;
  std::size_t percent_ = 0;
};

}  // namespace tidelock
