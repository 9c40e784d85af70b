#include "coordinator/nodes/suspects.hpp"

#include "core/median.hpp"

namespace tidelock {
namespace {

// journal/recovery/stragglers.md has the measurements behind these.
constexpr Duration kPatience = 400ms;
constexpr Duration kPatienceIfOnSchedule = 1s;
constexpr Duration kPatienceIfNeverFaster = 3s;
constexpr Duration kForgiveness = 1s;
constexpr int kTellingPercent = 25;  // Of a buffer.
// A link's share is reckoned from its nodes' rate just now, which is nothing while they wait for a lost packet.
constexpr Duration kFullLinkMemory = 250ms;
constexpr double kFarSlowerToReach = 5;
constexpr double kLeastRoundTripUs = 4000;
constexpr double kLongCommitWaitMs = 50;  // On average, so the longest are several times that.
constexpr Duration kCommitWaitMemory = 500ms;
constexpr double kFarSlowerToRun = 1.5;
constexpr double kAllSlower = 2;
constexpr double kNeverIdle = 0.8;
constexpr double kFewestReady = 0.05;  // Fewer are lost in the noise of sampling.
constexpr double kHeadroom = 0.8;
constexpr double kLeastShare = 0.3;
constexpr std::size_t kMostAtOnce = 2;
constexpr double kLongRoundTripUs = 50'000;  // No round trip fills a deep link, but no sound card queues for so long.
constexpr double kHalfFullPercent = 50;
constexpr int kPatiencesToRecover = 4;
constexpr std::size_t kPeersThatFeelARecovery = 16;
constexpr double kSharedMachineShortfall = 0.5;  // The most that a run loses if one machine does the work of two.
constexpr double kMostlyIdle = 0.5;
constexpr double kSomeGuilt = 0.25;

std::size_t most_that_stand_out(const Plan& plan) { return kMostAtOnce + plan.machines.size() / 32; }

struct Path {
  MachineId from = 0;
  TrunkLag lag;

  bool touches(MachineId id) const { return from == id || lag.peer == id; }
};

std::vector<Path> paths_of(const Plan& plan, const RunReports& reports) {
  std::vector<Path> paths;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const RunReport* report = reports.latest(id);
    if (report == nullptr || report->started != plan.generation) continue;
    for (const TrunkLag& lag : report->trunks) {
      if (reports.latest(lag.peer) != nullptr) paths.push_back({id, lag});
    }
  }
  return paths;
}

// One machine's paths, beside the rest.
struct Comparison {
  Comparison(MachineId id, const std::vector<Path>& paths) {
    std::vector<double> others;
    for (const Path& path : paths) {
      path.touches(id) ? void(mean_us += path.lag.round_trip_us) : others.push_back(path.lag.round_trip_us);
      fills_a_link |= path.touches(id) && path.lag.percent >= kTellingPercent;
    }
    mean_us /= static_cast<double>(std::max<std::size_t>(1, paths.size() - others.size()));
    if (!others.empty()) others_us = median(std::move(others));
  }

  double mean_us = 0;
  bool fills_a_link = false;
  std::optional<double> others_us;
};

// Those for which heads keep much backlog, with the most that any keeps. None if many are not far short of that.
std::map<MachineId, int> backlogs_of(const Plan& plan, const RunReports& reports) {
  std::map<MachineId, int> backlogs;
  int worst = 0;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (reports.latest(id) == nullptr) continue;
    for (const auto [member, percent] : reports.latest(id)->members) {
      if (reports.latest(member) != nullptr)
        worst = std::max(worst, backlogs[member] = std::max<int>(backlogs[member], percent));
    }
  }
  std::erase_if(backlogs, [&](const auto& entry) { return 3 * entry.second < worst; });
  if (backlogs.size() > most_that_stand_out(plan)) return {};
  std::erase_if(backlogs, [](const auto& entry) { return entry.second < kTellingPercent; });
  return backlogs;
}

std::set<MachineId> heads_kept_waiting(const Plan& plan, const RunReports& reports) {
  std::set<MachineId> heads;
  for (const LogLayout& log : plan.logs) {
    if (log.tail.state != TailState::idle && is_kept_waiting(log.tail, reports)) heads.insert(log.tail.head());
  }
  return heads;
}

// By machine.
std::vector<int> feeds_led(const Plan& plan) {
  std::vector<int> feeds(plan.machines.size());
  for (const LogLayout& log : plan.logs) {
    if (log.is_feed && !log.tail.ensemble.members.empty()) ++feeds[log.tail.head()];
  }
  return feeds;
}

// What it was seen to carry, less some headroom. One node cannot be divided.
std::uint8_t percent_to_keep(MachineId id, const Plan& plan, const Pace& pace) {
  const double share = kHeadroom * std::min(1.0, pace.rate() / pace.usual_rate());
  return share >= kLeastShare && std::ranges::count(plan.placement, id) > 1 ? static_cast<std::uint8_t>(100 * share)
                                                                            : 0;
}

}  // namespace

std::vector<Accusation> Suspects::update(const Plan& plan, const RunReports& reports, const Pace& pace, Time now) {
  const Duration elapsed = std::min(now - std::exchange(updated_at_, now).value_or(now), 2 * plan.report_period());
  follow_recoveries(plan, now);
  Signs signs = find_signs(plan, reports, pace, elapsed);
  add_slow_paths(signs, plan, reports, pace);
  add_slow_head(signs, plan, reports, pace);

  // A failover empties the buffers, which proves nobody innocent.
  for (auto& [suspect, guilt] : guilt_) {
    if (!signs.contains(suspect) && pace.state() != Pace::State::unknown)
      guilt -= to_seconds(elapsed) / to_seconds(kForgiveness);
  }
  std::erase_if(guilt_,
                [&](const auto& entry) { return entry.second <= 0 || reports.latest(entry.first.first) == nullptr; });
  std::vector<Accusation> accusations;
  for (const auto& [suspect, sign] : signs) {
    if (sign.harm <= 0) continue;
    const double allowed_s =
        std::max(to_seconds(sign.least), to_seconds(plan.patience_with(suspect.first)) / sign.harm);
    double& guilt = guilt_[suspect];
    guilt = std::min(1.0, guilt + to_seconds(elapsed) / allowed_s);
    if (guilt < 1) continue;
    accusations.push_back(accusation(suspect, plan, pace));
    if (suspect.second == Symptom::disk) guilt = 0;  // It loses its logs in two steps, and must earn the second afresh.
  }
  for (const MachineId id : senders_catching_up(plan, reports)) accusations.push_back({id, Symptom::network});
  return accusations;
}

Suspects::Signs Suspects::find_signs(const Plan& plan, const RunReports& reports, const Pace& pace, Duration elapsed) {
  const Time now = *updated_at_;
  Signs signs;
  const auto may_move = [&](MachineId id, double harm) {
    return !is_recovering(id, plan) && (harm >= kSharedMachineShortfall || has_better_spare(id, plan, reports));
  };
  const bool is_urgent = pace.is_newly_troubled();
  const Duration least = is_urgent ? kPatience : kPatienceIfNeverFaster;
  const Sign slowing{pace.state() == Pace::State::on_schedule ? kPatienceIfNeverFaster : least, pace.shortfall()};
  for (const MachineId id : slow_to_run(plan, reports, pace, elapsed)) {
    if (slowing.harm == 0 || !may_move(id, slowing.harm)) continue;
    // One that has been left a share has had its slack.
    signs[{id, Symptom::cores}] = {slowing.least, reports.percent_kept(id) < 100 ? 1 : slowing.harm};
  }
  for (const MachineId id : slow_to_reach(plan, reports, now)) {
    if (slowing.harm > 0 && may_move(id, slowing.harm)) signs[{id, Symptom::network}] = slowing;
  }
  // A log does not wait for its slowest member until the backlog is full, and by then it is late to act.
  const std::map<MachineId, int> backlogs = backlogs_of(plan, reports);
  std::erase_if(backlogs_, [&](const auto& entry) { return !backlogs.contains(entry.first); });
  for (const auto& [id, percent] : backlogs) {
    MovingAverage& lately = backlogs_.try_emplace(id, kPatience).first->second;
    lately.add(percent, elapsed);
    const bool is_excused = percent + 1 < lately.value() || reports.is_late(id);  // It is gaining, or it stands still.
    // It may still be working off the writes of logs that it has lost, and gets as long as a cell that recovers.
    const bool may_recover = reports.is_too_slow_to_follow(id) && percent < 100;
    const Duration wait = std::max<Duration>(least, may_recover ? kPatiencesToRecover * plan.patience_with(id) : 0s);
    if (is_urgent || percent == 100) signs[{id, Symptom::disk}] = {wait, is_excused ? 0 : percent / kHalfFullPercent};
  }
  // Deep buffers can hide a lossy head from the graph, but not from its antenna. A quorum waits for no one disk.
  for (const MachineId id : slow_to_commit(plan, reports, elapsed)) {
    const double wait_ms = std::max<double>(commit_waits_ms_.at(id).value(), *reports.latest(id)->commit_wait_ms);
    const double harm = 2 * wait_ms / 1000;
    if (!is_urgent || backlogs.size() > backlogs.count(id) || !may_move(id, harm / 2)) continue;
    Sign& sign = signs.try_emplace({id, Symptom::network}, Sign{kPatienceIfOnSchedule}).first->second;
    sign.harm = std::max(sign.harm, harm);
  }
  return signs;
}

void Suspects::follow_recoveries(const Plan& plan, Time now) {
  if (const Generation last = std::exchange(generation_, plan.generation); last != plan.generation) {
    std::erase_if(readiness_, [&](const auto& entry) { return std::ranges::count(plan.placement, entry.first) == 0; });
    for (NodeId node = 0; node < plan.placement.size(); ++node) {
      const auto [id, began] = plan.cell_with(node);
      if (began == plan.generation) readiness_.erase(id);
      if (began > std::max<Generation>(last, 1))
        recovering_until_[id] = now + kPatiencesToRecover * plan.patience_with(id);
    }
  }
  std::erase_if(recovering_until_, [&](const auto& entry) { return entry.second <= now; });
}

// A cell that catches up is as busy as it can be, and so are its peers, unless they are many to share that. To move
// more would only add to it.
bool Suspects::is_recovering(MachineId id, const Plan& plan) const {
  if (recovering_until_.contains(id)) return true;
  return plan.patience_with(id) > 0ms && kPeersThatFeelARecovery * recovering_until_.size() >= plan.machines.size();
}

// They have been charged already.
void Suspects::add_slow_paths(Signs& signs, const Plan& plan, const RunReports& reports, const Pace& pace) {
  const std::set<MachineId> found = slow_paths_.update(plan, reports, pace.due_rate(), *updated_at_);
  if (found.size() > most_that_stand_out(plan)) return;
  for (const MachineId id : found) {
    const bool has_nodes = std::ranges::count(plan.placement, id) > 0;
    if (!is_recovering(id, plan) && (!has_nodes || has_better_spare(id, plan, reports)))
      signs[{id, Symptom::network}] = {plan.report_period() / 2, INFINITY};
  }
}

// It has been compared with no other, so any other sign comes first, and this one must last.
void Suspects::add_slow_head(Signs& signs, const Plan& plan, const RunReports& reports, const Pace& pace) {
  const MachineId id = slow_heads_.update(plan, reports, pace.due_rate(), *updated_at_);
  const bool has_others = std::ranges::any_of(signs, [](const auto& entry) { return entry.second.harm > 0; });
  if (id != kNoMachine && !has_others && !is_recovering(id, plan) && has_better_spare(id, plan, reports))
    signs[{id, Symptom::network}] = {kPatienceIfNeverFaster, 1};
}

// One of which nothing bad is known, and which has fewer feeds or has been seen to idle.
bool Suspects::has_better_spare(MachineId id, const Plan& plan, const RunReports& reports) const {
  const std::vector<int> feeds = feeds_led(plan);
  for (MachineId other = 0; other < feeds.size(); ++other) {
    if (other == id || !reports.takes_work(other) || reports.is_doubted(other) || is_suspect(other, Symptom::network))
      continue;
    const auto ready = readiness_.find(other);
    if (feeds[other] < feeds[id] || ready == readiness_.end() || ready->second.any.value() < kMostlyIdle) return true;
  }
  return false;
}

// A slow network makes its machine's disk and cores look slow too.
Accusation Suspects::accusation(Suspect suspect, const Plan& plan, const Pace& pace) const {
  const auto [id, symptom] = suspect;
  const auto network = guilt_.find({id, Symptom::network});
  if (network != guilt_.end() && network->second >= kSomeGuilt) return {id, Symptom::network};
  return {id, symptom, symptom == Symptom::cores ? percent_to_keep(id, plan, pace) : std::uint8_t{100}};
}

// A slow path has two ends. The machine with the most waiting on all its paths is the likelier cause.
std::vector<MachineId> Suspects::slow_to_reach(const Plan& plan, const RunReports& reports, Time now) {
  std::vector<Path> paths = paths_of(plan, reports);
  std::vector<MachineId> found;
  while (found.size() < kMostAtOnce) {
    std::vector<double> waits(plan.machines.size());
    for (const auto& [from, lag] : paths) {
      // So that the blame for one bad path does not go back and forth.
      const auto charge = [&, us = lag.round_trip_us](MachineId id) {
        waits[id] += us * (is_suspect(id, Symptom::network) ? 1.2 : 1);
      };
      charge(lag.peer);
      if (!lag.silent || !reports.is_late(lag.peer)) charge(from);  // Otherwise the coordinator misses that peer too.
    }
    const auto worst = static_cast<MachineId>(std::ranges::max_element(waits) - waits.begin());
    const auto [mean_us, fills_a_link, others_us] = Comparison(worst, paths);
    if (!others_us) break;
    if (found.empty()) others_round_trip_us_.add(*others_us, now);
    if (mean_us < std::max(kLeastRoundTripUs, kFarSlowerToReach * others_round_trip_us_.at(now))) break;
    if (fills_a_link || mean_us >= kLongRoundTripUs) filled_at_[worst] = now;
    if (!filled_at_.contains(worst) || now - filled_at_.at(worst) > kFullLinkMemory) break;
    found.push_back(worst);
    std::erase_if(paths, [&](const Path& path) { return path.touches(worst); });
  }
  return found;
}

std::vector<MachineId> Suspects::slow_to_commit(const Plan& plan, const RunReports& reports, Duration elapsed) {
  const std::set<MachineId> excused = heads_kept_waiting(plan, reports);
  std::vector<double> all;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const RunReport* report = reports.latest(id);
    if (report == nullptr || !report->commit_wait_ms || excused.contains(id)) {
      commit_waits_ms_.erase(id);
      continue;
    }
    MovingAverage& wait_ms = commit_waits_ms_.try_emplace(id, kCommitWaitMemory).first->second;
    wait_ms.add(*report->commit_wait_ms, elapsed);
    all.push_back(wait_ms.value());
  }
  const double limit_ms = std::max(kLongCommitWaitMs, kFarSlowerToReach * median(std::move(all)));
  std::vector<MachineId> found;
  for (const auto& [id, wait_ms] : commit_waits_ms_) {
    if (wait_ms.value() >= limit_ms) found.push_back(id);
  }
  return found.size() <= kMostAtOnce ? found : std::vector<MachineId>{};
}

// A heavy node is the limit on any machine. Only one whose rounds have grown longer is better off elsewhere.
std::vector<MachineId> Suspects::slow_to_run(const Plan& plan, const RunReports& reports, const Pace& pace,
                                             Duration elapsed) {
  if (pace.state() == Pace::State::unknown || pace.rate() == 0) return {};
  const bool is_usual = pace.state() == Pace::State::too_slow || pace.shortfall() == 0;
  std::map<MachineId, double> growth;
  for (const MachineId id : std::set(plan.placement.begin(), plan.placement.end())) {
    const RunReport* report = reports.latest(id);
    if (report == nullptr) continue;
    Readiness& ready = readiness_[id];
    ready.nodes.add(report->ready_nodes, elapsed);
    ready.any.add(report->ready_nodes > 0 ? 1 : 0, elapsed);
    if (is_usual) ready.usual_nodes.add(report->ready_nodes, elapsed), ready.usual_rate.add(pace.rate(), elapsed);
    growth[id] = ready.nodes.value() / std::max(kFewestReady, ready.usual_nodes.value()) * ready.usual_rate.value() /
                 pace.rate();
  }
  std::vector<double> all{1};
  for (const auto& [id, factor] : growth) all.push_back(factor);
  const double common = std::max(1.0, median(std::move(all)));
  if (common >= kAllSlower) return {};
  std::vector<MachineId> found;
  for (const auto& [id, factor] : growth) {
    const bool is_slow = factor >= kFarSlowerToRun * common || reports.percent_kept(id) < 100;
    if (is_slow && readiness_.at(id).any.value() >= kNeverIdle) found.push_back(id);
  }
  return found.size() <= kMostAtOnce ? found : std::vector<MachineId>{};
}

}  // namespace tidelock
