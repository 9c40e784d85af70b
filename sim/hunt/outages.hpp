// The faults that destroy nothing, and need to know nothing of any run. Each ends by itself after a while.
#pragma once

#include "cluster/sim_cluster.hpp"

namespace tidelock::sim {

class Outages {
 public:
  Outages(SimCluster& cluster, std::vector<Computer*> client_computers);

  // Each gives what it did, or nothing if it could not.
  std::string kill_agent();
  std::string cut_power();
  std::string pause_computer();
  std::string restart_everything();
  std::string cut_path();
  std::string isolate();
  std::string deafen();
  std::string split();
  std::string reset_connections();
  std::string slow_down();
  std::string sicken();
  std::string stutter();
  std::string jump_clock();
  // How far jumps have put the machines' wall clocks apart, between any two moments.
  Duration clock_spread() const { return most_ahead_ + most_behind_; }
  std::string stop_etcd();
  std::string cut_from_etcd();
  std::string fill_disk();
  bool has_filled_a_disk_since(Time time) const { return full_disks_ > 0 || room_returned_at_ >= time; }
  std::string fail_sync();

  SimMachine& victim();
  void restart_later(SimMachine& machine);
  // It stays off until it has been brought back as often as it was sent away.
  void send_away(SimMachine& machine);
  void bring_back(SimMachine& machine);
  bool is_gone(const std::string& machine) const { return gone_.contains(machine); }
  void end_all();

 protected:
  void in_a_while(Task undo);
  void flap(Computer& computer, Duration stands, Duration runs, std::shared_ptr<bool> over);
  void calm_weather();

  SimCluster& cluster_;
  World& world_;
  Random& random_;
  std::multiset<std::string> gone_;
  Lifetime storm_;
  bool never_undo_ = false;

 private:
  Computer& any_computer();

  Weather usual_weather_;
  std::vector<Computer*> client_computers_;
  Duration longest_fault_;
  bool raging_ = true;
  int full_disks_ = 0;
  Time room_returned_at_ = -kNever;
  std::map<const Computer*, Duration> clock_errors_;
  Duration most_ahead_{};
  Duration most_behind_{};
};

}  // namespace tidelock::sim
