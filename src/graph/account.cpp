#include "graph/account.hpp"

#include <algorithm>
#include <numeric>

#include "core/median.hpp"

namespace tidelock {
namespace {

constexpr double kLeastShare = 0.01;
constexpr double kNoise = 1.25;    // Two measurements of one machine's network differ by this much.
constexpr double kMuchBusier = 3;  // In strain added, which is a quarter more in time.

// A machine is believed if it says that it is slow, but is taken for fast only beyond the noise. A trace of its claim
// is left, so that those that claim most are chosen first.
Bandwidth believed(Bandwidth declared, double usual_mbit_s) {
  constexpr double kTrace = 0.05;
  const double claim = declared.network_mbit_s;
  if (claim > usual_mbit_s)
    declared.network_mbit_s = std::lround(std::max(claim / kNoise, std::lerp(usual_mbit_s, claim, kTrace)));
  return declared;
}

// Counted by their bytes, so that a trickle of orders is none.
std::size_t full_feeds(const Graph& graph) {
  double all = 0, most = 1;
  for (const LogSpec& feed : graph.feeds) all += feed.frame_bytes, most = std::max<double>(most, feed.frame_bytes);
  return std::lround(all / most);
}

}  // namespace

Account::Account(const Graph& graph, std::span<const Candidate> machines)
    : graph_(&graph),
      apart_(loads_apart(graph)),
      is_slow_(machines.size()),
      load_(machines.size()),
      strain_(machines.size()) {
  std::map<std::string_view, std::size_t> on_host;
  std::vector<double> declared;
  for (MachineId machine = 0; machine < machines.size(); ++machine) {
    if (!machines[machine].usable) continue;
    usable_.push_back(machine);
    if (!machines[machine].host.empty()) ++on_host[machines[machine].host];
    if (machines[machine].bandwidth.network_mbit_s > 0) declared.push_back(machines[machine].bandwidth.network_mbit_s);
  }
  TL_ASSERT(!usable_.empty());
  for (LogId log = 0; log < graph.log_count(); ++log)
    apart_[graph.log(log).node] += heading(graph.log(log).frame_bytes, code_of(log), graph.is_feed(log));

  const auto sharers = [&](const Candidate& machine) { return std::max<std::size_t>(1, on_host[machine.host]); };
  const auto cores = [&](const Candidate& machine) {
    return std::max(1.0, machine.cores / static_cast<double>(sharers(machine))) * std::max(machine.share, kLeastShare);
  };
  double all_cores = 0;
  for (const MachineId machine : usable_) all_cores += cores(machines[machine]);
  const double bytes_per_core = std::accumulate(apart_.begin(), apart_.end(), Load{}).memory_bytes / all_cores;
  const double usual_mbit_s = median(std::move(declared));
  on_one_host_ = sharers(machines[usable_[0]]) == usable_.size();
  for (const Candidate& machine : machines) {
    capacity_.emplace_back(cores(machine), believed(machine.bandwidth, usual_mbit_s), on_one_host_,
                           bytes_per_core * cores(machine));
  }
  find_slow_spares(machines, usual_mbit_s);
  find_intake_limits();
}

Code Account::code_of(LogId log) const {
  return Code::choose(graph_->is_feed(log), std::max<std::size_t>(usable_.size(), 2));
}

void Account::find_slow_spares(std::span<const Candidate> machines, double usual_mbit_s) {
  const auto mbit_s = [&](MachineId machine) { return machines[machine].bandwidth.network_mbit_s; };
  for (const MachineId machine : usable_) {
    if (mbit_s(machine) > 0 && kNoise * mbit_s(machine) < usual_mbit_s) slow_spares_.push_back(machine);
  }
  std::ranges::stable_sort(slow_spares_, {}, mbit_s);
  const std::size_t spares = usable_.size() - std::min(usable_.size(), full_feeds(*graph_));
  slow_spares_.resize(std::min(slow_spares_.size(), spares));
  for (const MachineId machine : slow_spares_) is_slow_[machine] = true;
}

// A machine with no feed sends little, so by its times alone it could take in as much as the others move both ways.
// That holds only as far as the prices do. So none takes in more than if each feed had a machine and there were no
// others.
void Account::find_intake_limits() {
  constexpr double kOvershoot = 1.03;  // The limit is a steep price, and not a wall.
  const std::size_t feeds = full_feeds(*graph_);
  if (feeds == 0 || feeds >= usable_.size()) return;
  std::vector<double> widest(apart_.size());
  for (const LinkSpec& link : graph_->links) {
    if (link.from != link.to) widest[link.to] = std::max<double>(widest[link.to], link.frame_bytes);
  }
  double link_bytes = 0, node_bytes = 0, log_bytes = 0, feed_bytes = 0;
  for (NodeId node = 0; node < apart_.size(); ++node) {
    link_bytes += apart_[node].bytes_in - widest[node];  // As if each were beside the writer of its widest link.
    node_bytes = std::max(node_bytes, apart_[node].bytes_in);
  }
  for (LogId log = 0; log < graph_->log_count(); ++log)
    log_bytes += (code_of(log).n - 1) * holding(graph_->log(log).frame_bytes, code_of(log)).bytes_in;
  for (const LogSpec& feed : graph_->feeds) feed_bytes = std::max(feed_bytes, apart_[feed.node].bytes_out);

  const double even_bytes = std::max(feed_bytes, (link_bytes + log_bytes) / static_cast<double>(feeds));
  const double all_bytes = std::max(node_bytes, even_bytes / kOvershoot);
  // Nodes can always be shared out to within one of the mean.
  nodes_bytes_in_ = std::min(all_bytes, link_bytes / static_cast<double>(usable_.size()) + node_bytes);
  limit_intake(all_bytes);
}

void Account::limit_intake(double bytes) {
  double all = 0;
  for (const MachineId machine : usable_) all += capacity_[machine].bytes_per_ns();
  const double mean = all / static_cast<double>(usable_.size());
  for (Capacity& capacity : capacity_) capacity.limit_intake(bytes * capacity.bytes_per_ns() / mean);
}

double Account::total_strain() const { return std::accumulate(strain_.begin(), strain_.end(), 0.0); }

double Account::round_ns() const {
  double most = 0;
  for (const MachineId machine : usable_) most = std::max(most, capacity_[machine].round_ns(load_[machine]));
  return most;
}

void Account::add(MachineId machine, const Load& load) {
  load_[machine] += load;
  strain_[machine] = capacity_[machine].strain(load_[machine]);
}

void Account::add_nodes(std::span<const MachineId> placement) {
  for (const LinkSpec& link : graph_->links) {
    if (link.from != link.to && placement[link.from] == placement[link.to])
      load_[placement[link.to]] -= both_ends(link.frame_bytes);
  }
  for (NodeId node = 0; node < placement.size(); ++node) add(placement[node], apart_[node]);
}

std::vector<MachineId> Account::least_strained(const Load& load, std::size_t count, MachineId after,
                                               const Filter& is_eligible) const {
  // Ties go to those that follow `after`, so that ensembles overlap evenly.
  std::vector<std::tuple<bool, double, std::size_t>> offers;
  offers.reserve(size());
  for (std::size_t step = 1; step <= size(); ++step) {
    const auto id = static_cast<MachineId>((after + step) % size());
    if (is_eligible(id)) offers.emplace_back(is_slow_[id] && load_[id].nodes == 0, strain_added(id, load), step);
  }
  count = std::min(count, offers.size());
  std::ranges::partial_sort(offers, offers.begin() + static_cast<std::ptrdiff_t>(count));
  std::vector<MachineId> best;
  for (const auto& offer : std::span(offers).first(count)) best.push_back((after + std::get<2>(offer)) % size());
  return best;
}

std::vector<MachineId> Account::add_ensemble(std::uint32_t frame_bytes, Code code, std::span<const MachineId> wished,
                                             const Filter& is_fit) {
  const Load load = holding(frame_bytes, code);
  std::vector<MachineId> best = least_strained(load, code.n + wished.size(), wished.front(), is_fit);
  const auto other = std::ranges::find_if(best, [&](MachineId id) { return std::ranges::count(wished, id) == 0; });
  // A machine that has taken on a lost one's feed has no bandwidth left for the shards of others.
  const auto is_overworked = [&](MachineId id) {
    return !code.is_mirror() && id != wished.front() && other != best.end() &&
           strain_added(id, load) > kMuchBusier * strain_added(*other, load);
  };
  std::vector<MachineId> members;
  const auto take = [&](MachineId id) {
    if (members.size() < code.n && std::ranges::count(members, id) == 0) members.push_back(id);
  };
  for (const MachineId id : wished) {
    if (is_fit(id) && !is_overworked(id)) take(id);
  }
  std::ranges::for_each(best, take);
  TL_ASSERT(members.size() == code.n);
  for (const MachineId id : std::span(members).subspan(1)) add(id, load);
  return members;
}

void Account::add_ensembles(std::span<const MachineId> placement) {
  if (usable_.size() < 2) return;
  std::vector<char> is_usable(size());
  for (const MachineId machine : usable_) is_usable[machine] = 1;
  for (const LogId log : heaviest_logs_first(*graph_, usable_.size())) {
    add_ensemble(graph_->log(log).frame_bytes, code_of(log), placement.subspan(graph_->log(log).node, 1),
                 [&](MachineId id) { return is_usable[id] != 0; });
  }
}

std::vector<LogId> heaviest_logs_first(const Graph& graph, std::size_t machines) {
  std::vector<LogId> logs(graph.log_count());
  std::iota(logs.begin(), logs.end(), 0);
  std::ranges::stable_sort(logs, std::greater(), [&](LogId log) {
    return holding(graph.log(log).frame_bytes, Code::choose(graph.is_feed(log), machines)).bytes_in;
  });
  return logs;
}

}  // namespace tidelock
