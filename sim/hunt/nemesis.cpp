#include "hunt/nemesis.hpp"

#include <spdlog/spdlog.h>

namespace tidelock::sim {

Nemesis::Nemesis(SimCluster& cluster, const Scenario& scenario, Referee& referee, Clients& clients, Tally& tally)
    : Outages(cluster, clients.computers()),
      scenario_(scenario),
      referee_(referee),
      clients_(clients),
      tally_(tally),
      round_cost_(scenario.round_cost),
      mean_gap_(random_.any_scale(100ms, 1500ms)),
      chance_after_plan_(random_.chance(0.5) ? 0.15 : 0) {
  choose_kinds();
  if (scenario.lasting) plan_lasting_fault();
  cluster.workload().round_cost = [this](NodeId node) { return round_cost_[node]; };
  strike_now_and_then();
  back_up_now_and_then();
}

void Nemesis::choose_kinds() {
  const auto add_some = [&](double share, const std::vector<Kind>& kinds) {
    std::ranges::copy_if(kinds, std::back_inserter(kinds_), [&](const Kind&) { return random_.chance(share); });
  };
  const double share = random_.chance(0.5) ? 0.2 : 0.6;
  while (kinds_.empty()) {
    add_some(share, {{"kill a node", &Nemesis::kill_node},
                     {"lose a history", &Nemesis::lose_history},
                     {"pause a node", &Nemesis::pause_node},
                     {"change a speed", &Nemesis::change_speed},
                     {"reset connections", &Nemesis::reset_connections},
                     {"jump a clock", &Nemesis::jump_clock},
                     {"start a reader", &Nemesis::start_reader},
                     {"kill a client", &Nemesis::kill_client}});
    if (scenario_.lasting) continue;
    add_some(share, {{"kill an agent", &Nemesis::kill_agent},
                     {"cut the power", &Nemesis::cut_power},
                     {"pause a computer", &Nemesis::pause_computer},
                     {"raise a zombie", &Nemesis::raise_zombie},
                     {"restart all", &Nemesis::restart_everything},
                     {"cut a path", &Nemesis::cut_path},
                     {"isolate", &Nemesis::isolate},
                     {"deafen", &Nemesis::deafen},
                     {"split the network", &Nemesis::split},
                     {"slow down", &Nemesis::slow_down},
                     {"sicken", &Nemesis::sicken},
                     {"stutter", &Nemesis::stutter},
                     {"stop etcd", &Nemesis::stop_etcd},
                     {"cut from etcd", &Nemesis::cut_from_etcd},
                     {"fill a disk", &Nemesis::fill_disk},
                     {"fail a sync", &Nemesis::fail_sync},
                     {"hang a disk", &Nemesis::hang_disk},
                     {"use up memory", &Nemesis::use_up_memory},
                     {"drain", &Nemesis::drain},
                     {"rebalance", &Nemesis::rebalance}});
    add_some(0.5, {{"flip a bit", &Nemesis::flip_bit},
                   {"old disk", &Nemesis::old_disk},
                   {"empty disk", &Nemesis::empty_disk},
                   {"lose a machine", &Nemesis::lose_machine},
                   {"lose two disks", &Nemesis::lose_two},
                   {"strand an output", &Nemesis::strand_output}});
  }
  for (std::size_t i = 0, count = 1 + kinds_.size() / 6; i < count && !scenario_.racks.empty() && !scenario_.lasting;
       ++i) {
    add_some(0.7, {{"cut a rack's power", &Nemesis::cut_rack_power},
                   {"isolate a rack", &Nemesis::isolate_rack},
                   {"lose a rack", &Nemesis::lose_rack}});
  }
  if (scenario_.rivals) kinds_.insert(kinds_.end(), 1 + kinds_.size() / 4, {"start a rival", &Nemesis::start_rival});
  if (scenario_.erasure) kinds_.insert(kinds_.end(), 1 + kinds_.size() / 3, {"erase rounds", &Nemesis::erase_rounds});
}

void Nemesis::plan_lasting_fault() {
  static constexpr Kind kLasting[] = {{"lasting: cut a path", &Nemesis::cut_path},
                                      {"lasting: cut a path", &Nemesis::cut_path},
                                      {"lasting: isolate", &Nemesis::isolate},
                                      {"lasting: deafen", &Nemesis::deafen},
                                      {"lasting: pause a computer", &Nemesis::pause_computer},
                                      {"lasting: pause a node", &Nemesis::pause_node},
                                      {"lasting: sicken", &Nemesis::sicken},
                                      {"lasting: stutter", &Nemesis::stutter},
                                      {"lasting: fill a disk", &Nemesis::fill_disk},
                                      {"lasting: hang a disk", &Nemesis::hang_disk},
                                      {"lasting: cut from etcd", &Nemesis::cut_from_etcd},
                                      {"lasting: cut the power", &Nemesis::cut_power}};
  static constexpr Kind kLostRack{"lasting: lose a rack", &Nemesis::lose_rack_unchecked};
  static constexpr Kind kStranded{"lasting: cut a source from etcd", &Nemesis::strand_source};
  world_.after(random_.between(0ms, scenario_.storm / 3), striking_.guard([this] {
    never_undo_ = true;
    const bool takes_a_rack = scenario_.racks.size() >= 3 && random_.chance(0.7);
    const bool takes_a_source = !scenario_.options.sources.empty() && random_.chance(0.5);
    const bool struck = !cluster_.plan().logs.empty() && strike(takes_a_rack     ? kLostRack
                                                                : takes_a_source ? kStranded
                                                                                 : random_.pick(kLasting));
    never_undo_ = false;
    if (!struck) plan_lasting_fault();
  }));
}

void Nemesis::back_up_now_and_then() {
  for (const SimMachine& machine : cluster_.machines()) {
    backups_[machine.computer().name()].push_back(machine.computer().drive().snapshot());
  }
  world_.after(random_.between(50ms, 1500ms), storm_.guard([this] { back_up_now_and_then(); }));
}

void Nemesis::strike_now_and_then() {
  world_.after(random_.between(0ms, 2 * mean_gap_), striking_.guard([this] {
    strike(random_.pick(kinds_));
    strike_now_and_then();
  }));
}

void Nemesis::on_new_plan() {
  if (!random_.chance(chance_after_plan_)) return;
  world_.after(random_.any_scale(10us, 50ms), striking_.guard([this] { strike(random_.pick(kinds_)); }));
}

bool Nemesis::strike(const Kind& kind) {
  const std::string what = (this->*kind.fault)();
  if (!what.empty()) note_fault(kind.name, what);
  return !what.empty();
}

void Nemesis::note_fault(const char* name, const std::string& what) {
  spdlog::warn("FAULT {}: {}", name, what);
  ++tally_[std::string("fault: ") + name];
  has_struck_ = true;
  generation_at_last_fault_ = cluster_.plan().generation;
}

void Nemesis::ease_off() {
  chance_after_plan_ = 0;
  striking_.renew();
  round_cost_ = scenario_.round_cost;
  calm_weather();
}

void Nemesis::relent() {
  ease_off();
  end_all();
  if (!scenario_.lasting) return;
  for (Computer& computer : world_.computers()) computer.drive().hang(Drive::Hang::nothing);
}

}  // namespace tidelock::sim
