// The one account of what a run asks of each machine: nodes, links, heads, shards and copies together. Nodes are placed
// against it, ensembles are chosen against it, and `check` prints it. journal/frames/one-account-of-load.md has the
// reasons.
#pragma once

#include <functional>
#include <span>

#include "core/bandwidth.hpp"
#include "core/racks.hpp"
#include "graph/capacity.hpp"

namespace tidelock {

struct Candidate {
  std::string name;
  std::uint32_t cores = 1;
  bool usable = false;
  std::string host;  // Machines that name the same one share its cores. May be empty.
  Bandwidth bandwidth;
  double share = 1;  // Of its cores, that can be counted on.
  std::string rack;
  bool in_service = true;  // It would be usable, if it were up and well.
  Wire wire;               // As measured. What it declares is a cap on that.
};

Racks racks_of(std::span<const Candidate> machines);

class Account {
 public:
  using Filter = std::function<bool(MachineId)>;

  // Nothing is on any machine yet. A MachineId is a position in `machines`, of which at least one is usable. Keeps a
  // reference to the graph.
  Account(const Graph& graph, std::span<const Candidate> machines);

  const Graph& graph() const { return *graph_; }
  bool on_one_host() const { return on_one_host_; }
  std::size_t size() const { return load_.size(); }
  const std::vector<MachineId>& usable() const { return usable_; }
  const Racks& racks() const { return racks_; }
  Code code_of(LogId log) const { return seats_.code(graph_->is_feed(log), is_from_plugin_[log], usable_.size()); }
  const Capacity& capacity(MachineId machine) const { return capacity_[machine]; }
  // By node, each on a machine of its own, with the heads of its logs.
  const std::vector<Load>& apart() const { return apart_; }
  // Those that the others could do without and still have a machine for each feed, and whose networks are clearly
  // slower than most. The slowest is first.
  const std::vector<MachineId>& slow_spares() const { return slow_spares_; }

  const Load& load(MachineId machine) const { return load_[machine]; }
  double strain(MachineId machine) const { return strain_[machine]; }
  double strain_added(MachineId machine, const Load& load) const {
    return capacity_[machine].strain(load_[machine] + load) - strain_[machine];
  }
  double total_strain() const;
  double round_ns() const;  // Of the busiest machine.

  void add(MachineId machine, const Load& load);
  void add_nodes(std::span<const MachineId> placement);
  // For placing nodes, which comes first: they must not take all that a machine may take in.
  void leave_room_for_shards() { limit_intake(nodes_bytes_in_); }

  // Chooses a log's ensemble, head first, and adds the other members' load. It takes as many of `wished` as it can, the
  // first as the head. There must be enough machines that are fit. No rack gets more than the code may lose, if their
  // racks allow for that.
  std::vector<MachineId> add_ensemble(std::uint32_t frame_bytes, Code code, std::span<const MachineId> wished,
                                      const Filter& is_fit);
  // As a run that starts gets them, if no disk is full.
  void add_ensembles(std::span<const MachineId> placement);
  // Adds eligible machines to `company` until it has `count`, or none is left. They are those that can best take the
  // load, and have few neighbours in it. A slow spare with no node comes late, and one whose rack is full comes last.
  void fill(std::vector<MachineId>& company, std::size_t count, std::size_t most_in_a_rack, const Load& load,
            const Filter& is_eligible) const;

 private:
  void find_slow_spares(std::span<const Candidate> machines, double usual_speed);
  void find_intake_limits();
  void limit_intake(double bytes);

  const Graph* graph_;
  std::vector<bool> is_from_plugin_;  // By log.
  Racks racks_;
  Seats seats_;  // Of those that are usable.
  bool on_one_host_ = false;
  std::vector<MachineId> usable_;
  std::vector<MachineId> slow_spares_;
  std::vector<Load> apart_;
  double nodes_bytes_in_ = INFINITY;
  std::vector<Capacity> capacity_;  // By machine, as are the next three.
  std::vector<bool> is_slow_;
  std::vector<Load> load_;
  std::vector<double> strain_;
};

// The order in which ensembles are chosen: the largest shards and copies first, so that the small ones fill the gaps.
std::vector<LogId> heaviest_logs_first(const Graph& graph, std::size_t machines);

}  // namespace tidelock
