// A copy of etcd names the original's machines, which would answer a reader as if they were the copy's. So a machine is
// believed only once it is known to work for a coordinator that writes to the very etcd that the client was given.
#pragma once

#include "client/control_call.hpp"

namespace tidelock {

class CopyCheck {
 public:
  // From now on the view's plan shows as down those of its present machines for which that is not yet known.
  explicit CopyCheck(ClusterView& view);

  // Whether etcd has the last pulse of the coordinator that gave this answer. Nothing if etcd does not say.
  static void has_pulse_of(const Answer& answer, Store& store, std::function<void(std::optional<bool>)> done);

  bool has_heard() const { return has_heard_; }  // Of such a coordinator.
  // An agent that has no coordinator may be the original's. A client that writes needs a coordinator anyway.
  void believe_no_orphans();

 private:
  void ask_coordinator();
  void watch_pulse();
  void ask_orphans();
  void believe_all_but(const std::vector<Incarnation>& unheard);

  ClusterView& view_;
  std::set<Incarnation> doubted_;
  std::set<Incarnation> believed_orphans_;
  bool asks_orphans_ = true;
  bool has_heard_ = false;
  std::optional<ControlCall> asking_;
  Time answered_at_;
  Time ask_at_{};
  Duration pause_{};
  bool is_watching_ = false;
  std::optional<Revision> pulse_;
  std::optional<Time> pulsed_at_;
  Time ask_orphans_at_{};
  int times_asked_ = 0;
  std::map<Incarnation, std::pair<Time, ConnectionPtr>> orphans_;  // Who is being asked, and since when.
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
