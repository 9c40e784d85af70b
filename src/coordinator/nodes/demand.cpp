#include "coordinator/nodes/demand.hpp"

#include "coordinator/logs/ensembles.hpp"
#include "core/median.hpp"

namespace tidelock {
namespace {

constexpr Duration kLookPeriod = 250ms;
constexpr Duration kLookPeriodPerLink = 4us;
constexpr Duration kFullMemory = 2s;  // What was lost meanwhile is still held against others.
constexpr Duration kTimeToBeSteady = 1500ms;
constexpr Duration kLongestRecovery = 60s;
constexpr std::size_t kScalesKept = 80;
constexpr double kNoise = 0.1;
constexpr int kManyFull = 3;
// Until the run has been seen at a steady pace. Packing may have saved much, so only a gross excess is acted on.
constexpr double kHopefulScale = 0.6;

}  // namespace

bool Demand::explains_waits(Time now) const { return now < std::max(full_at_ + kFullMemory, recovers_until_); }

bool Demand::update(const Plan& plan, const RunReports& reports, const Pace& pace, Time now) {
  if (now < looked_at_ + kLookPeriod + kLookPeriodPerLink * std::ssize(graph_.links) || reports.workers() < 2)
    return false;
  looked_at_ = now;
  machines_ = candidates(plan, graph_, reports, scales_.empty() ? kHopefulScale : scale_);
  whole_ = account_of(plan, graph_, machines_);
  weigh_networks(reports, pace);
  follow_recovery(plan, pace);
  if (!explains_waits(now) || !pace.is_scheduled() || (scales_.empty() && now >= recovers_until_))
    calibrate(reports, pace);
  return true;
}

void Demand::weigh_networks(const RunReports& reports, const Pace& pace) {
  const double rate = pace.is_scheduled() ? pace.scheduled_rate() : pace.usual_rate();
  Load most;
  bytes_per_s_ = 0;
  for (const MachineId id : whole_->usable()) {
    most.bytes_out = std::max(most.bytes_out, whole_->load(id).bytes_out);
    bytes_per_s_ += rate * whole_->load(id).bytes_out;
  }

  missing_ = 0;
  int full = 0;
  int majority_short = 0;
  for (const MachineId id : whole_->usable()) {
    const Load& load = whole_->load(id);
    const Speed speed = reports.speed(id);
    const double allowed = 1e9 / std::max(1.0, whole_->capacity(id).wire_ns(load));
    const bool is_short = speed.has_shown_limit && allowed < (1 + kNoise) * pace.scheduled_rate();
    const bool sends_much = 2 * load.bytes_out > most.bytes_out;
    if (sends_much) majority_short += is_short ? 1 : -1;
    // One that has little to send may fill its network only to measure it.
    const Measured& measured = reports.measured(id);
    if (!speed.network_is_full || (!sends_much && measured.bytes_out.used > 2 * measured.bytes_in.used)) continue;
    if (++full >= kManyFull || (!pace.is_scheduled() && allowed >= pace.due_rate())) full_at_ = looked_at_;
    if (is_short) missing_ = std::max(missing_, 1 - allowed / rate);
  }
  // The account may be far too hopeful, if this coordinator has never seen the run keep its schedule.
  if (missing_ == 0 && full >= kManyFull && pace.is_scheduled()) missing_ = pace.shortfall();
  is_short_everywhere_ = majority_short >= 0 && full >= kManyFull;
}

// A recovery is over once the last node has kept the run's usual pace for a while, and so neither loses nor gains.
void Demand::follow_recovery(const Plan& plan, const Pace& pace) {
  const bool has_moved = !placement_.empty() && placement_ != plan.placement && plan.generation > 1;
  placement_ = plan.placement;
  if (has_moved) recovers_until_ = looked_at_ + kLongestRecovery;
  const double rate = pace.is_scheduled() ? pace.scheduled_rate() : pace.usual_rate();
  if (has_moved || std::abs(pace.rate() - rate) > kNoise * rate) unsteady_at_ = looked_at_;
  if (looked_at_ - unsteady_at_ > kTimeToBeSteady) recovers_until_ = -kNever;
}

// The account knows nothing of headers, checkpoints, packing or other runs.
void Demand::calibrate(const RunReports& reports, const Pace& pace) {
  if (pace.rate() == 0 || std::abs(pace.rate() - pace.usual_rate()) > kNoise * pace.usual_rate()) return;
  double sent = 0;
  double asked = 0;
  for (const MachineId id : whole_->usable()) {
    sent += reports.measured(id).bytes_out.used;
    asked += whole_->load(id).bytes_out * pace.usual_rate();
  }
  if (sent == 0 || asked == 0) return;
  scales_.push_back(sent / asked);
  if (scales_.size() > kScalesKept) scales_.pop_front();
  scale_ = median({scales_.begin(), scales_.end()});
}

}  // namespace tidelock
