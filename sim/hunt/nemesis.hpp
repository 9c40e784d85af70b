// Injects faults at random, and takes them away again. Each seed uses only some kinds, so that none hides the others,
// and some faults come on the heels of a change of plan, when a recovery is half done.
#pragma once

#include "hunt/clients.hpp"
#include "hunt/outages.hpp"
#include "hunt/tally.hpp"

namespace tidelock::sim {

class Nemesis : public Outages {
 public:
  Nemesis(SimCluster& cluster, const Scenario& scenario, Referee& referee, Clients& clients, Tally& tally);

  void on_new_plan();
  // Leaves nothing but the lasting fault.
  void ease_off();
  // Ends every fault but the loss of machines and a hang that will end by itself, and starts no more.
  void relent();
  bool has_struck() const { return has_struck_; }
  Generation generation_at_last_fault() const { return generation_at_last_fault_; }

 private:
  // Each gives what it did, or nothing if it could not.
  using Fault = std::string (Nemesis::*)();
  struct Kind {
    const char* name;
    Fault fault;
  };

  void choose_kinds();
  void plan_lasting_fault();
  void strike_now_and_then();
  void back_up_now_and_then();
  bool strike(const Kind& kind);
  void note_fault(const char* name, const std::string& what);
  std::string swap_drive(SimMachine& machine, const Drive::Image& image);

  std::string kill_node();
  std::string pause_node();
  std::string change_speed();
  std::string lose_machine();
  std::string lose_two();
  std::string strand_output();
  std::string strand_source();
  std::string flip_bit();
  std::string old_disk();
  std::string empty_disk();
  std::string hang_disk();
  std::string use_up_memory();
  std::string kill_client();
  std::string start_reader();
  std::string start_rival();
  std::string erase_rounds();
  std::string drain();
  std::string rebalance();

  void after_next_generation(Task then);
  void await_generation(Generation generation, Time until, Task then);
  std::string raise_zombie();
  std::string lose_history();

  std::vector<SimMachine*> any_rack();
  std::string destroy(const std::vector<SimMachine*>& rack, bool for_good);
  std::string cut_rack_power();
  std::string isolate_rack();
  std::string lose_rack();
  std::string lose_rack_unchecked();
  void lose_rack_once_allowed(std::int64_t stale_ms);  // The status of that time does not count.

  const Scenario& scenario_;
  Referee& referee_;
  Clients& clients_;
  Tally& tally_;
  std::vector<Duration> round_cost_;
  std::vector<Kind> kinds_;
  Duration mean_gap_;
  double chance_after_plan_;
  bool has_struck_ = false;
  Generation generation_at_last_fault_ = 0;
  std::map<std::string, std::vector<Drive::Image>> backups_;
  Lifetime striking_;
};

}  // namespace tidelock::sim
