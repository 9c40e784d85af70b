#include "graph/seating.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace tidelock {
namespace {

constexpr double kNsPerWireFrame = 5;
// Machines on one host have a fast wire between them, but share a disk.
constexpr Capacity::Prices kOnOneHost{.ns_per_wire_byte = 0.4, .ns_per_disk_byte = 4};
constexpr Capacity::Prices kOnANetwork{.ns_per_wire_byte = 5, .ns_per_disk_byte = 1};
// Agents do not say how much memory they have. Any has this much, and beyond that it is shared out by cores.
constexpr double kSafeBytesPerCore = 512.0 * kMiB;
constexpr double kLeastShare = 0.01;
constexpr double kMemorySlack = 1.25;
constexpr double kNsPerExcessByte = 0.01;

double sixth_power(double value) {
  const double cube = value * value * value;
  return cube * cube;
}

}  // namespace

// Unless they say otherwise, larger machines have faster networks, but not in proportion.
Capacity::Capacity(double cores, Bandwidth bandwidth, const Prices& prices, double fair_memory_bytes)
    : cores_(cores),
      wire_speed_(std::sqrt(cores)),
      prices_(prices),
      ample_memory_bytes_(std::max(kSafeBytesPerCore * cores, kMemorySlack * fair_memory_bytes)) {
  if (bandwidth.disk_mb_s > 0) prices_.ns_per_disk_byte = 1000.0 / bandwidth.disk_mb_s;
  if (bandwidth.network_mbit_s == 0) return;
  const double bytes_per_ns = 2 * (bandwidth.network_mbit_s / 8000.0);  // In and out together.
  // Its cores do keep up with that, so a byte cannot cost more than this.
  prices_.ns_per_wire_byte = std::min(prices_.ns_per_wire_byte, cores / bytes_per_ns);
  wire_speed_ = prices_.ns_per_wire_byte * bytes_per_ns;
}

double Capacity::network_ns(const Load& load) const {
  return kNsPerWireFrame * load.wire_frames + prices_.ns_per_wire_byte * load.wire_bytes;
}

double Capacity::round_ns(const Load& load) const {
  const double network = network_ns(load);
  return std::max(
      {(load.work_ns + network) / cores_, network / wire_speed_, prices_.ns_per_disk_byte * load.disk_bytes});
}

double Capacity::strain(const Load& load) const {
  const double network = network_ns(load);
  const double swapping_ns = kNsPerExcessByte * std::max(0.0, load.memory_bytes - ample_memory_bytes_);
  return cores_ * (sixth_power((load.work_ns + network) / cores_) + sixth_power(network / wire_speed_) +
                   sixth_power(prices_.ns_per_disk_byte * load.disk_bytes) + sixth_power(swapping_ns));
}

Seating::Seating(const Graph& graph, std::span<const Candidate> machines)
    : graph_(&graph),
      apart_(loads_apart(graph)),
      where_(graph.nodes.size(), kNoMachine),
      load_(machines.size()),
      strain_(machines.size()),
      saved_(machines.size()) {
  std::map<std::string_view, std::size_t> on_host;
  for (MachineId machine = 0; machine < machines.size(); ++machine) {
    if (!machines[machine].usable) continue;
    usable_.push_back(machine);
    if (!machines[machine].host.empty()) ++on_host[machines[machine].host];
  }
  TL_ASSERT(!usable_.empty());
  const auto sharers = [&](const Candidate& machine) { return std::max<std::size_t>(1, on_host[machine.host]); };
  const auto cores = [&](const Candidate& machine) {
    return std::max(1.0, machine.cores / static_cast<double>(sharers(machine))) * std::max(machine.share, kLeastShare);
  };
  double all_cores = 0;
  for (const MachineId machine : usable_) all_cores += cores(machines[machine]);
  const double bytes_per_core = std::accumulate(apart_.begin(), apart_.end(), Load{}).memory_bytes / all_cores;
  on_one_host_ = sharers(machines[usable_[0]]) == usable_.size();
  for (const Candidate& machine : machines) {
    capacity_.emplace_back(cores(machine), machine.bandwidth, on_one_host_ ? kOnOneHost : kOnANetwork,
                           bytes_per_core * cores(machine));
  }
  compare_speeds();
}

void Seating::compare_speeds() {
  Load all = std::accumulate(apart_.begin(), apart_.end(), Load{});
  for (const LinkSpec& link : graph_->links) {
    if (link.from != link.to) all -= crossing(link) + crossing(link);
  }
  double least_ns = INFINITY;
  for (const MachineId machine : usable_) least_ns = std::min(least_ns, capacity_[machine].round_ns(all));
  for (const Capacity& capacity : capacity_) speed_.push_back(least_ns / capacity.round_ns(all));
}

const std::vector<MachineId>& Seating::survey(NodeId node) {
  for (const MachineId machine : near_) saved_[machine] = {};
  near_.clear();
  const auto note = [&](const LinkSpec& link, NodeId neighbour) {
    const MachineId machine = where_[neighbour];
    if (neighbour == node || machine == kNoMachine) return;
    if (saved_[machine].wire_frames == 0) near_.push_back(machine);
    saved_[machine] += crossing(link) + crossing(link);
  };
  for (const LinkId id : graph_->nodes[node].inputs) note(graph_->links[id], graph_->links[id].from);
  for (const LinkId id : graph_->nodes[node].links) note(graph_->links[id], graph_->links[id].to);
  return near_;
}

void Seating::move(NodeId node, MachineId to) {
  survey(node);
  const MachineId from = std::exchange(where_[node], to);
  if (from != kNoMachine) burden(from, saved_[from] - apart_[node]);
  burden(to, apart_[node] - saved_[to]);
}

void Seating::burden(MachineId machine, const Load& load) {
  load_[machine] += load;
  strain_[machine] = capacity_[machine].strain(load_[machine]);
}

MachineId Seating::best_home_for(const Load& load, MachineId except) const {
  std::pair<double, MachineId> best{INFINITY, kNoMachine};
  for (const MachineId machine : usable_) {
    if (machine != except) best = std::min(best, {strain_added(machine, load), machine});
  }
  return best.second;
}

double Seating::total_strain() const { return std::accumulate(strain_.begin(), strain_.end(), 0.0); }

double Seating::round_ns() const {
  double most = 0;
  for (const MachineId machine : usable_) most = std::max(most, capacity_[machine].round_ns(load_[machine]));
  return most;
}

}  // namespace tidelock
