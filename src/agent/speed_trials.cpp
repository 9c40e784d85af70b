#include "agent/speed_trials.hpp"

#include "agent/session/ping.hpp"
#include "cluster/speed_trial.hpp"
#include "core/wire.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kPeers = 8;  // Together they can take all that it sends, even if some are slow.
constexpr std::size_t kFillerBytes = 256 * kKiB;
constexpr std::size_t kFillersQueued = 4;
constexpr Duration kFillPeriod = 2ms;
constexpr double kLowShare = 0.7;  // Of its best.
constexpr Duration kPauseAfterAFall = 20s;
constexpr Duration kLongestPause = 1h;

// A trial would hold its frames up, and they measure the machine anyway.
bool leads_a_feed(const ClusterMap& map, MachineId id) {
  const auto leads = [&](const LogLayout& log) {
    return log.is_feed && log.tail.state == TailState::open && log.tail.head() == id;
  };
  return std::ranges::any_of(map.runs, [&](const auto& run) { return std::ranges::any_of(run.second.logs, leads); });
}

}  // namespace

void SpeedTrials::look() {
  if (filling_) return;
  if (!has_had_first_) look_at_first();
  const Delivery out = meter_.measured().bytes_out;
  best_bytes_per_s_ = std::max(best_bytes_per_s_, out.limit);
  if (out.is_floor || filling_) return;
  const bool is_low = out.limit < kLowShare * best_bytes_per_s_;
  if (is_low && !was_low_) pause_ = kPauseAfterAFall;
  was_low_ = is_low;
  if (machines_to_try(map_).empty() || leads_a_feed(map_, map_.find_machine(name_))) return;
  const auto stretch =
      static_cast<double>(100 + map_.find_machine(name_) * 37U % 100) / 100;  // So that each goes alone.
  const Duration pause = from_seconds(to_seconds(pause_) * stretch);
  meter_.keep_limits_for(2 * pause);
  if (meter_.sent_little_for() >= pause && begin()) pause_ = std::min(2 * pause_, kLongestPause);
}

void SpeedTrials::look_at_first() {
  const auto computes = [](const auto& run) { return run.second.has_started() && run.second.under_way(); };
  const auto calls = [&](const auto& run) { return calls_for_a_speed_trial(run.second, map_); };
  awaits_first_ = std::ranges::none_of(map_.runs, computes);
  if (!awaits_first_ || std::ranges::none_of(map_.runs, calls)) return;
  awaits_first_ = has_had_first_ = begin();
}

// The peers are spaced evenly, so that each machine is sent to by as many as it sends to.
bool SpeedTrials::begin() {
  const std::vector<MachineId> ids = machines_to_try(map_);
  const auto self = std::ranges::find(ids, map_.find_machine(name_));
  if (self == ids.end()) return false;
  for (std::size_t step = 1; step <= kPeers; ++step) {
    const std::size_t place = static_cast<std::size_t>(self - ids.begin()) + step * ids.size() / (kPeers + 1);
    const MachineId id = ids[place % ids.size()];
    const Machine& peer = map_.machines[id];
    if (peer.host != map_.machines[*self].host && !map_.stragglers.contains(id))
      peers_.emplace_back(peer.incarnation, network_.dial(peer.address, Lane::echo));
  }
  filler_ = Buffer(std::string(kFillerBytes, '\0'));
  began_at_ = loop_.now();
  meter_.note_trial(true);
  filling_.emplace(loop_, kFillPeriod, [this] { fill(); });
  return true;
}

void SpeedTrials::fill() {
  if (loop_.now() < began_at_ + kLength) {
    for (const auto& [incarnation, connection] : peers_) {
      for (std::size_t queued = connection->queued_bytes() / kFillerBytes; queued < kFillersQueued; ++queued)
        send(*connection, Ping{incarnation}, {filler_});
    }
    return;
  }
  meter_.note_trial(false);
  peers_.clear();
  filler_ = {};
  awaits_first_ = false;
  has_had_first_ = true;
  filling_.reset();
}

}  // namespace tidelock
