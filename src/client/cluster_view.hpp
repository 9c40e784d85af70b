// A client's copy of the plan. It comes from etcd, and is refreshed quickly only while the client is held up, so a
// thousand clients that are getting on well cost etcd next to nothing.
#pragma once

#include "cluster/plan.hpp"
#include "log/fetcher.hpp"

namespace tidelock {

class ClusterView {
 public:
  ClusterView(Loop& loop, Network& network, Store& store);

  Loop& loop() const { return loop_; }
  Network& network() const { return network_; }
  Store& store() const { return store_; }
  LogAccess access() const { return {loop_, network_, plan_}; }

  bool store_answered() const { return store_answered_; }
  const Plan& plan() const { return plan_; }
  Revision revision() const { return revision_; }
  // From now on it keeps to the present observation, as those who use access() need.
  void pin() { pinned_ = true; }
  bool replaced() const { return replaced_; }  // By another observation, since it was pinned.

  // Call while held up.
  void hurry() { next_poll_ = std::min(next_poll_, polled_at_ + hurried_period()); }

 private:
  Duration resting_period() const;
  Duration hurried_period() const;
  void poll();

  Loop& loop_;
  Network& network_;
  Store& store_;
  Plan plan_;
  Revision revision_ = kAbsent;
  bool store_answered_ = false;
  bool pinned_ = false;
  bool replaced_ = false;
  bool polling_ = false;
  Time polled_at_{};
  Time next_poll_{};
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
