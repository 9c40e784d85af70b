// A placement in the making: where each node is so far, and how long each machine would then need for a round.
#pragma once

#include "graph/load.hpp"
#include "graph/placement.hpp"

namespace tidelock {

// A machine, as placement imagines it. journal/placement.md says where the figures come from.
class Capacity {
 public:
  struct Prices {
    double ns_per_wire_byte;  // Of one core, at each end.
    double ns_per_disk_byte;
  };
  Capacity(double cores, Bandwidth bandwidth, const Prices& prices, double fair_memory_bytes);

  double cores() const { return cores_; }
  double network_ns(const Load& load) const;  // Of one core.
  double round_ns(const Load& load) const;    // What the slowest of processor, wire and disk needs.
  // What placement lowers, summed over the machines. It is a high power of those times, so that the busiest machine
  // counts for most and yet any relief counts for something.
  double strain(const Load& load) const;

 private:
  double cores_;
  double wire_speed_;  // How many cores' worth of network_ns() its wire can carry.
  Prices prices_;
  double ample_memory_bytes_;
};

class Seating {
 public:
  // No node has a machine yet. Keeps a reference to the graph.
  Seating(const Graph& graph, std::span<const Candidate> machines);

  const Graph& graph() const { return *graph_; }
  bool on_one_host() const { return on_one_host_; }
  const std::vector<MachineId>& usable() const { return usable_; }
  const std::vector<MachineId>& where() const { return where_; }  // By node.
  const Load& apart(NodeId node) const { return apart_[node]; }
  const Load& load(MachineId machine) const { return load_[machine]; }
  const Capacity& capacity(MachineId machine) const { return capacity_[machine]; }
  // How fast it would be with all the work and all the logs, against the fastest: 1 for that one.
  double speed(MachineId machine) const { return speed_[machine]; }

  // The machines that hold the node's neighbours. Until the next survey or move, saved() is what the node and a
  // machine save between them by being together.
  const std::vector<MachineId>& survey(NodeId node);
  const Load& saved(MachineId machine) const { return saved_[machine]; }
  void move(NodeId node, MachineId to);
  void burden(MachineId machine, const Load& load);

  double strain(MachineId machine) const { return strain_[machine]; }
  double strain_added(MachineId machine, const Load& load) const {
    return capacity_[machine].strain(load_[machine] + load) - strain_[machine];
  }
  MachineId best_home_for(const Load& load, MachineId except = kNoMachine) const;
  double total_strain() const;
  double round_ns() const;  // Of the busiest machine.

 private:
  void compare_speeds();

  const Graph* graph_;
  bool on_one_host_ = false;
  std::vector<MachineId> usable_;
  std::vector<Load> apart_;  // By node.
  std::vector<MachineId> where_;
  std::vector<Capacity> capacity_;  // By machine, as are the next four.
  std::vector<double> speed_;
  std::vector<Load> load_;
  std::vector<double> strain_;
  std::vector<Load> saved_;
  std::vector<MachineId> near_;
};

// Two ways to seat the nodes of `line`, which is in depth-first order. See deal.cpp and gather.cpp.
void deal(Seating& seating, const std::vector<NodeId>& line);
enum class Spread : std::uint8_t { all_machines, as_is_fastest };
void gather(Seating& seating, const std::vector<NodeId>& line, Spread spread);

}  // namespace tidelock
