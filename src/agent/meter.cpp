#include "agent/meter.hpp"

#include <algorithm>
#include <utility>

namespace tidelock {
namespace {

constexpr std::size_t kRecentReadings = 5;
constexpr std::size_t kSustainedReadings = 10;
constexpr std::size_t kBackloggedReadings = 9;  // Of those. One burst, or one pause of the machine, shows no limit.
constexpr std::size_t kPeakReadings = 15;       // A graph in lockstep sends in fits, with idle moments between.
constexpr double kLittleShare = 0.6;
constexpr double kHeldShareOut = 0.7;
constexpr double kHeldShareIn = 0.2;  // Only the messages that join a queue tell of it, and a burst has none such.
constexpr std::size_t kMostPeersNeeded = 6;  // The members of one log are enough, however large the cluster.
constexpr double kLesserDirection = 0.8;
constexpr double kNoise = 1.1;                 // A limit is passed by more than this before it is doubted.
constexpr std::size_t kDiskQueueReadings = 5;  // A sync may well take a period, on a disk that could write far more.
constexpr Duration kCoresPeriod = 500ms;
constexpr Duration kStealMemory = 2s;
constexpr double kFullCores = 0.9;
constexpr double kLeastBusyCores = 0.25;  // With less, what is stolen is mostly the time to wake up.

}  // namespace

std::span<const DeliveryMeter::Reading> DeliveryMeter::latest(std::size_t readings) const {
  return std::span(readings_).first(std::min(readings, readings_.size()));
}

double DeliveryMeter::rate_over(std::size_t readings) const {
  Reading sum;
  for (const Reading& each : latest(readings)) sum = {sum.elapsed + each.elapsed, sum.amount + each.amount};
  return sum.amount / to_seconds(std::max(sum.elapsed, kTrafficPeriod));
}

void DeliveryMeter::add(Duration elapsed, double amount, bool has_backlog) {
  readings_.insert(readings_.begin(), {elapsed, amount, has_backlog});
  if (readings_.size() > kPeakReadings) readings_.pop_back();
  delivery_.used = readings_.front().recent_rate = rate_over(kRecentReadings);
  const auto backlogged = std::ranges::count(latest(kSustainedReadings), true, &Reading::has_backlog);
  is_full_ = has_backlog && std::cmp_greater_equal(backlogged, kBackloggedReadings);
  if (is_full_) delivery_.limit = full_rate_ = std::ranges::max(readings_, {}, &Reading::recent_rate).recent_rate;

  const double sustained = rate_over(kSustainedReadings);
  const bool is_little_used = !is_full_ && sustained < kLittleShare * delivery_.limit;
  little_used_for_ = is_little_used ? little_used_for_ + elapsed : 0s;
  const bool is_doubted = little_used_for_ >= limit_lasts || sustained > kNoise * full_rate_;
  delivery_.is_floor = !is_full_ && (delivery_.is_floor || is_doubted);
  delivery_.limit = std::max(delivery_.limit, sustained);
  delivery_.used = std::min(delivery_.used, delivery_.limit);
}

// When a graph waits for a few slow machines, little else is left to send. So the share of the bytes is not enough.
bool is_own_backlog(std::span<const Traffic> connections, Passage Traffic::*direction) {
  double all_bytes = 0;
  double held_bytes = 0;
  std::vector<std::uint64_t> peers;
  std::vector<std::uint64_t> held_peers;
  for (const Traffic& connection : connections) {
    const Passage& passage = connection.*direction;
    all_bytes += static_cast<double>(passage.bytes);
    peers.push_back(connection.peer);
    if (!passage.is_held_up || passage.bytes == 0) continue;
    held_bytes += static_cast<double>(passage.bytes);
    held_peers.push_back(connection.peer);
  }
  const auto count_distinct = [](std::vector<std::uint64_t>& all) {
    std::ranges::sort(all);
    return static_cast<std::size_t>(std::unique(all.begin(), all.end()) - all.begin());
  };
  return held_bytes > (direction == &Traffic::in ? kHeldShareIn : kHeldShareOut) * all_bytes &&
         count_distinct(held_peers) >= std::clamp<std::size_t>(count_distinct(peers) / 3, 2, kMostPeersNeeded);
}

// A host steals only from cores that have work, so it would take the same share of those that are idle.
double cores_to_be_had(double cores, double busy, double stolen) {
  return busy < kLeastBusyCores ? cores - stolen : cores * busy / (busy + stolen);
}

Meter::Meter(Loop& loop, Host& host, Disk& disk)
    : loop_(loop),
      host_(host),
      disk_(disk),
      read_at_(loop.now()),
      written_{disk.written()},
      cores_read_at_(read_at_),
      core_times_(host.core_times()),
      stolen_cores_(kStealMemory),
      busy_cores_(kStealMemory),
      cores_{.limit = core_times_.quota},
      ticker_(loop, kTrafficPeriod, [this] { read(); }) {}

void Meter::read() {
  const Time now = loop_.now();
  const Duration elapsed = now - std::exchange(read_at_, now);
  const std::vector<Traffic> connections = host_.read_traffic(out_.is_full() || has_trial_);
  double bytes_in = 0;
  double bytes_out = 0;
  for (const Traffic& connection : connections) {
    bytes_in += static_cast<double>(connection.in.bytes);
    bytes_out += static_cast<double>(connection.out.bytes);
  }
  // A direction that is full delays the other's acknowledgements and requests, so a backlog is the busier one's doing.
  const bool waits = is_own_backlog(connections, &Traffic::in) || is_own_backlog(connections, &Traffic::out);
  const double least_busy = kLesserDirection * std::max(in_.delivery().used, out_.delivery().used);
  in_.add(elapsed, bytes_in, waits && !has_trial_ && in_.delivery().used >= least_busy);
  out_.add(elapsed, bytes_out, has_trial_ || (waits && out_.delivery().used >= least_busy));
  read_disk(elapsed);
  if (now - cores_read_at_ >= kCoresPeriod) read_cores();
}

void Meter::read_disk(Duration elapsed) {
  const Disk::Written now = disk_.written();
  const std::uint64_t bytes = now.done_bytes - written_.back().done_bytes;
  const bool has_queue = written_.size() == kDiskQueueReadings && now.done_bytes < written_.front().given_bytes;
  disk_bytes_.add(elapsed, static_cast<double>(bytes), has_queue && bytes > 0);
  written_.push_back(now);
  if (written_.size() > kDiskQueueReadings) written_.pop_front();
}

void Meter::read_cores() {
  const Duration elapsed = read_at_ - std::exchange(cores_read_at_, read_at_);
  const CoreTimes then = std::exchange(core_times_, host_.core_times());
  const CoreTimes& now = core_times_;
  if (now.cores != then.cores || now.quota != then.quota) return void(cores_ = {.limit = now.quota});
  const auto cores_in = [&](double seconds) { return std::clamp(seconds / to_seconds(elapsed), 0.0, now.cores); };
  stolen_cores_.add(cores_in(now.stolen_s - then.stolen_s), elapsed);
  const double used = cores_in(now.busy_s - then.busy_s);
  busy_cores_.add(used, elapsed);
  cores_.limit = std::clamp(cores_to_be_had(now.cores, busy_cores_.value(), stolen_cores_.value()), 0.0, now.quota);
  cores_.used = std::min(used, cores_.limit);
  cores_.is_floor &= cores_.used <= kFullCores * cores_.limit;
}

}  // namespace tidelock
