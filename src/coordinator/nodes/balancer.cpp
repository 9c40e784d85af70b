#include "coordinator/nodes/balancer.hpp"

#include <spdlog/spdlog.h>

#include "graph/relief.hpp"

namespace tidelock {
namespace {

constexpr double kSpeedToCatchUp = 1.2;  // Of its schedule. With less, a machine never makes up for a stumble.
constexpr double kTight = 0.8;           // Of a round's time, or of the slowest machine's if that is more.
constexpr double kMuchEasier = 2;        // In strain, which is a seventh in time.
constexpr double kLeastGain = 0.02;      // Of its machine's time, for which a shard is worth moving.
constexpr Duration kTimeToMeasure = 2s;  // What a move has done.
// After a machine is lost so many networks are full that one which only waits for its peers seems slow itself.
constexpr Duration kTimeToMend = 45s;
constexpr Duration kLeastPrice = 200ms;
constexpr double kPriceOfAnotherMoveS = 2;  // Or each move's backlog could call for the next.
constexpr double kForgiven = 0.1;           // Seconds of loss, in a second in which no move would help.
constexpr double kSuccessorsPerLog = 6;
constexpr Duration kTimeForASuccessor = 15s;  // Once those are used up.
constexpr int kMostTries = 256;

bool is_full(const Speed& speed) { return speed.network_is_full || speed.cores_are_full; }

bool may_take(const RunReports& reports, MachineId id) {
  return reports.takes_work(id) && reports.settled(id) && !reports.is_missed(id) && !reports.short_of_disk(id) &&
         !reports.cluster().stragglers.contains(id);
}

// What a round would take if all that comes in could be shared out at will.
double pooled_ns(const Account& whole) {
  double bytes = 0;
  double bytes_per_ns = 0;
  for (const MachineId id : whole.usable()) {
    bytes += whole.load(id).bytes_in;
    bytes_per_ns += 1 / whole.capacity(id).wire_ns(receiving(1));
  }
  return bytes / bytes_per_ns;
}

// Such a head has no node, and so its machine would seem idle.
std::map<LogId, MachineId> displaced_heads(const Plan& plan, const Graph& graph) {
  std::map<LogId, MachineId> heads;
  for (LogId log = 0; log < graph.feeds.size(); ++log) {
    const Tail& tail = plan.logs[log].tail;
    if (tail.state == TailState::open && !plan.logs[log].borrowed &&
        tail.head() != plan.placement[graph.feeds[log].node])
      heads[log] = tail.head();
  }
  return heads;
}

// The members that the logs would have after the moves so far.
class Shuffle {
 public:
  Shuffle(const Plan& plan, const RunReports& reports, Account whole)
      : plan_(plan), reports_(reports), account_(std::move(whole)) {
    for (LogId log = 0; log < plan.logs.size(); ++log) {
      const Tail& tail = plan.logs[log].tail;
      if (tail.state == TailState::open && !tail.successor && !plan.logs[log].borrowed)
        members_[log] = tail.ensemble.machines();
    }
  }

  double ns_of(MachineId id) const { return account_.capacity(id).round_ns(account_.load(id)); }
  bool is_spent() const { return tries_ >= kMostTries; }

  // Gives the log of the shard that it has taken off that machine.
  std::optional<LogId> lighten(MachineId from) {
    for (auto& [log, members] : members_) {
      const Ensemble& ensemble = plan_.logs[log].tail.ensemble;
      if (from == ensemble.head().machine || !ensemble.includes(from) || std::ranges::count(members, from) == 0)
        continue;
      const Load shard = holding(plan_.logs[log].frame_bytes, ensemble.code);
      if (account_.capacity(from).round_ns(account_.load(from) - shard) > (1 - kLeastGain) * ns_of(from)) continue;
      ++tries_;
      std::vector<MachineId> next = members;
      std::erase(next, from);
      account_.fill(next, members.size(), ensemble.code.losses(), shard,
                    [&](MachineId id) { return may_take(reports_, id) && !ensemble.includes(id); });
      const MachineId to = next.back();
      if (next.size() < members.size() || reports_.racks().beside(to, next) > ensemble.code.losses() ||
          kMuchEasier * account_.strain_added(to, shard) > -account_.strain_added(from, Load{} - shard))
        continue;
      account_.add(from, Load{} - shard);
      account_.add(to, shard);
      members = std::move(next);
      return log;
    }
    return std::nullopt;
  }

 private:
  const Plan& plan_;
  const RunReports& reports_;
  Account account_;
  std::map<LogId, std::vector<MachineId>> members_;
  int tries_ = 0;
};

}  // namespace

void Balancer::decide(const Plan& plan, const RunReports& reports, const Demand& demand, const Senders& senders,
                      std::span<const Candidate> hosts, Time now) {
  const Duration elapsed = now - std::max(std::exchange(now_, now), now - kTimeToMeasure);
  if (std::exchange(generation_, plan.generation) != plan.generation) {
    lost_s_ = now < rewound_at_ + kTimeToMend && plan.generation > 2 ? -kPriceOfAnotherMoveS : 0;
    rewound_at_ = now;
  }
  placement_.clear();
  shifts_.clear();
  successors_ = std::max(0.0, successors_ - to_seconds(elapsed) / to_seconds(kTimeForASuccessor));
  if (plan.halted || reports.calling_roll() || !reports.all_in()) return;
  const auto has_lost_its_home = [&](NodeId node) {
    return !plan.machines[plan.home[node]].up && reports.percent_kept(plan.home[node]) == 100;
  };
  if (now >= rewound_at_ + kTimeToMend || std::ranges::none_of(plan.displaced, has_lost_its_home))
    move_nodes(plan, reports, demand, senders, hosts, elapsed);
  if (placement_.empty() && now >= shifted_at_ + kTimeToMeasure) move_shards(plan, reports, demand);
}

void Balancer::move_nodes(const Plan& plan, const RunReports& reports, const Demand& demand, const Senders& senders,
                          std::span<const Candidate> hosts, Duration elapsed) {
  const Account& whole = demand.whole();
  const double rate = plan.options.clock.rate;
  std::optional<Relief> relief;
  const auto is_full_now = [&](MachineId id) { return is_full(reports.speed(id)); };
  if (std::ranges::any_of(whole.usable(), is_full_now) && !demand.is_short_everywhere()) {
    relief =
        find_relief(Account(whole.graph(), demand.machines()),
                    {.placement = plan.placement,
                     .senders = senders.machines(plan),
                     .heads = displaced_heads(plan, whole.graph()),
                     .enough_ns = std::max(pooled_ns(whole), rate > 0 ? 1e9 / (kSpeedToCatchUp * rate) : 0),
                     .is_known = [&](MachineId id) { return reports.speed(id).has_shown_limit || is_full_now(id); },
                     .may_take = [&](MachineId id) { return hosts[id].usable && may_take(reports, id); }});
  }
  bool relieves_a_full_one = false;
  for (NodeId node = 0; relief && node < plan.placement.size(); ++node)
    relieves_a_full_one |= relief->placement[node] != plan.placement[node] && is_full_now(plan.placement[node]);
  if (!relief || !relieves_a_full_one) {
    lost_s_ -= std::clamp(lost_s_, -kForgiven * to_seconds(elapsed), kForgiven * to_seconds(elapsed));
    return;
  }
  lost_s_ += relief->loss * to_seconds(elapsed);
  const Duration price = std::max(kLeastPrice, plan.patience_with(relief->worst) / 2);
  if (lost_s_ < to_seconds(price) || now_ < rewound_at_ + kTimeToMeasure) return;
  for (NodeId node = 0; node < plan.placement.size(); ++node) {
    if (relief->placement[node] == plan.placement[node]) continue;
    spdlog::info("{}: node {} moves from {} to {}, as the run loses {:.0f}% of its time", plan.name,
                 whole.graph().nodes[node].name, plan.machines[plan.placement[node]].name,
                 plan.machines[relief->placement[node]].name, 100 * relief->loss);
  }
  placement_ = std::move(relief->placement);
}

void Balancer::move_shards(const Plan& plan, const RunReports& reports, const Demand& demand) {
  const Account& whole = demand.whole();
  const double rate = plan.options.clock.rate;
  const double scheduled_ns = rate > 0 ? 1e9 / rate : 0;
  const double tight_ns = kTight * std::max(scheduled_ns, whole.round_ns());
  // The prices of cores are guesses, and so count only where the cores are full.
  std::vector<MachineId> tight = whole.usable();
  std::erase_if(tight, [&](MachineId id) {
    const Speed speed = reports.speed(id);
    return !speed.cores_are_full &&
           (!speed.has_shown_limit || whole.capacity(id).wire_ns(whole.load(id)) < kTight * scheduled_ns);
  });
  const bool is_held_back = std::ranges::any_of(tight, [&](MachineId id) { return is_full(reports.speed(id)); });
  if (!is_held_back || successors_ >= kSuccessorsPerLog * static_cast<double>(plan.logs.size())) return;

  Shuffle shuffle(plan, reports, whole);
  while (!tight.empty() && !shuffle.is_spent()) {
    const MachineId from = std::ranges::max(tight, {}, [&](MachineId id) { return shuffle.ns_of(id); });
    if (shuffle.ns_of(from) < tight_ns) break;
    if (const std::optional<LogId> log = shuffle.lighten(from)) {
      shifts_.try_emplace(*log, Shift{plan.logs[*log].tail.epoch}).first->second.leaving.push_back(from);
    } else {
      std::erase(tight, from);
    }
  }
  successors_ += static_cast<double>(shifts_.size());
  if (!shifts_.empty()) shifted_at_ = now_;
}

}  // namespace tidelock
