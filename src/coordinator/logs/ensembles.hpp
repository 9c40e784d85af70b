// Chooses the machines for a log's next epoch, and for shards that need a new home, by the run's account of load.
#pragma once

#include "coordinator/facts/run_reports.hpp"
#include "graph/account.hpp"

namespace tidelock {

// The plan's machines, as the account of load takes them. `scale` is how many bytes are sent for each that it knows of.
std::vector<Candidate> candidates(const Plan& plan, const Graph& graph, const RunReports& reports, double scale = 1);

// Of the plan's nodes and ensembles, as they are.
Account account_of(const Plan& plan, const Graph& graph, std::span<const Candidate> machines);

// Whether some rack has more of its members than its code may lose.
bool is_crowded(const Ensemble& ensemble, const Racks& racks);

class Ensembles {
 public:
  Ensembles(const Plan& plan, const Graph& graph, const RunReports& reports);

  // It keeps what it can of the log's last. A head beside its node saves the frames a trip across the network.
  // Those that are `leaving` are left out if others can take their places.
  Ensemble choose(const LogLayout& log, MachineId beside, std::span<const MachineId> leaving = {});
  // Whether the tail has to stop, because too few members can go on or the head should move. `head` is the head's last
  // word, if any.
  bool needs_seal(const LogLayout& log, MachineId beside, const Holding* head) const;
  // Whether a follower has gone or should, or there are machines for an ensemble that is wide enough to be worth a new
  // epoch.
  bool wants_successor(const LogLayout& log) const;
  // The best machine for one more copy or shard beside those, of the ones that have room and are eligible; or
  // kNoMachine.
  MachineId pick_helper(const std::vector<Holder>& holders, std::uint32_t bytes, const Account::Filter& is_eligible);
  std::size_t roomy() const { return roomy_.machines(); }
  std::size_t least_machines(const LogLayout& log) const {
    return Code::least_machines(log.is_irreplaceable(), in_service_);
  }
  // Whether enough machines take work, in enough racks, for an epoch to be opened.
  bool can_open(const LogLayout& log) const { return reports_.seats().can_open(log.is_irreplaceable(), in_service_); }

 private:
  bool has_room(MachineId id) const { return reports_.takes_work(id) && !reports_.short_of_disk(id); }
  bool has_roomy_enough(const LogLayout& log) const { return roomy_.can_open(log.is_irreplaceable(), in_service_); }
  bool is_bad(const LogLayout& log, MachineId id) const {
    return reports_.is_leaving(id) || (has_roomy_enough(log) && reports_.short_of_disk(id));
  }
  bool has_quick_enough(const LogLayout& log) const { return quick_.can_open(log.is_irreplaceable(), in_service_); }
  const Seats& seats_for(const LogLayout& log) const;
  // It was opened when the cluster was smaller, or had too few racks to lose one.
  bool is_too_weak(const LogLayout& log) const;
  Code code_for(const LogLayout& log, const Seats& seats) const {
    return seats.code(log.is_feed, log.is_from_plugin, in_service_);
  }
  bool is_fit(const LogLayout& log, MachineId id) const { return reports_.takes_work(id) && !is_bad(log, id); }
  bool may_lead(const LogLayout& log, MachineId id) const {
    return is_fit(log, id) && !(reports_.is_too_slow_to_lead(id) && has_quick_enough(log));
  }
  bool may_follow(const LogLayout& log, MachineId id) const {
    return is_fit(log, id) && !(reports_.is_too_slow_to_follow(id) && has_quick_enough(log));
  }
  bool outlasts_its_followers(const LogLayout& log, const Holding* head) const;
  // It is drawn up only in a step that has something to choose, since that takes a pass over all links.
  Account& account();

  const Plan& plan_;
  const Graph& graph_;
  const RunReports& reports_;
  std::optional<Account> account_;
  std::size_t in_service_;
  Seats roomy_;    // Machines that take work and have disk to spare,
  Seats quick_;    // which is not slow,
  Seats settled_;  // and have been up for a while.
};

}  // namespace tidelock
