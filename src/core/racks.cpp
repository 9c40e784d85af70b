#include "core/racks.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

namespace tidelock {
namespace {

constexpr std::size_t kShardsInARack = 2;  // As many as a feed may lose.

// Halves, then quarters, and so on, of a circle of that size.
std::vector<MachineId> hops_around(std::size_t size) {
  std::vector<MachineId> hops;
  std::vector<bool> is_taken(size);
  for (std::size_t step = 0; hops.size() < size; ++step) {
    double hop = 0;
    auto arc = static_cast<double>(size);
    for (std::size_t bits = step; bits > 0; bits /= 2) {
      arc /= 2;
      if (bits % 2 == 1) hop += arc;
    }
    const auto whole = static_cast<MachineId>(hop);
    if (!is_taken[whole]) hops.push_back(whole);
    is_taken[whole] = true;
  }
  return hops;
}

// How much of every feed the busiest machine has to take, if ensembles of that width are spread as evenly as racks of
// those sizes allow. The largest is first.
double busiest_share(std::span<const std::size_t> sizes, std::size_t machines, std::size_t width) {
  std::size_t members = width;
  for (const std::size_t size : sizes) {
    if (size * members <= kShardsInARack * machines) break;
    members -= kShardsInARack;
    machines -= size;
  }
  return static_cast<double>(members) / static_cast<double>(machines) / Code::choose(true, width).k;
}

// A wider code takes less room, but may need a small rack in every ensemble, whose few machines would be swamped.
std::size_t widest_bearable(std::span<const std::size_t> sizes, std::size_t machines, std::size_t widest) {
  constexpr double kBearable = 1.5;
  double least_share = INFINITY;
  std::size_t best = widest;
  for (std::size_t width = Code::kLeastCoded - 1; width <= widest; ++width) {
    const double share = busiest_share(sizes, machines, width);
    least_share = std::min(least_share, share);
    if (share <= kBearable * least_share) best = width;
  }
  return best;
}

}  // namespace

Racks::Racks(std::span<const Site> machines)
    : rack_(machines.size()), place_(machines.size()), circle_(machines.size()), hops_(hops_around(machines.size())) {
  std::iota(circle_.begin(), circle_.end(), 0);
  std::ranges::stable_sort(circle_, {}, [&](MachineId id) {
    return std::tuple(machines[id].rack, machines[id].name.size(), machines[id].name);
  });
  std::vector<bool> is_in_service(machines.size());
  bool any_is_named = false;
  for (MachineId place = 0; place < circle_.size(); ++place) {
    const MachineId id = circle_[place];
    const Site& site = machines[id];
    const bool joins_last = place > 0 && !site.rack.empty() && site.rack == machines[circle_[place - 1]].rack;
    place_[id] = place;
    rack_[id] = joins_last ? rack_[circle_[place - 1]] : place;
    if (site.in_service) is_in_service[rack_[id]] = true;
    any_is_named |= site.in_service && !site.rack.empty();
  }
  if (any_is_named) declared_ = std::ranges::count(is_in_service, true);
  if (!can_lose_one()) rack_ = place_;
}

Seats::Seats(const Racks& racks, const std::function<bool(MachineId)>& is_at_hand) {
  std::vector<std::size_t> sizes(racks.machines());
  for (MachineId id = 0; id < racks.machines(); ++id) sizes[racks.of(id)] += is_at_hand(id) ? 1 : 0;
  std::erase(sizes, 0);
  std::ranges::sort(sizes, std::greater());
  for (const std::size_t size : sizes) {
    machines_ += size;
    for (std::size_t most = 1; most < seats_.size(); ++most) seats_[most] += std::min(size, most);
  }
  feed_width_ = widest_bearable(sizes, machines_, std::min(with(kShardsInARack), Code::kWidest));
}

std::size_t Seats::limit_for(std::size_t count, std::size_t least) const {
  std::size_t limit = least;
  while (limit < Code::kWidest && with(limit) < count) ++limit;
  return limit;
}

std::size_t Seats::width(bool is_irreplaceable, std::size_t in_service) const {
  return Code::least_machines(is_irreplaceable, in_service) > kShardsInARack ? feed_width_ : racks();
}

Code Seats::code(bool is_feed, std::size_t in_service) const {
  return Code::choose(is_feed, std::max<std::size_t>(width(is_feed, in_service), 2), in_service);
}

}  // namespace tidelock
