// Where the senders are that the cluster did not start, and when to draw their feeds to them. A feed that enters at its
// head's machine crosses the network once less. But its nodes must move too, which costs a rewind, so many move at
// once.
#pragma once

#include "coordinator/facts/run_reports.hpp"

namespace tidelock {

class Senders {
 public:
  using Inputs = std::map<NodeId, MachineId>;

  Senders(Loop& loop, const Graph& graph) : loop_(loop), graph_(graph), seen_(graph.feeds.size()) {}

  // Listens to the heads, and says whether it is time to move some feeds. If so, the caller must.
  bool is_time_to_draw(const Plan& plan, const RunReports& reports);
  // Where the input nodes belong that have a sender in the cluster or a source, if they are now where `placement` says.
  Inputs inputs(const Plan& plan, const RunReports& reports, std::span<const MachineId> placement) const;
  // By input node: the machine of its sender, if that is in the cluster and was not started by it.
  Inputs machines(const Plan& plan) const;

 private:
  struct Seen {
    Time first{};
    Time last{};
  };

  bool may_draw(const Plan& plan, LogId feed) const;
  bool listen(const Plan& plan, const RunReports& reports);

  Loop& loop_;
  const Graph& graph_;
  std::vector<std::map<HostId, Seen>> seen_;  // By feed.
  Inputs moves_;                              // That are waiting for more,
  Time moves_since_{};                        // since they last changed.
  Time drawn_at_ = -kNever;
  Duration pause_{};
};

}  // namespace tidelock
