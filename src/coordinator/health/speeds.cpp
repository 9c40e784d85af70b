#include "coordinator/health/speeds.hpp"

#include "core/median.hpp"

namespace tidelock {
namespace {

constexpr double kFull = 0.8;  // A limit is a peak.
constexpr double kBeyondAFloor = 1.25;
constexpr double kFastest = 1.6;  // Of the usual speed. No machine stays faster for long.

bool is_limit(const Delivery& delivery) { return !delivery.is_floor && delivery.limit > 0; }
bool is_full(const Delivery& delivery) { return is_limit(delivery) && delivery.used >= kFull * delivery.limit; }

// A network is as fast one way as the other, unless it is showing otherwise. What it once did may be long out of date.
double one_way(const Delivery& way, const Delivery& other) {
  if (!is_limit(other)) return is_limit(way) ? way.limit : kBeyondAFloor * std::max(way.limit, other.limit);
  const double believed = std::max(other.limit, kBeyondAFloor * way.used);
  return is_limit(way) ? std::min(way.limit, believed) : believed;
}

std::string_view host_of(const Machine& machine) {
  return std::string_view(machine.address).substr(0, machine.address.rfind(':'));
}

}  // namespace

std::vector<Speed> believed_speeds(const ClusterRecord& cluster, const Roll& roll) {
  std::vector<Speed> speeds(cluster.machines.size());
  std::vector<MachineId> workers;
  std::map<std::uint64_t, int> on_cores;
  for (MachineId id = 0; id < roll.size(); ++id) {
    if (roll[id] == nullptr || roll[id]->machine.cores == 0) continue;
    workers.push_back(id);
    ++on_cores[roll[id]->machine.core_set];
  }
  const auto is_beside_first = [&](MachineId id) {
    return host_of(roll[id]->machine) == host_of(roll[workers.front()]->machine);
  };
  if (std::ranges::all_of(workers, is_beside_first)) return speeds;

  std::vector<double> all;
  std::vector<double> limits;
  for (const MachineId id : workers) {
    const Measured& measured = roll[id]->measured;
    const auto [in, out, cores] = std::tie(measured.bytes_in, measured.bytes_out, measured.cores);
    Speed& speed = speeds[id];
    speed.wire = {one_way(in, out), one_way(out, in)};
    speed.has_shown_limit = is_limit(in) || is_limit(out);
    speed.network_is_full = is_full(in) || is_full(out);
    all.push_back(speed.wire.mean());
    if (speed.has_shown_limit) limits.push_back(speed.wire.mean());
    if (cores.limit == 0 || on_cores.at(roll[id]->machine.core_set) > 1) continue;
    speed.share_of_cores = std::min(1.0, cores.limit / roll[id]->machine.cores);
    speed.cores_are_full = is_full(cores);
  }
  const double usual = std::max(median(std::move(all)), median(limits));
  for (Speed& speed : speeds) {
    if (!speed.has_shown_limit) speed.wire.in = speed.wire.out = std::max(usual, speed.wire.mean());
    const double most = limits.empty() ? 0 : kFastest * usual;
    speed.wire = {std::min(most, speed.wire.in), std::min(most, speed.wire.out)};
  }
  return speeds;
}

}  // namespace tidelock
