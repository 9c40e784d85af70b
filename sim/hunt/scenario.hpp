// What a seed decides before anything runs. The graphs are small and the bounds tight, since bugs need edges, not size.
#pragma once

#include "cluster/plan.hpp"
#include "graph/catalog.hpp"
#include "hunt/spread.hpp"
#include "world/random.hpp"

namespace tidelock::sim {

// What the agents are told of their cores. With the first they never use the scheduler.
enum class Cores : std::uint8_t { left_to_the_kernel, each_machines_own, shared_by_all };

struct Scenario {
  Graph graph;
  RunOptions options;
  LogTuning tuning;
  std::uint32_t cores = 2;
  Cores cores_are = Cores::left_to_the_kernel;
  Duration storm{};                  // How long faults go on. The run takes about as long.
  std::vector<Duration> round_cost;  // By node.
  bool rivals = false;               // Clients compete for the feeds, with different bytes.
  bool has_samples = false;          // The feeds shrink when they are packed.
  bool erasure = false;              // Every copy of some rounds is destroyed.
  bool lasting = false;              // One fault does not end until the run has. The others are mild.
  bool has_hosts = false;       // Each machine is a host of its own, and each client says that it is on one of them.
  std::vector<Machines> racks;  // All the machines, or none.
  Machines unnamed = 0;         // Each is alone in its rack, and its agent names none.

  // A crowded one has enough nodes on a machine for them to take turns, and for their links to borrow memory.
  static Scenario draw(Random& random, const Catalog& catalog, bool crowded, bool has_samples = false);
  // It may add machines.
  void add_racks(Random& random);
  std::string rack_name(std::size_t machine) const;
  std::string describe() const;
};

}  // namespace tidelock::sim
