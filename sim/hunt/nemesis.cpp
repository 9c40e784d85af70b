#include "hunt/nemesis.hpp"

#include <spdlog/spdlog.h>

#include "hunt/violation.hpp"

namespace tidelock::sim {

Nemesis::Nemesis(SimCluster& cluster, const Scenario& scenario, Referee& referee, Clients& clients, Tally& tally)
    : cluster_(cluster),
      world_(cluster.world()),
      random_(world_.random()),
      scenario_(scenario),
      referee_(referee),
      clients_(clients),
      tally_(tally),
      usual_weather_(world_.weather()),
      round_cost_(scenario.round_cost),
      mean_gap_(random_.any_scale(100ms, 1500ms)),
      longest_fault_(random_.any_scale(200ms, 8s)),
      chance_after_plan_(random_.chance(0.5) ? 0.15 : 0) {
  const std::vector<Kind> passing{{"kill a node", &Nemesis::kill_node},
                                  {"pause a node", &Nemesis::pause_node},
                                  {"change a speed", &Nemesis::change_speed},
                                  {"kill an agent", &Nemesis::kill_agent},
                                  {"cut the power", &Nemesis::cut_power},
                                  {"pause a computer", &Nemesis::pause_computer},
                                  {"restart all", &Nemesis::restart_everything},
                                  {"cut a path", &Nemesis::cut_path},
                                  {"isolate", &Nemesis::isolate},
                                  {"split the network", &Nemesis::split},
                                  {"reset connections", &Nemesis::reset_connections},
                                  {"slow down", &Nemesis::slow_down},
                                  {"jump a clock", &Nemesis::jump_clock},
                                  {"stop etcd", &Nemesis::stop_etcd},
                                  {"cut from etcd", &Nemesis::cut_from_etcd},
                                  {"fill a disk", &Nemesis::fill_disk},
                                  {"fail a sync", &Nemesis::fail_sync},
                                  {"kill a client", &Nemesis::kill_client}};
  const std::vector<Kind> destructive{{"flip a bit", &Nemesis::flip_bit},
                                      {"old disk", &Nemesis::old_disk},
                                      {"empty disk", &Nemesis::empty_disk},
                                      {"lose a machine", &Nemesis::lose_machine}};
  const double share = random_.chance(0.5) ? 0.2 : 0.6;
  kinds_.push_back(random_.pick(passing));
  std::ranges::copy_if(passing, std::back_inserter(kinds_), [&](const Kind&) { return random_.chance(share); });
  std::ranges::copy_if(destructive, std::back_inserter(kinds_), [&](const Kind&) { return random_.chance(0.5); });
  if (scenario.rivals) kinds_.insert(kinds_.end(), 1 + kinds_.size() / 4, {"start a rival", &Nemesis::start_rival});
  if (scenario.erasure) kinds_.insert(kinds_.end(), 1 + kinds_.size() / 3, {"erase rounds", &Nemesis::erase_rounds});

  cluster.workload().round_cost = [this](NodeId node) { return round_cost_[node]; };
  for (SimMachine& machine : cluster.machines()) {
    machine.on_failure = [this, &machine](const std::string& message) {
      spdlog::info("{} stops: {}", machine.computer().name(), message);
      check(message.starts_with("cannot write or sync"), "agent", "{}", message);
      restart_later(machine);
    };
  }
  strike_now_and_then();
  back_up_now_and_then();
}

void Nemesis::back_up_now_and_then() {
  for (const SimMachine& machine : cluster_.machines()) {
    backups_[machine.computer().name()].push_back(machine.computer().drive().snapshot());
  }
  world_.after(random_.between(50ms, 1500ms), storm_.guard([this] { back_up_now_and_then(); }));
}

void Nemesis::strike_now_and_then() {
  world_.after(random_.between(0ms, 2 * mean_gap_), storm_.guard([this] {
    strike(random_.pick(kinds_));
    strike_now_and_then();
  }));
}

void Nemesis::on_new_plan() {
  if (!raging_ || !random_.chance(chance_after_plan_)) return;
  world_.after(random_.any_scale(10us, 50ms), storm_.guard([this] { strike(random_.pick(kinds_)); }));
}

void Nemesis::strike(const Kind& kind) {
  const std::string what = (this->*kind.fault)();
  if (what.empty()) return;
  spdlog::warn("FAULT {}: {}", kind.name, what);
  ++tally_[std::string("fault: ") + kind.name];
}

void Nemesis::in_a_while(Task undo) {
  const Duration delay =
      random_.chance(0.5) ? random_.any_scale(1ms, longest_fault_) : random_.between(1ms, longest_fault_);
  world_.after(delay, storm_.guard(std::move(undo)));
}

void Nemesis::restart_later(SimMachine& machine) {
  const Task restart = [this, &machine] {
    if (machine.running() || is_gone(machine.computer().name())) return;
    spdlog::warn("START {}", machine.computer().name());
    machine.start();
  };
  raging_ ? in_a_while(restart) : world_.after(10ms, restart);
}

// The coordinator gets more than its share.
SimMachine& Nemesis::victim() {
  for (SimMachine& machine : cluster_.machines()) {
    if (machine.computer().name() == cluster_.plan().coordinator.name && random_.chance(0.15)) return machine;
  }
  return random_.pick(cluster_.machines());
}

Computer& Nemesis::any_computer() {
  return random_.chance(0.15) ? *random_.pick(clients_.computers()) : victim().computer();
}

void Nemesis::relent() {
  spdlog::warn("FAULTS END");
  raging_ = false;
  storm_.renew();
  round_cost_ = scenario_.round_cost;
  world_.weather() = usual_weather_;
  world_.weather().calm();
  world_.fabric().heal_all();
  world_.etcd().heal_all();
  for (Computer& computer : world_.computers()) {
    computer.resume_all();
    computer.drive().set_capacity(Drive::kAmpleBytes);
    computer.drive().fail_next_syncs(0);
  }
  for (SimMachine& machine : cluster_.machines()) restart_later(machine);
}

}  // namespace tidelock::sim
