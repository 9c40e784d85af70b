#include "agent/meter.hpp"

#include <map>

namespace tidelock {
namespace {

constexpr std::size_t kReadings = 10;
constexpr std::size_t kRecentReadings = 5;
constexpr std::size_t kBackloggedReadings = 6;  // Of those. A burst that is over sooner shows no limit.
constexpr double kHeldShare = 0.5;
constexpr double kHeldShareBeyondOnePeer = 0.2;
constexpr double kNoise = 1.1;               // A limit is passed by more than this before it is doubted.
constexpr std::size_t kDiskQueueReadings = 5;  // A sync may well take a period, on a disk that could write far more.
constexpr Duration kCoresPeriod = 500ms;
constexpr Duration kStealMemory = 2s;
constexpr double kFullCores = 0.9;

}  // namespace

void DeliveryMeter::add(Duration elapsed, double amount, bool has_backlog) {
  readings_.push_back({elapsed, amount, has_backlog});
  if (readings_.size() > kReadings) readings_.pop_front();
  const auto rate_of = [&](const auto& counts) {
    Reading sum;
    for (std::size_t age = 0; age < readings_.size(); ++age) {
      const Reading& reading = readings_[readings_.size() - 1 - age];
      if (counts(age, reading)) sum = {sum.elapsed + reading.elapsed, sum.amount + reading.amount};
    }
    return sum.amount / to_seconds(std::max<Duration>(sum.elapsed, kTrafficPeriod));
  };
  delivery_.used = rate_of([](std::size_t age, const Reading&) { return age < kRecentReadings; });

  const auto backlogged = static_cast<std::size_t>(std::ranges::count(readings_, true, &Reading::has_backlog));
  if (has_backlog && backlogged >= kBackloggedReadings) {
    since_backlog_ = 0s;
    delivery_.limit = rate_of([](std::size_t, const Reading& reading) { return reading.has_backlog; });
    delivery_.is_floor = false;
  } else {
    since_backlog_ += elapsed;
    const double sustained = rate_of([](std::size_t, const Reading&) { return true; });
    delivery_.is_floor |= since_backlog_ >= kLimitLasts || sustained > kNoise * delivery_.limit;
    delivery_.limit = std::max(delivery_.limit, sustained);
  }
  delivery_.used = std::min(delivery_.used, delivery_.limit);
}

bool is_own_backlog(std::span<const Traffic> connections, Passage Traffic::*direction) {
  double all_bytes = 0;
  double held_bytes = 0;
  double most_bytes = 0;
  std::map<std::uint64_t, double> held_by_peer;
  for (const Traffic& connection : connections) {
    const Passage& passage = connection.*direction;
    const auto bytes = static_cast<double>(passage.bytes);
    all_bytes += bytes;
    if (!passage.is_held_up) continue;
    held_bytes += bytes;
    most_bytes = std::max(most_bytes, held_by_peer[connection.peer] += bytes);
  }
  return held_bytes > kHeldShare * all_bytes && held_bytes - most_bytes > kHeldShareBeyondOnePeer * all_bytes;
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
      cores_{.limit = core_times_.quota},
      ticker_(loop, kTrafficPeriod, [this] { read(); }) {}

void Meter::read() {
  const Time now = loop_.now();
  const Duration elapsed = now - std::exchange(read_at_, now);
  const std::vector<Traffic> connections = host_.read_traffic();
  for (const auto& [meter, direction] : {std::pair(&in_, &Traffic::in), std::pair(&out_, &Traffic::out)}) {
    std::uint64_t bytes = 0;
    for (const Traffic& connection : connections) bytes += (connection.*direction).bytes;
    meter->add(elapsed, static_cast<double>(bytes), is_own_backlog(connections, direction));
  }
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

// A host steals only from cores that have work, so a machine that is idle may yet be given less than this says.
void Meter::read_cores() {
  const Duration elapsed = read_at_ - std::exchange(cores_read_at_, read_at_);
  const CoreTimes then = std::exchange(core_times_, host_.core_times());
  const CoreTimes& now = core_times_;
  if (now.cores != then.cores || now.quota != then.quota) return void(cores_ = {.limit = now.quota});
  const auto cores_in = [&](double seconds) { return std::clamp(seconds / to_seconds(elapsed), 0.0, now.cores); };
  stolen_cores_.add(cores_in(now.stolen_s - then.stolen_s), elapsed);
  cores_.limit = std::clamp(now.cores - stolen_cores_.value(), 0.0, now.quota);
  cores_.used = std::min(cores_in(now.busy_s - then.busy_s), cores_.limit);
  cores_.is_floor &= cores_.used <= kFullCores * cores_.limit;
}

}  // namespace tidelock
