// Empties etcd or puts it back to any earlier snapshot, and watches what the machines that know better do then.
#pragma once

#include "hunt/outages.hpp"
#include "hunt/tally.hpp"

namespace tidelock::sim {

class Amnesia {
 public:
  Amnesia(SimCluster& cluster, Outages& outages, Tally& tally);

  std::string strike();
  // Lets all the machines that know no better go on from the snapshot, as a cluster of their own.
  void mislead_with(const Etcd::Image& snapshot);
  bool is_old_etcd_served() const { return is_served_; }
  void on_new_map();

  // etcd lacks something that a machine has seen, or has not been recovered since it did.
  bool lasts() const { return lasts_; }
  // The cluster is in service, and has not named so many disks as unheard that they could hide an order.
  bool knows_all_orders() const;
  // One disk is unheard, and at a recovery some machine had restarted since etcd first lost its data, or not caught up.
  bool may_await_a_disk() const { return may_have_old_disks_ && cluster_.map().unheard.size() == 1; }
  // That excuse takes the agents' word for not having caught up, so they must not say so for ever.
  bool have_all_caught_up() const;
  // Changes with each map in which the runs may have waited for such a disk.
  std::uint64_t waits_for_a_disk() const { return waits_for_a_disk_; }
  // Changes whenever an answer that is on its way may have come from records that lacked something.
  std::uint64_t strikes() const { return strikes_; }
  Time struck_at() const { return struck_at_; }
  // A machine that knows no better is free to follow the old records meanwhile.
  bool may_mislead() const { return lasts_ && has_dupe_; }

  bool disks_fill = false;  // An order may then be on one disk alone.
  // Without warning, and status has not been clean since. It is missing as much as one that is unheard.
  std::optional<DiskId> wiped_disk;
  Time wiped_at{};

 private:
  // An agent that must neither acknowledge nor delete.
  struct Watch {
    std::uint64_t from_process = 0;  // Older clients may yet get what it had sent before.
    std::vector<std::string> files;
  };

  bool disk_knows_better(const SimMachine& machine) const;
  bool follows_the_lost_records(const SimMachine& machine) const;
  bool knows_better(const SimMachine& machine) const;
  void restore(const Etcd::Image& image);
  void hold_back_the_ignorant();
  void look();
  void watch(const SimMachine& machine);

  SimCluster& cluster_;
  World& world_;
  Outages& outages_;
  Tally& tally_;
  Time struck_at_{};
  std::vector<Etcd::Image> snapshots_;
  std::vector<Position> struck_from_;  // What etcd had just before each strike.
  std::vector<SimMachine*> held_back_;
  std::map<const Process*, Watch> watches_;
  Phase phase_ = Phase::normal;
  bool may_have_old_disks_ = false;
  std::set<std::uint64_t> caught_up_;  // The processes that have reported it.
  std::uint64_t strikes_ = 0;
  std::uint64_t waits_for_a_disk_ = 0;
  std::uint64_t first_process_ = 0;       // Since the last strike,
  std::uint64_t first_process_ever_ = 0;  // and since the first.
  bool lasts_ = false;
  bool has_dupe_ = false;
  bool is_served_ = false;
  bool may_suspend_ = false;
  bool restoring_ = false;
};

}  // namespace tidelock::sim
