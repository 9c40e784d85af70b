// Gets one run's plan from etcd. It keeps the records, so that the next version costs only those that have changed.
#pragma once

#include "cluster/records.hpp"

namespace tidelock {

class PlanLoader {
 public:
  PlanLoader(Store& store, RunId run) : store_(store), run_(run) {}

  // Gives the plan without its machines, or nothing if etcd did not answer or has gone on to another version.
  // One call at a time.
  void load(const RecordHash& digest, std::function<void(std::optional<Plan>)> done);
  bool has_missed() const { return misses_ > 0; }
  // etcd keeps lacking records of one version. If that is still the present one, somebody has changed them.
  bool damaged() const { return misses_ >= 3; }

 private:
  void read(const Scan& scan, Revision began_at);
  void assemble();

  Store& store_;
  RunId run_;
  Records records_;
  Revision since_ = kAbsent;
  RecordHash wanted_;
  int misses_ = 0;
  std::function<void(std::optional<Plan>)> done_;
  Lifetime life_;
};

}  // namespace tidelock
