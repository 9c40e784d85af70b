// The nemesis's faults that strike a whole rack.
#include <spdlog/spdlog.h>

#include "cluster/rack_loss.hpp"
#include "hunt/nemesis.hpp"

namespace tidelock::sim {
namespace {

std::string names_of(const std::vector<SimMachine*>& rack) {
  std::string names = "the rack of";
  for (const SimMachine* machine : rack) names += " " + machine->computer().name();
  return names;
}

}  // namespace

std::vector<SimMachine*> Nemesis::any_rack() {
  const Machines rack = random_.pick(scenario_.racks);
  std::vector<SimMachine*> machines;
  for (std::size_t i = 0; i < cluster_.machines().size(); ++i) {
    if ((rack >> i & 1) != 0) machines.push_back(&cluster_.machines()[i]);
  }
  return machines;
}

// Its machines come back together, or one by one.
std::string Nemesis::cut_rack_power() {
  const std::vector<SimMachine*> rack = any_rack();
  for (SimMachine* machine : rack) machine->computer().cut_power();
  in_a_while([this, rack, together = random_.chance(0.5)] {
    for (SimMachine* machine : rack)
      together && !is_gone(machine->computer().name()) ? machine->start() : restart_later(*machine);
  });
  return names_of(rack);
}

// Its machines still hear each other, and etcd.
std::string Nemesis::isolate_rack() {
  const std::vector<SimMachine*> rack = any_rack();
  for (const SimMachine* inside : rack) {
    for (const SimMachine& outside : cluster_.machines()) {
      if (std::ranges::count(rack, &outside) == 0) world_.fabric().cut(inside->computer(), outside.computer());
    }
  }
  in_a_while([this, rack] {
    spdlog::warn("HEAL {}", names_of(rack));
    for (const SimMachine* machine : rack) world_.fabric().heal(machine->computer());
  });
  return names_of(rack);
}

// For good if enough is left, and otherwise it comes back with empty drives.
std::string Nemesis::lose_rack() {
  const std::vector<SimMachine*> rack = any_rack();
  if (cluster_.plan().logs.empty() || !referee_.drives().can_spare_all(rack)) return {};
  return destroy(rack, cluster_.machines().size() >= gone_.size() + rack.size() + 2 && random_.chance(0.5));
}

// Whatever the drives hold, since that is the promise. Another rack may have been away first, and then this one goes
// as soon as status says that it may.
std::string Nemesis::lose_rack_unchecked() {
  const std::vector<SimMachine*> away = any_rack();
  const std::size_t machines = cluster_.machines().size();
  const bool leaves_enough = machines - away.size() >= Code::least_machines(true, machines);  // For promise 5.
  if (random_.chance(0.5) && leaves_enough) return destroy(away, true);
  for (SimMachine* machine : away) machine->computer().cut_power();
  world_.after(random_.between(10ms, 3s), storm_.guard([this, away] {
    spdlog::warn("START {}", names_of(away));
    for (SimMachine* machine : away) machine->start();
    world_.after(1s, storm_.guard([this] { lose_rack_once_allowed(clients_.status().unix_ms); }));
  }));
  return "once power is back in " + names_of(away);
}

void Nemesis::lose_rack_once_allowed(std::int64_t stale_ms) {
  if (clients_.status().unix_ms == stale_ms || !rack_loss(clients_.status()).is_bearable())
    return world_.after(10ms, storm_.guard([=, this] { lose_rack_once_allowed(stale_ms); }));
  note_fault("lose a rack that status allows", destroy(any_rack(), true));
}

std::string Nemesis::destroy(const std::vector<SimMachine*>& rack, bool for_good) {
  for (SimMachine* machine : rack) {
    const std::string& name = machine->computer().name();
    machine->computer().cut_power();
    machine->computer().drive().restore({});
    backups_[name] = {{}};
    if (for_good && !is_gone(name)) gone_.insert(name);
    restart_later(*machine);
  }
  return names_of(rack) + (for_good ? ", for good" : "");
}

}  // namespace tidelock::sim
