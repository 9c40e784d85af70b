// Lays out the world, forks its processes, and stands in for the agents and the coordinator.
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <cstdio>
#include <fstream>
#include <thread>

#include "actors.hpp"

namespace tidelock::prototype {

struct Design {
  bool sockets_in_nodes = false;
  bool uring = false;
  Round history = 0;       // Slots on each link between machines. With any, only a failed node's machine rewinds.
  bool own_cores = false;  // No machine may use another's share of this host.
};

inline std::pair<int, int> connected_sockets() {
  const Fd listener(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  TL_ASSERT(bind(listener.get(), name, size) == 0 && listen(listener.get(), 1) == 0);
  const int near = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  TL_ASSERT(getsockname(listener.get(), name, &size) == 0 && connect(near, name, size) == 0);
  const int far = or_fail(accept(listener.get(), nullptr, nullptr), "accept");
  for (const int end : {near, far}) setsockopt(end, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return {near, far};
}

class Launcher {
 public:
  // The world has its graph, placement and checksums so far.
  Launcher(World& world, MachineId machines, Design design) : world_(world), design_(design), cuts_(machines) {
    const Graph& graph = world.graph;
    world.shape = cut_shape(graph);
    world.nodes = shared<Actor>(graph.nodes.size());
    world.relays = shared<Actor>(machines);
    world.pieces = shared<std::array<Piece, World::kPiecesKept>>(graph.nodes.size());
    world.checked = shared<std::atomic<Round>>(graph.outputs.size());
    world.generation = shared<std::atomic<std::uint32_t>>(1).data();
    for (LinkId link = 0; link < graph.links.size(); ++link) lay_link(link);
    for (NodeId node = 0; node < graph.nodes.size(); ++node) lay_node(node);
    for (auto& [actor, wires] : wires_) actor->event_fd = or_fail(eventfd(0, 0), "make an eventfd");
    for (NodeId node = 0; node < graph.nodes.size(); ++node) start_node(node);
    for (MachineId id = 0; id < machines; ++id) {
      Actor& actor = world.relays[id];
      if (wires_.contains(&actor))
        start(actor, id, [&](Driver* driver) { relay(world, actor, wires_[&actor], *driver); });
    }
  }
  ~Launcher() {
    for (const auto& [actor, pid] : pids_) kill(pid, SIGSTOP);  // So that none sees another's sockets close.
    for (const auto& [actor, pid] : pids_) kill(pid, SIGKILL);
    while (wait(nullptr) > 0) {
    }
  }

  std::size_t connections() const { return wire_between_.size() / 2; }

  // Notes each machine's latest whole cut, and lets go of the history before it.
  void tend() {
    if (waitpid(-1, nullptr, WNOHANG) > 0) throw Failure("a process has failed");
    std::ranges::fill(cuts_, kForever);
    for (NodeId node = 0; node < world_.nodes.size(); ++node) {
      cuts_[world_.where[node]] = std::min<Round>(cuts_[world_.where[node]], world_.nodes[node].cut);
    }
    for (LinkId id = 0; design_.history > 0 && id < world_.sending.size(); ++id) {
      const NodeId reader = world_.graph.links[id].to;
      const Round needed = world_.shape.round_at(reader, cuts_[world_.where[reader]]);
      Ring& ring = *world_.sending[id];
      if (ring.slots > ring.bound && ring.keep_from.exchange(needed) != needed) ring.writer->notify(ring.room_reason);
    }
  }

  // Kills a node and recovers. Returns, by node, the round that it had reached before.
  std::vector<Round> kill_and_rewind(NodeId victim, Round& rounds_redone) {
    kill(pids_[&world_.nodes[victim]], SIGKILL);
    waitpid(pids_[&world_.nodes[victim]], nullptr, 0);
    pids_.erase(&world_.nodes[victim]);
    const auto rewinds = [&](MachineId machine) { return design_.history == 0 || machine == world_.where[victim]; };
    std::vector<Actor*> halted;
    for (const auto& [actor, pid] : pids_) {
      if (rewinds(machine_of_[actor])) halted.push_back(actor);
    }
    for (Actor* actor : halted) actor->halted = 1, actor->notify(kAnything);
    for (Actor* actor : halted) {
      while (!actor->parked.exchange(false)) std::this_thread::sleep_for(100us);
    }
    tend();
    const Round cut = design_.history == 0 ? std::ranges::min(cuts_) : cuts_[world_.where[victim]];
    std::vector<Round> reached;
    for (NodeId node = 0; node < world_.nodes.size(); ++node) {
      reached.push_back(world_.nodes[node].round);
      if (!rewinds(world_.where[node])) continue;
      rewind(node, cut);
      rounds_redone += reached.back() - std::min<Round>(reached.back(), world_.nodes[node].round);
    }
    if (design_.history == 0) ++*world_.generation;
    start_node(victim);
    for (Actor* actor : halted) actor->halted = 0, futex(actor->halted, FUTEX_WAKE, 1);
    return reached;
  }

  // Of all processes, with shared pages counted once.
  double memory_bytes() const { return 1024 * sum_over_processes("smaps_rollup", "Pss:"); }
  double cpu_ns() const { return sum_over_processes("schedstat", ""); }

 private:
  Ring* make_ring(const LinkSpec& link, Round slots, Actor& writer, Actor& reader) {
    Ring& ring = shared<Ring>(1)[0];
    ring.slots = std::max<Round>(slots, ring.bound = link.bound);
    ring.stride = ((ring.frame_bytes = link.frame_bytes) + kCacheLine - 1) / kCacheLine * kCacheLine;
    ring.data = shared<std::byte>(ring.slots * ring.stride).data();
    ring.writer = &writer, ring.reader = &reader;
    ring.room_reason = ring.frames_reason = kAnything;
    return &ring;
  }

  void lay_link(LinkId id) {
    const LinkSpec& link = world_.graph.links[id];
    Actor &writer = world_.nodes[link.from], &reader = world_.nodes[link.to];
    if (world_.where[link.from] == world_.where[link.to]) {
      world_.receiving.push_back(world_.sending.emplace_back(make_ring(link, 0, writer, reader)));
    } else {
      Actor& sender = design_.sockets_in_nodes ? writer : world_.relays[world_.where[link.from]];
      Actor& receiver = design_.sockets_in_nodes ? reader : world_.relays[world_.where[link.to]];
      world_.sending.push_back(make_ring(link, design_.history, writer, sender));
      world_.receiving.push_back(make_ring(link, 0, receiver, reader));
      const LinkId own = design_.sockets_in_nodes ? id : 0;
      if (!wire_between_.contains({&sender, &receiver, own})) {
        const auto [near, far] = connected_sockets();
        wire_between_[{&sender, &receiver, own}] = wires_[&sender].size();
        wire_between_[{&receiver, &sender, own}] = wires_[&receiver].size();
        wires_[&sender].emplace_back(near);
        wires_[&receiver].emplace_back(far);
      }
      wires_[&sender][wire_between_[{&sender, &receiver, own}]].add(id, *world_.sending[id], true);
      wires_[&receiver][wire_between_[{&receiver, &sender, own}]].add(id, *world_.receiving[id], false);
    }
    world_.sending[id]->written = link.delay;
  }

  void lay_node(NodeId node) {
    const NodeSpec& spec = world_.graph.nodes[node];
    std::size_t rings = 0, held_bytes = 0;
    for (const LinkId link : spec.inputs) world_.receiving[link]->frames_reason = reason_for_ring(rings++);
    for (const LinkId link : spec.links) {
      world_.sending[link]->room_reason = reason_for_ring(rings++);
      held_bytes += world_.shape.frames_held(world_.graph.links[link]) * world_.graph.links[link].frame_bytes;
    }
    for (Piece& piece : world_.pieces[node]) {
      piece.frames = shared<std::byte>(held_bytes);
      piece.state = shared<std::byte>(spec.state_bytes);
    }
  }

  // A far writer that is not rewound keeps its count of what was read, and so does a writer whose far reader is not.
  void rewind(NodeId node, Round cut) {
    TL_ASSERT(cut > 0 && world_.piece(node, cut).cut == cut);
    const Round round = world_.shape.round_at(node, cut);
    world_.nodes[node].cut = cut;
    world_.nodes[node].round = round;
    world_.for_held_frames(node, cut, [](auto slot, auto kept, auto bytes) { std::memcpy(slot, kept, bytes); });
    for (const LinkId link : world_.graph.nodes[node].links) {
      world_.sending[link]->written = round + world_.graph.links[link].delay;
    }
    for (const LinkId link : world_.graph.nodes[node].inputs) {
      world_.receiving[link]->read = round;
      if (world_.receiving[link] != world_.sending[link]) world_.receiving[link]->written = round;
      if (design_.history == 0) world_.sending[link]->read = round;
    }
  }

  void start_node(NodeId node) {
    start(world_.nodes[node], world_.where[node], [&](Driver* driver) { Node(world_, node, driver).run(); });
  }

  void start(Actor& actor, MachineId machine, auto run) {
    machine_of_[&actor] = machine;
    if ((pids_[&actor] = or_fail(fork(), "fork")) != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (design_.own_cores) keep_to_cores_of(machine);
    try {
      std::unique_ptr<Driver> driver;
      if (actor.event_fd != 0 && design_.uring) driver = std::make_unique<UringDriver>(actor, wires_[&actor]);
      if (actor.event_fd != 0 && !design_.uring) driver = std::make_unique<EpollDriver>(actor, wires_[&actor]);
      run(driver.get());
    } catch (const std::exception& error) {
      std::fprintf(stderr, "%s\n", error.what());
    }
    _exit(1);
  }

  void keep_to_cores_of(MachineId machine) const {
    const std::size_t share = std::thread::hardware_concurrency() / cuts_.size();
    cpu_set_t cores{};
    for (std::size_t core = 0; core < share; ++core) CPU_SET(machine * share + core, &cores);
    or_fail(sched_setaffinity(0, sizeof cores, &cores), "give each machine a core");
  }

  // Adds up the number that follows `label`, or else the first, in a file of each process.
  double sum_over_processes(const std::string& name, const std::string& label) const {
    double total = 0;
    for (const auto& [actor, pid] : pids_) {
      std::ifstream file("/proc/" + std::to_string(pid) + "/" + name);
      for (std::string word; word != label && file >> word;) {
      }
      if (double value = 0; file >> value) total += value;
    }
    return total;
  }

  World& world_;
  Design design_;
  std::vector<Round> cuts_;  // By machine.
  std::map<Actor*, std::vector<Wire>> wires_;
  std::map<std::tuple<Actor*, Actor*, LinkId>, std::size_t> wire_between_;  // A position among the first's wires.
  std::map<Actor*, pid_t> pids_;
  std::map<Actor*, MachineId> machine_of_;
};

}  // namespace tidelock::prototype
