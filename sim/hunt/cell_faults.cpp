// Faults that are aimed at a recovery in which other cells go on.
#include "hunt/nemesis.hpp"

namespace tidelock::sim {

// `then` follows a little after the next generation, if one comes soon.
void Nemesis::after_next_generation(Task then) {
  await_generation(cluster_.plan().generation + 1, world_.now() + 3s, std::move(then));
}

void Nemesis::await_generation(Generation generation, Time until, Task then) {
  if (cluster_.plan().generation >= generation || world_.now() >= until)
    return world_.after(random_.any_scale(100us, 100ms), storm_.guard(std::move(then)));
  world_.after(5ms, storm_.guard([=, this] { await_generation(generation, until, then); }));
}

// It sleeps until it has been replaced, and wakes with all its peers in reach but nobody to tell it so.
std::string Nemesis::raise_zombie() {
  const Plan& plan = cluster_.plan();
  if (!plan.has_started()) return {};
  Computer& zombie = cluster_.machine(plan.machines[random_.pick(plan.placement)].name).computer();
  zombie.pause_all();
  after_next_generation([this, &zombie] {
    Computer& coordinator = cluster_.machine(cluster_.map().coordinator.name).computer();
    if (&coordinator != &zombie) world_.fabric().cut(zombie, coordinator);
    world_.etcd().set_reachable(zombie, false);
    zombie.resume_all();
    in_a_while([this, &zombie, &coordinator] {
      world_.fabric().heal(zombie, coordinator);
      world_.etcd().set_reachable(zombie, true);
    });
  });
  return zombie.name();
}

// A link's reader dies just after its writer has started again, and so has none of the history that it had.
std::string Nemesis::lose_history() {
  const Plan& plan = cluster_.plan();
  if (!plan.has_started() || scenario_.graph.links.empty()) return {};
  const LinkSpec& link = random_.pick(scenario_.graph.links);
  Process* writer = cluster_.node_process(link.from);
  if (writer == nullptr || plan.placement[link.from] == plan.placement[link.to]) return {};
  writer->kill();
  after_next_generation(striking_.guard([this, node = link.to] {
    Process* reader = cluster_.node_process(node);
    if (reader == nullptr) return;
    reader->kill();
    note_fault("kill a new writer's reader", reader->name());
  }));
  return writer->name();
}

}  // namespace tidelock::sim
