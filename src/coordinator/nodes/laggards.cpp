#include "coordinator/nodes/laggards.hpp"

#include "core/median.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kFewestSiblings = 4;
constexpr Duration kWindow = 1s;
constexpr double kLeastSlackS = 0.5;     // With less, the reports are too far apart to tell.
constexpr double kMostOfTheSlack = 0.4;  // Links rest half full.
constexpr double kGain = 0.05;
constexpr double kClearlySlower = 0.8;
constexpr double kOnSchedule = 0.9;  // A window's rate is blurred by when the reports come.
constexpr int kStrikes = 2;
constexpr int kLooksToStaySlow = 5;  // Flat out, the whole cluster slumps for two or three at times.
constexpr double kSomeOfTheSlack = 0.05;
constexpr int kLooksToWarmUp = 4;  // Nodes race through their links' first frames, and touch new memory.
constexpr int kMostMoves = 2;
constexpr Duration kMoveMemory = 600s;
constexpr std::uint32_t kPromptMs = 20;

bool is_prompt(const RunReport& report) {
  std::vector<double> round_trips_ms{0};
  for (const TrunkLag& trunk : report.trunks) round_trips_ms.push_back(trunk.round_trip_us / 1000.0);
  return report.commit_wait_ms.value_or(0) < kPromptMs && median(std::move(round_trips_ms)) < kPromptMs;
}

}  // namespace

Laggards::Laggards(const Graph& graph, const CutShape& shape) : graph_(graph) {
  std::map<std::tuple<std::string, PartId, Round, std::size_t>, Family> families;
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    const NodeSpec& spec = graph.nodes[node];
    std::uint32_t bound = 0;
    for (const auto* links : {&spec.inputs, &spec.links}) {
      for (const LinkId link : *links) bound = std::max(bound, graph.links[link].bound);
    }
    if (bound == 0) continue;
    Family& family = families[{spec.stage, shape.part[node], shape.offset[node], spec.inputs.size()}];
    family.siblings.push_back({node, static_cast<double>(bound)});
  }
  for (auto& [key, family] : families) {
    if (family.siblings.size() >= kFewestSiblings) families_.push_back(std::move(family));
  }
}

const std::vector<MachineId>& Laggards::update(const Plan& plan, const RunReports& reports, const Progress& progress,
                                               Time now) {
  std::erase_if(found_, [&](MachineId id) { return reports.latest(id) == nullptr; });
  if (looked_at_ && now - *looked_at_ < kWindow) return found_;
  const Duration elapsed = std::max(kWindow, now - std::exchange(looked_at_, now).value_or(now));
  std::map<MachineId, double> lags;
  for (Family& family : families_) {
    look_at(family, plan, progress, elapsed, now);
    for (const Sibling& each : family.siblings) {
      if (each.is_laggard && each.moves < kMostMoves && reports.latest(each.machine) != nullptr &&
          !awaits_its_sender(each, reports, progress))
        lags[each.machine] = std::max(lags[each.machine], each.lag);
    }
  }
  found_.clear();
  for (const auto& [id, lag] : lags) found_.push_back(id);
  std::ranges::stable_sort(found_, std::greater(), [&](MachineId id) { return lags.at(id); });
  return found_;
}

void Laggards::look_at(Family& family, const Plan& plan, const Progress& progress, Duration elapsed, Time now) {
  std::vector<double> rounds;
  rounds.reserve(family.siblings.size());
  for (const Sibling& each : family.siblings) rounds.push_back(static_cast<double>(progress.nodes[each.node].round));
  const double middle = median(std::move(rounds));
  const double gone = std::max(0.0, middle - std::exchange(family.middle_round, middle).value_or(middle));
  const double rate = gone / to_seconds(elapsed);
  const double steady_rate = (rate + std::exchange(family.rate, rate)) / 2;
  if (gone > 0) family.looks = std::min(family.looks + 1, kLooksToWarmUp);
  const bool is_warm = family.looks == kLooksToWarmUp;
  if (is_warm) family.best_rate.add(steady_rate, now);
  const double best = family.best_rate.at(now);
  const double scheduled = kOnSchedule * plan.options.clock.rate;
  const bool is_flat_out = scheduled == 0 || best < scheduled;
  const double enough = is_flat_out ? kClearlySlower * best : scheduled;

  for (Sibling& each : family.siblings) {
    const auto [machine, cell] = plan.cell_with(each.node);
    const Round round = progress.nodes[each.node].round;
    const double lag = (middle - static_cast<double>(round)) / each.slack;
    if (now - each.moved_at > kMoveMemory) each.moves = 0;
    if (machine != each.machine && each.is_laggard) ++each.moves, each.moved_at = now;
    const bool is_same = machine == each.machine && cell == each.cell;
    const bool is_slow = static_cast<double>(round - each.round) < enough * to_seconds(elapsed) &&
                         lag >= kSomeOfTheSlack && lag > each.lag - kGain && each.slack >= kLeastSlackS * enough;
    // One that stands still may be dead, or be waiting for something else.
    if (round > each.round) {
      each.strikes = std::clamp(each.strikes + (is_slow && lag >= kMostOfTheSlack ? 1 : -1), 0, kStrikes);
      each.slow_looks = is_slow ? std::min(each.slow_looks + 1, kLooksToStaySlow) : each.slow_looks / 2;
    }
    if (!is_same || !is_warm) each.strikes = each.slow_looks = 0;
    each.is_laggard = each.strikes == kStrikes && (!is_flat_out || each.slow_looks == kLooksToStaySlow);
    std::tie(each.machine, each.cell, each.round, each.lag) = std::tuple(machine, cell, round, lag);
  }
}

// It hangs on one feed alone, has read nearly all of it, and nothing else about its machine is slow.
bool Laggards::awaits_its_sender(const Sibling& sibling, const RunReports& reports, const Progress& progress) const {
  NodeId node = sibling.node;
  for (std::size_t hops = 0; graph_.nodes[node].inputs.size() == 1 && hops < graph_.nodes.size(); ++hops)
    node = graph_.links[graph_.nodes[node].inputs[0]].from;
  const auto feed = std::ranges::find(graph_.feeds, node, &LogSpec::node);
  if (feed == graph_.feeds.end()) return false;
  const Round committed = progress.committed(feed - graph_.feeds.begin());
  const auto unread = static_cast<double>(committed - std::min(committed, progress.nodes[node].round));
  return unread < sibling.lag * sibling.slack / 4 && is_prompt(*reports.latest(sibling.machine));
}

}  // namespace tidelock
