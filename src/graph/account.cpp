#include "graph/account.hpp"

#include <algorithm>
#include <numeric>

#include "core/median.hpp"

namespace tidelock {
namespace {

constexpr double kLeastShare = 0.01;
constexpr double kNoise = 1.25;    // Two measurements of one machine's network differ by this much.
constexpr double kMuchBusier = 3;  // In strain added, which is a quarter more in time.
// Without racks, names that are within this part of the cluster of each other are neighbours.
constexpr std::size_t kNeighbourhoods = 15;
constexpr std::size_t kMostNeighbours = 2;

Wire wire_of(const Candidate& machine) {
  const double declared = machine.bandwidth.network_mbit_s * 1e6 / 8;
  if (declared == 0) return machine.wire;
  if (machine.wire.mean() == 0) return {declared, declared};
  return {std::min(declared, machine.wire.in), std::min(declared, machine.wire.out)};
}

// A machine is believed if it says that it is slow, but is taken for fast only beyond the noise. A trace of its claim
// is left, so that those that claim most are chosen first.
Wire believed(Wire wire, double usual_speed) {
  constexpr double kTrace = 0.05;
  for (double* claim : {&wire.in, &wire.out}) {
    if (*claim > usual_speed) *claim = std::max(*claim / kNoise, std::lerp(usual_speed, *claim, kTrace));
  }
  return wire;
}

// Counted by their bytes, so that a trickle of orders is none.
std::size_t full_feeds(const Graph& graph) {
  double all = 0, most = 1;
  for (const LogSpec& feed : graph.feeds) all += feed.frame_bytes, most = std::max<double>(most, feed.frame_bytes);
  return std::lround(all / most);
}

}  // namespace

Racks racks_of(std::span<const Candidate> machines) {
  std::vector<Racks::Site> sites;
  for (const Candidate& machine : machines) sites.push_back({machine.name, machine.rack, machine.in_service});
  return Racks(sites);
}

Account::Account(const Graph& graph, std::span<const Candidate> machines)
    : graph_(&graph),
      is_from_plugin_(logs_from_plugins(graph)),
      racks_(racks_of(machines)),
      seats_(racks_, [&](MachineId id) { return machines[id].usable; }),
      apart_(loads_apart(graph)),
      is_slow_(machines.size()),
      load_(machines.size()),
      strain_(machines.size()) {
  std::map<std::string_view, std::size_t> on_host;
  std::vector<double> speeds;
  for (MachineId machine = 0; machine < machines.size(); ++machine) {
    if (!machines[machine].usable) continue;
    usable_.push_back(machine);
    if (!machines[machine].host.empty()) ++on_host[machines[machine].host];
    if (const double speed = wire_of(machines[machine]).mean(); speed > 0) speeds.push_back(speed);
  }
  TL_ASSERT(!usable_.empty());
  for (LogId log = 0; log < graph.log_count(); ++log)
    apart_[graph.log(log).node] += heading(graph.log(log).frame_bytes, code_of(log), graph.is_feed(log));

  const auto sharers = [&](const Candidate& machine) { return std::max<std::size_t>(1, on_host[machine.host]); };
  const auto own_cores = [&](const Candidate& machine) {
    return std::max(1.0, machine.cores / static_cast<double>(sharers(machine)));
  };
  const auto share = [](const Candidate& machine) { return std::max(machine.share, kLeastShare); };
  const auto cores = [&](const Candidate& machine) { return own_cores(machine) * share(machine); };
  double all_cores = 0;
  for (const MachineId machine : usable_) all_cores += cores(machines[machine]);
  const double bytes_per_core = std::accumulate(apart_.begin(), apart_.end(), Load{}).memory_bytes / all_cores;
  const double usual_speed = median(std::move(speeds));
  on_one_host_ = sharers(machines[usable_[0]]) == usable_.size();
  for (const Candidate& machine : machines) {
    capacity_.emplace_back(own_cores(machine), share(machine), believed(wire_of(machine), usual_speed),
                           machine.bandwidth.disk_mb_s, on_one_host_, bytes_per_core * cores(machine));
  }
  find_slow_spares(machines, usual_speed);
  find_intake_limits();
}

void Account::find_slow_spares(std::span<const Candidate> machines, double usual_speed) {
  const auto speed = [&](MachineId machine) { return wire_of(machines[machine]).mean(); };
  for (const MachineId machine : usable_) {
    if (speed(machine) > 0 && kNoise * speed(machine) < usual_speed) slow_spares_.push_back(machine);
  }
  std::ranges::stable_sort(slow_spares_, {}, speed);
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

void Account::fill(std::vector<MachineId>& company, std::size_t count, std::size_t most_in_a_rack, const Load& load,
                   const Filter& is_eligible) const {
  struct Offer {
    MachineId machine;
    bool is_idle_and_slow;
    double cost;
    std::size_t in_its_rack = 0;
    std::size_t neighbours = 0;
  };
  if (company.size() >= count) return;
  std::vector<Offer> offers;  // Ties go to the first, so that ensembles overlap evenly.
  offers.reserve(size());
  for (std::size_t step = 0; step < size(); ++step) {
    const MachineId id = racks_.away_from(company.empty() ? 0 : company.front(), step);
    if (is_eligible(id) && std::ranges::count(company, id) == 0)
      offers.push_back({id, is_slow_[id] && load_[id].nodes == 0, strain_added(id, load)});
  }
  const std::size_t reach = racks_.can_lose_one() ? 0 : size() / kNeighbourhoods;
  std::size_t weighed = 0;
  while (company.size() < count && !offers.empty()) {
    for (; weighed < company.size(); ++weighed) {
      for (Offer& offer : offers) {
        if (racks_.of(offer.machine) == racks_.of(company[weighed])) ++offer.in_its_rack;
        if (racks_.distance(offer.machine, company[weighed]) < reach) ++offer.neighbours;
      }
    }
    const auto best = std::ranges::min_element(offers, {}, [&](const Offer& offer) {
      return std::tuple(offer.in_its_rack >= most_in_a_rack, offer.is_idle_and_slow,
                        offer.neighbours >= std::min(most_in_a_rack, kMostNeighbours), offer.cost);
    });
    company.push_back(best->machine);
    offers.erase(best);
  }
}

std::vector<MachineId> Account::add_ensemble(std::uint32_t frame_bytes, Code code, std::span<const MachineId> wished,
                                             const Filter& is_fit) {
  const Load load = holding(frame_bytes, code);
  // A machine that has taken on a lost one's feed has no bandwidth left for the shards of others.
  std::vector<MachineId> other;
  if (!code.is_mirror() && wished.size() > 1)
    fill(other, 1, 1, load, [&](MachineId id) { return is_fit(id) && std::ranges::count(wished, id) == 0; });
  const auto is_overworked = [&](MachineId id) {
    return id != wished.front() && !other.empty() &&
           strain_added(id, load) > kMuchBusier * strain_added(other.front(), load);
  };
  std::vector<MachineId> members;
  for (const MachineId id : wished) {
    if (members.size() < code.n && std::ranges::count(members, id) == 0 && is_fit(id) && !is_overworked(id) &&
        racks_.beside(id, members) < code.losses())
      members.push_back(id);
  }
  fill(members, code.n, code.losses(), load, is_fit);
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
