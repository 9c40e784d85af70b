// Keeps the live receivers running while an agent has no plan in force: before etcd has answered, and until a recovery
// has ended. It goes by the newest plans in the machine's folder.
//
// Those may be outdated. But no head knows such a receiver's token, so it can only fill its spool. The next plan in
// force takes it over or ends it, as it does those that ran when etcd was lost.
#pragma once

#include "agent/sources/sources.hpp"
#include "cluster/plan_file.hpp"

namespace tidelock {

class InterimReceivers {
 public:
  // No run may have a share while this exists.
  InterimReceivers(Loop& loop, Disk& disk, Host& host, const Machine& self, std::map<RunId, Sources::Jobs>& receivers);

 private:
  void list_plans();
  void read_next_plan();
  bool belongs_here(const Plan& plan, LogId feed) const;
  void look();
  void keep_running(const Plan& plan, LogId feed);

  Loop& loop_;
  Disk& disk_;
  Host& host_;
  const Machine& self_;
  std::map<RunId, Sources::Jobs>& receivers_;
  std::map<RunId, PlanFileName> unread_;
  std::vector<Plan> plans_;
  std::optional<Ticker> ticker_;  // Once they have been read.
  Lifetime life_;
};

}  // namespace tidelock
