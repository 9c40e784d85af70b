#include "coordinator/feeds/senders.hpp"

namespace tidelock {
namespace {
constexpr Duration kLasting = 500ms;  // A sender that is gone sooner is not worth a rewind.
constexpr Duration kMemory = 5s;      // Of one that has gone, since it may only be looking for a new head.
constexpr Duration kLongestPause = 600s;
}  // namespace

bool Senders::may_draw(const Plan& plan, LogId feed) const {
  return !plan.options.fixed_heads && plan.options.is_original() && !plan.logs[feed].borrowed &&
         plan.source_of(graph_, feed) == nullptr && graph_.nodes[graph_.log(feed).node].machine.empty();
}

// Says whether every feed that could be drawn has a sender.
bool Senders::listen(const Plan& plan, const RunReports& reports) {
  const Time now = loop_.now();
  bool all_have_one = true;
  for (LogId feed = 0; feed < seen_.size(); ++feed) {
    std::erase_if(seen_[feed], [&](const auto& sender) { return now - sender.second.last > kMemory; });
    if (!may_draw(plan, feed)) continue;
    if (const Holding* head = reports.holding(plan.logs[feed].tail.head(), feed)) {
      for (const HostId host : head->senders) seen_[feed].try_emplace(host, Seen{now}).first->second.last = now;
    }
    all_have_one &= !seen_[feed].empty();
  }
  return all_have_one;
}

Senders::Inputs Senders::inputs(const Plan& plan, const RunReports& reports,
                                std::span<const MachineId> placement) const {
  Inputs inputs;
  std::vector<std::size_t> feeds_on(plan.machines.size());
  std::vector<LogId> apart;
  std::size_t feeds = 0;
  for (LogId feed = 0; feed < seen_.size(); ++feed) {
    const NodeId node = graph_.log(feed).node;
    if (graph_.nodes[node].is_attended()) continue;  // It is thin, and its source can run anywhere.
    ++feeds;
    // One sender beside it is enough, so two cannot pull it to and fro.
    if (!may_draw(plan, feed) || seen_[feed].contains(plan.machines[placement[node]].host)) {
      ++feeds_on[inputs[node] = placement[node]];
    } else if (!seen_[feed].empty()) {
      apart.push_back(feed);
    }
  }
  if (apart.empty()) return inputs;

  std::map<HostId, std::vector<MachineId>> sound;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (reports.takes_work(id) && !reports.is_doubted(id) && !reports.short_of_disk(id))
      sound[plan.machines[id].host].push_back(id);
  }
  const std::size_t fair_share = (feeds + reports.workers() - 1) / reports.workers();
  for (const LogId feed : apart) {
    for (const auto& [host, seen] : seen_[feed]) {
      if (!sound.contains(host) || loop_.now() - seen.last > kLasting) continue;
      const MachineId idlest = std::ranges::min(sound.at(host), {}, [&](MachineId id) { return feeds_on[id]; });
      if (feeds_on[idlest] >= fair_share || reports.is_slower(idlest, placement[graph_.log(feed).node])) continue;
      ++feeds_on[inputs[graph_.log(feed).node] = idlest];
      break;
    }
  }
  return inputs;
}

Senders::Inputs Senders::machines(const Plan& plan) const {
  std::map<HostId, MachineId> on_host;
  for (MachineId id = 0; id < plan.machines.size(); ++id) on_host[plan.machines[id].host] = id;
  Inputs senders;
  for (LogId feed = 0; feed < seen_.size(); ++feed) {
    const NodeId node = graph_.log(feed).node;
    for (const auto& [host, seen] : seen_[feed]) {
      if (on_host.contains(host)) senders[node] = on_host.at(host);
    }
    if (seen_[feed].contains(plan.machines[plan.placement[node]].host)) senders[node] = plan.placement[node];
  }
  return senders;
}

// The graph cannot go on while a feed lacks its sender, so it costs nothing to wait for the rest.
bool Senders::is_time_to_draw(const Plan& plan, const RunReports& reports) {
  const Time now = loop_.now();
  const bool all_have_one = listen(plan, reports);
  Inputs moves = inputs(plan, reports, plan.placement);
  // One that a fault has sent away goes home as any node does, if that gains something.
  std::erase_if(moves, [&](const auto& input) {
    const auto [node, machine] = input;
    return machine == plan.placement[node] ||
           (plan.displaced.contains(node) && plan.machines[machine].host == plan.machines[plan.home[node]].host);
  });
  if (std::exchange(moves_, moves) != moves) moves_since_ = now;
  const auto is_settled = [&](const auto& input) { return reports.settled(input.second); };
  if (moves.empty() || !std::ranges::all_of(moves, is_settled) || plan.halted || !reports.all_in()) return false;
  if (now - moves_since_ < (all_have_one ? 2 * kLasting : kMemory) || now - drawn_at_ < pause_) return false;
  // A sender that wanders, or a machine that keeps failing, gets ever fewer rewinds.
  pause_ = now - drawn_at_ > 2 * kLongestPause ? kMemory : std::min(2 * pause_, kLongestPause);
  drawn_at_ = now;
  return true;
}

}  // namespace tidelock
