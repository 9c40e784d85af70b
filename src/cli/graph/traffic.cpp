#include "cli/graph/traffic.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tidelock::cli {
namespace {

std::string first_few(std::vector<std::string> names) {
  constexpr std::size_t kShown = 5;
  if (names.size() > kShown) {
    const std::size_t more = names.size() - kShown;
    names.resize(kShown);
    names.push_back(fmt::format("{} more", more));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

class Printer {
 public:
  Printer(const Graph& graph, std::span<const Candidate> machines, std::span<const MachineId> placement)
      : graph_(graph), machines_(machines), placement_(placement), account_(graph, machines) {
    account_.add_nodes(placement);
    account_.add_ensembles(placement);
    for (const MachineId id : account_.usable()) all_ += account_.load(id);
  }

  void print_network() const {
    std::map<std::pair<MachineId, MachineId>, double> pairs;
    double link_bytes = 0;
    for (const LinkSpec& link : graph_.links) {
      if (placement_[link.from] == placement_[link.to]) continue;
      pairs[{placement_[link.from], placement_[link.to]}] += link.frame_bytes;
      link_bytes += link.frame_bytes;
    }
    fmt::print("network at {:g} rounds/s, links carry {:.3g} Gbit/s between {} machines\n", rate(), gbits(link_bytes),
               machines_.size());
    fmt::print("        mean machine, with its logs: {:.3g} Gbit/s in and {:.3g} out\n", gbits(mean(all_.bytes_in)),
               gbits(mean(all_.bytes_out)));
    print_machine("busiest machine, with its logs", busiest(&Load::wire_bytes));
    print_machine("most in", busiest(&Load::bytes_in));
    print_machine("most out", busiest(&Load::bytes_out));
    if (!pairs.empty()) {
      const auto& [pair, bytes] = *std::ranges::max_element(pairs, {}, [](const auto& entry) { return entry.second; });
      fmt::print("        busiest pair, by its links: {} to {}, {:.3g} Gbit/s\n", machines_[pair.first].name,
                 machines_[pair.second].name, gbits(bytes));
    }
    if (graph_.feeds.empty()) return;
    fmt::print("        each feed is taken to enter at its own machine; one that is sent there adds {:.3g} Gbit/s in\n",
               gbits(std::ranges::max(graph_.feeds, {}, &LogSpec::frame_bytes).frame_bytes));
  }

  void print_idle() const {
    std::vector<std::string> idle;
    for (const MachineId id : account_.usable()) {
      if (account_.load(id).nodes == 0 && account_.load(id).disk_bytes == 0) idle.push_back(machines_[id].name);
    }
    if (!idle.empty()) fmt::print("        standing by, with no node and no log: {}\n", first_few(idle));
  }

  void print_cores() const {
    const MachineId hardest = busiest(&Load::work_ns);
    fmt::print("cores   busiest machine, before the network's cost: {}, {:.2g} cores; the mean is {:.2g}\n",
               title(hardest), account_.load(hardest).work_ns * rate() * 1e-9, mean(all_.work_ns) * rate() * 1e-9);
  }

 private:
  double rate() const { return graph_.rate > 0 ? graph_.rate : 1000; }
  double gbits(double bytes) const { return bytes * rate() * 8e-9; }
  double mean(double total) const { return total / static_cast<double>(machines_.size()); }
  MachineId busiest(const std::function<double(const Load&)>& measure) const {
    return std::ranges::max(account_.usable(), {}, [&](MachineId id) { return measure(account_.load(id)); });
  }

  std::string title(MachineId id) const {
    std::vector<std::string> nodes;
    for (NodeId node = 0; node < placement_.size(); ++node) {
      if (placement_[node] == id) nodes.push_back(graph_.nodes[node].name);
    }
    return fmt::format("{} ({})", machines_[id].name, nodes.empty() ? "only logs" : first_few(std::move(nodes)));
  }

  void print_machine(const char* what, MachineId id) const {
    fmt::print("        {}: {}, {:.3g} Gbit/s in and {:.3g} out\n", what, title(id), gbits(account_.load(id).bytes_in),
               gbits(account_.load(id).bytes_out));
  }

  const Graph& graph_;
  std::span<const Candidate> machines_;
  std::span<const MachineId> placement_;
  Account account_;
  Load all_;
};

}  // namespace

void print_traffic(const Graph& graph, std::span<const Candidate> machines, std::span<const MachineId> placement) {
  const Printer printer(graph, machines, placement);
  printer.print_network();
  printer.print_idle();
  printer.print_cores();
}

}  // namespace tidelock::cli
