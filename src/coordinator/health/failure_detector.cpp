#include "coordinator/health/failure_detector.hpp"

#include <spdlog/spdlog.h>

#include "cluster/grace.hpp"
#include "coordinator/health/sides.hpp"

namespace tidelock {
namespace {

constexpr Duration kMostPatience = 8s;
constexpr Duration kPatienceHalfLife = 10s;
constexpr Duration kTimeToGiveWay = 2500ms;  // Enough for any machine's turn to take over.
constexpr Duration kTimeToSeekAgain = 30s;
constexpr Duration kSettlingTime = 3s;
constexpr Duration kCalmTime = 10s;
constexpr Duration kFullDiskMemory = 3s;
constexpr Duration kLeastLateness = 90ms;
constexpr Duration kLatenessPerMachine = 4ms;  // Among many, some machine or other often stands still for a moment.
constexpr Duration kMostLateness = 475ms;
constexpr std::ptrdiff_t kLeastExposed = 64;  // A shorter stumble than so many are allowed costs less than a move.
constexpr Duration kPatienceIfHeardByPeers = 2s;
constexpr int kWitnessesAgainstReports = 3;
constexpr Duration kLongRoundTrip = 1s;
constexpr Duration kTimeToBeFar = 3s;
constexpr std::uint32_t kOwnStallMs = 40;

// A report may be equally late in a cluster of any size.
Duration least_patience(const ClusterRecord& cluster) {
  return std::max(cluster.report_period() + kMostLateness, 4 * cluster.report_period());
}

}  // namespace

FailureDetector::FailureDetector(Loop& loop, const ClusterRecord& cluster, Incarnation presumed_dead)
    : loop_(loop),
      presumed_dead_(presumed_dead),
      report_period_(cluster.report_period()),
      least_patience_(least_patience(cluster)),
      patience_(least_patience_),
      patience_changed_at_(loop.now()),
      roll_call_ends_(loop.now() + 2 * least_patience_),
      updated_at_(loop.now()),
      stragglers_(loop, cluster) {
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    if (!cluster.machines[id].up) down_at_first_.insert(id);
  }
}

// Longer than the time between two reports, or two updates.
Duration FailureDetector::moment() const { return std::max(patience_ / 5, report_period_ * 3 / 2); }

bool FailureDetector::lives(const Member& member) const {
  const Time now = loop_.now();
  // After a mere reset, an agent dials again at once.
  // While its frames flow, its reports are merely stuck, or this machine is the one at fault.
  const Duration patience = member.is_heard_by_peers ? std::max(patience_, kPatienceIfHeardByPeers) : patience_;
  return now - member.heard_at < std::max(patience, report_period_ + member.hidden) &&
         (!member.hung_up_at || now - *member.hung_up_at < moment());
}

bool FailureDetector::hear(Report report) {
  const Time now = loop_.now();
  const auto [entry, is_new] = members_.try_emplace(report.machine.name);
  Member& member = entry->second;
  const bool same = !is_new && member.report.machine.incarnation == report.machine.incarnation;
  if (!is_new && !same && !member.hung_up_at && !member.written_off && lives(member)) return false;
  if (same && member.written_off && now - patience_changed_at_ > patience_) {
    patience_ = std::min(2 * patience_, kMostPatience);
    patience_changed_at_ = now;
  }
  // Hundreds of machines fetch the plan that names this coordinator one after another, and rest if etcd is slow.
  if (is_new && now < roll_call_ends_) {
    roll_call_ends_ = std::max(roll_call_ends_, now + std::max(least_patience_, 16 * report_period_));
  }
  if (!same || member.written_off) member.up_since = now;
  // A coordinator that stands still alone must not raise the tolerance by which it is judged itself.
  const Duration most_gap = now - updated_at_ < moment() ? kMostPatience : report_period_ + report.stall_ms * 1ms;
  // And the silence of one that was written off was an outage, which says nothing of how late sound machines are.
  if (same && !member.written_off)
    member.longest_gap = std::max(member.longest_gap, std::min(most_gap, now - member.heard_at));
  if (report.disk_full) member.full_at = now;
  if (report.echo_ms) {
    const Duration trip = static_cast<std::int32_t>(static_cast<std::uint32_t>(now / 1ms) - *report.echo_ms) * 1ms;
    if (trip > lateness_limit()) member.late_at = now;
    member.far_since = trip < kLongRoundTrip ? std::nullopt : std::optional(member.far_since.value_or(now));
  }
  // To miss a machine that is silent here too is no sign of a partition, however patient this has grown with it.
  std::erase_if(report.unreachable, [&](Incarnation peer) {
    return std::ranges::count(member.report.unreachable, peer) == 0 &&
           std::ranges::any_of(members_, [&](const auto& each) {
             return each.second.report.machine.incarnation == peer && now - each.second.heard_at >= least_patience_;
           });
  });
  member.report = std::move(report);
  member.heard_at = now;
  member.hung_up_at.reset();
  member.written_off = false;
  return true;
}

void FailureDetector::hung_up(const std::string& name, Incarnation incarnation) {
  Member& member = members_.at(name);
  if (member.report.machine.incarnation == incarnation) member.hung_up_at = loop_.now();
}

void FailureDetector::refused(const std::string& name) {
  std::optional<Time>& since = members_.at(name).hung_up_at;
  if (since) since = std::min(*since, loop_.now() + report_period_ - moment());
}

// If this process was the one that stood still, the others' reports are waiting in its sockets.
void FailureDetector::allow_for_own_pause() {
  const Duration pause = loop_.now() - std::exchange(updated_at_, loop_.now());
  if (pause < moment()) return;
  if (roll_call_ends_ > updated_at_ - pause) roll_call_ends_ += pause;
  for (auto& [name, member] : members_) {
    if (member.written_off) continue;
    member.heard_at = std::min(updated_at_, member.heard_at + pause);
    if (member.hung_up_at) member.hung_up_at = updated_at_;
  }
}

std::vector<MachineId> FailureDetector::update(ClusterMap& cluster) {
  const Time now = loop_.now();
  allow_for_own_pause();
  report_period_ = cluster.report_period();
  const Duration grace = grace_for_logs(cluster);
  if (now < roll_call_ends_ && grace > grace_) roll_call_ends_ += grace - grace_;
  grace_ = grace;
  least_patience_ = least_patience(cluster) + grace_;
  if (now - patience_changed_at_ > kPatienceHalfLife)
    std::tie(patience_, patience_changed_at_) = std::pair(patience_ / 2, now);
  patience_ = std::max(patience_, least_patience_);
  sequence_ = cluster.sequence();

  const std::size_t listed = cluster.machines.size();
  call_roll(cluster);
  count_heads(cluster);
  hung_disks_.update(cluster, roll_, now);
  partitions_.update(cluster, roll_, now);
  weigh_lateness(cluster);
  hear_witnesses();
  watch_predecessor(cluster);
  stragglers_.update(cluster, roll_, calling_roll_);
  do_without_the_tardy(cluster);
  // One that is heard again may still hear nothing. Its next report will tell.
  for (MachineId id = 0; id < listed; ++id) {
    if (is_alive(id) && is_returning(id, cluster) && !latest(id)->hears_coordinator)
      roll_.exclude(id, {Exclusion::Cause::deaf});
  }
  refuse_duplicates(cluster, listed);

  std::vector<MachineId> lost = enter_verdicts(cluster);
  heed_standings(cluster);
  speeds_ = believed_speeds(cluster, roll_);
  racks_ = racks_of(cluster);
  seats_ = Seats(racks_, [&](MachineId id) { return takes_work(id); });
  roomy_seats_ = Seats(racks_, [&](MachineId id) { return takes_work(id) && !short_of_disk(id); });
  cluster.share_machines();
  return lost;
}

// Adds the machines that are new to the cluster.
void FailureDetector::call_roll(ClusterMap& cluster) {
  std::map<std::string_view, MachineId> ids;
  cluster.machines.reserve(cluster.machines.size() + members_.size());  // The names must not move.
  for (MachineId id = 0; id < cluster.machines.size(); ++id) ids[cluster.machines[id].name] = id;
  by_id_.assign(cluster.machines.size(), nullptr);
  for (auto& [name, member] : members_) {
    // A late report may have slipped in while its sender's successor was being written to etcd.
    const Machine& sender = member.report.machine;
    const bool ghost = member.report.position.sequence < sequence_ && replaced_.contains(sender.incarnation) &&
                       cluster.has_other(sender);
    const auto known = ids.find(name);
    member.hidden =
        known != ids.end() && cluster.machines[known->second].up ? patience_with(cluster, known->second) : 0ms;
    member.written_off = ghost || !lives(member);
    if (member.written_off) continue;
    if (known != ids.end()) {
      by_id_[known->second] = &member;
    } else {
      cluster.machines.push_back(member.report.machine);
      by_id_.push_back(&member);
    }
  }
  std::vector<const Report*> reports;
  reports.reserve(by_id_.size());
  for (const Member* member : by_id_) reports.push_back(member != nullptr ? &member->report : nullptr);
  roll_ = Roll(std::move(reports));
}

// Says which machines have lost their processes.
std::vector<MachineId> FailureDetector::enter_verdicts(ClusterRecord& cluster) {
  const Time now = loop_.now();
  std::vector<MachineId> lost;
  calling_roll_ = false;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    Machine& machine = cluster.machines[id];
    if (is_alive(id)) {
      if (machine.incarnation != by_id_[id]->report.machine.incarnation) {
        lost.push_back(id);
        replaced_.insert(machine.incarnation);
      }
      machine = by_id_[id]->report.machine;
      const ClusterId owner = by_id_[id]->report.cluster;
      if (owner != 0 && !cluster.is_established) cluster.owners[machine.disk] = owner;
      continue;
    }
    if (by_id_[id] != nullptr) by_id_[id]->up_since = now;
    const bool missed =
        now >= roll_call_ends_ || members_.contains(machine.name) || machine.incarnation == presumed_dead_;
    calling_roll_ |= machine.up && !missed;
    if (machine.up && missed && may_judge()) {
      if (roll_.is_excluded_as(id, Exclusion::Cause::cut_off))
        spdlog::info("machine {} is cut off from {}", machine.name, cluster.machines[roll_.exclusion(id)->other].name);
      machine.up = false;
      lost.push_back(id);
    }
  }
  return lost;
}

// Seals and rewinds wait for the word of every machine that is up. One that has no work is not worth that wait.
void FailureDetector::do_without_the_tardy(const ClusterRecord& cluster) {
  for (const auto& [id, straggler] : cluster.stragglers) {
    if (straggler.percent_kept == 0 && is_alive(id) && loop_.now() < by_id_[id]->late_at + kSettlingTime)
      roll_.exclude(id, {Exclusion::Cause::straggler});
  }
}

// It is down, and is heard from the same agent as before.
bool FailureDetector::is_returning(MachineId id, const ClusterRecord& cluster) const {
  return !cluster.machines[id].up && cluster.machines[id].incarnation == by_id_[id]->report.machine.incarnation;
}

// Any other machine that fell silent for a moment would have been set aside, and be watched for stutters now. With no
// nodes left it would never be accused, and would be given logs.
void FailureDetector::watch_predecessor(const ClusterRecord& cluster) {
  if (loop_.now() >= roll_call_ends_ || has_watched_predecessor_) return;
  for (MachineId id = 0; id < by_id_.size(); ++id) {
    if (!is_alive(id) || !is_returning(id, cluster) || cluster.machines[id].incarnation != presumed_dead_) continue;
    stragglers_.accuse({id, Symptom::silence});
    has_watched_predecessor_ = true;
  }
}

void FailureDetector::weigh_lateness(const ClusterRecord& cluster) {
  const Time now = loop_.now();
  std::vector<double> jitters_s;
  for (MachineId id = 0; id < by_id_.size(); ++id) {
    const auto member = members_.find(cluster.machines[id].name);
    if (member == members_.end() ? now >= roll_call_ends_ : member->second.written_off) stragglers_.note_dead(id);
    if (member == members_.end()) continue;
    const Duration gap = std::exchange(member->second.longest_gap, 0ns);
    if (std::max(gap, now - member->second.heard_at) > lateness_limit()) {
      stragglers_.note_late(id);
      member->second.late_at = now;
    }
    if (gap < patience_) member->second.jitter_s.add(to_seconds(gap - report_period_), now);
    if (cluster.machines[id].up) jitters_s.push_back(member->second.jitter_s.at(now));
  }
  // A machine that stutters must not set the measure by which it is judged.
  std::ranges::sort(jitters_s, std::greater());
  const std::size_t worst_few = 1 + jitters_s.size() / 8;
  jitter_s_ = worst_few < jitters_s.size() ? jitters_s[worst_few] : 0;
}

// On a starved host all are late now and then, and it means nothing.
Duration FailureDetector::tolerance_among(std::ptrdiff_t machines) const {
  return grace_ + std::max({kLeastLateness, std::min(kMostLateness, kLatenessPerMachine * machines),
                            from_seconds(2 * jitter_s_)});
}

Duration FailureDetector::tolerance() const { return tolerance_among(std::ssize(by_id_)); }

// For a machine that no deep link hides. It takes the stumble of one such to make a wrong guess, so the rest do not
// count.
Duration FailureDetector::tolerance_if_exposed() const {
  const auto has_nodes = [](const auto& run) { return !run.second.nodes.empty(); };
  const auto is_exposed = [&](const Member* member) {
    return member != nullptr && member->hidden < kMostLateness && std::ranges::any_of(member->report.runs, has_nodes);
  };
  return std::min(tolerance(), tolerance_among(std::max(kLeastExposed, std::ranges::count_if(by_id_, is_exposed))));
}

// One lost packet can hold a report up for 200 ms, but not every trunk of a machine as well. So there is no need to
// wait for half a second if its watchers miss it. If they are several, that is so even if its reports do get through.
void FailureDetector::hear_witnesses() {
  const Duration if_overdue = tolerance_if_exposed();
  const auto is_overdue = [&](MachineId id) {
    return loop_.now() - by_id_[id]->heard_at > std::max(report_period_ + if_overdue, by_id_[id]->hidden);
  };
  const auto patience = [&, least = tolerance()](MachineId id) {
    if (!is_alive(id)) return least;
    if (is_overdue(id)) return std::max(if_overdue, by_id_[id]->hidden * 3 / 4);  // Their word is a little old.
    return std::max(least, by_id_[id]->hidden) + grace_for_peers(by_id_.size());
  };
  std::vector<int> missed_by(by_id_.size());
  std::vector<int> heard_by(by_id_.size());
  std::vector<int> silent_to(by_id_.size());  // For however short a time.
  std::vector<MachineId> deaf;                // They hear none of their peers.
  std::size_t late = 0;
  for (MachineId id = 0; id < by_id_.size(); ++id) {
    if (!is_alive(id)) continue;
    late += is_overdue(id) ? 1 : 0;
    const Duration own_stall = by_id_[id]->report.stall_ms * 1ms;  // It heard nobody then.
    for (const auto& [run, share] : by_id_[id]->report.runs) {
      const auto misses = [&](const TrunkLag& trunk) {
        return trunk.silent && trunk.round_trip_us * 1us - own_stall > patience(trunk.peer);
      };
      const auto is_deaf_to = [&](const TrunkLag& trunk) {
        const bool is_known = trunk.peer < by_id_.size() && is_alive(trunk.peer);
        const Duration usual = is_known ? by_id_[trunk.peer]->hidden / 8 : 0ms;  // It speaks only so often.
        return trunk.silent && trunk.round_trip_us * 1us - own_stall > patience(id) + usual;
      };
      if (is_overdue(id)) continue;
      std::vector<TrunkLag> watched;
      std::ranges::copy_if(share.trunks, std::back_inserter(watched), &TrunkLag::watched);
      if (std::ssize(watched) >= kWitnessesAgainstReports && std::ranges::all_of(watched, is_deaf_to))
        deaf.push_back(id);
      const auto missing = std::ranges::count(watched, true, &TrunkLag::silent);
      if (missing > 2 && 2 * missing > std::ssize(watched)) continue;  // The fault is its own.
      for (const TrunkLag& trunk : watched) {
        if (trunk.peer >= by_id_.size()) continue;
        ++(misses(trunk) ? missed_by : heard_by)[trunk.peer];
        silent_to[trunk.peer] += trunk.silent ? 1 : 0;
      }
    }
  }
  for (MachineId id = 0; id < by_id_.size(); ++id) {
    if (!is_alive(id)) continue;
    Member& member = *by_id_[id];
    member.is_heard_by_peers = heard_by[id] > std::max(1, missed_by[id]);
    member.is_missed = 2 * silent_to[id] > heard_by[id] + missed_by[id] &&
                       loop_.now() - member.heard_at > std::max(report_period_ + if_overdue, kLongestStumble / 2);
  }
  most_are_late_ = 2 * late > alive();
  // If it is the coordinator that is deaf, all the others are soon late.
  if (deaf.size() == 1 && (late == 0 || late + 1 == alive())) stragglers_.accuse({deaf[0], Symptom::silence});
  // They do not all become so at one instant, and the first must not be taken for the only one.
  std::size_t quiet = 0;
  for (MachineId id = 0; id < by_id_.size(); ++id)
    quiet += is_alive(id) && loop_.now() - by_id_[id]->heard_at > report_period_ + if_overdue / 2 ? 1 : 0;
  if (2 * quiet >= alive()) return;
  for (MachineId id = 0; id < by_id_.size(); ++id) {
    if (!is_alive(id) || missed_by[id] <= 3 * heard_by[id]) continue;
    if (is_overdue(id) || missed_by[id] >= kWitnessesAgainstReports) stragglers_.accuse({id, Symptom::silence});
  }
}

// Greater if only the machines that it hears could keep the runs' logs open, and less if only the others could.
std::strong_ordering FailureDetector::weigh_sides(const ClusterMap& cluster) const {
  const bool has_work = std::ranges::any_of(cluster.runs, [](const auto& run) { return is_logging(run.second.state); });
  std::size_t in_service = 0;
  std::size_t heard = 0;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    if (!is_in_service(cluster, id)) continue;
    ++in_service;
    heard += by_id_[id] != nullptr ? 1 : 0;
  }
  if (!has_work || heard == in_service || racks_.machines() != by_id_.size()) return std::strong_ordering::equal;
  // A coordinator that takes no work is no company for a lone worker, which may well reach the others.
  if (heard < 2) return std::strong_ordering::less;
  const auto can_go_on = [&](const auto& is_at_hand) { return can_keep_logs_open(cluster, racks_, is_at_hand); };
  if (can_go_on([&](MachineId id) { return is_alive(id) && !short_of_disk(id); })) {
    // A side that works is not given up in the hope that a machine which is down may live.
    const auto is_missing = [&](MachineId id) { return !is_alive(id) && cluster.machines[id].up; };
    return can_go_on(is_missing) ? std::strong_ordering::equal : std::strong_ordering::greater;
  }
  // The last coordinator may have been of the other side, and have given way for want of those that it had as down.
  const auto may_live = [&](MachineId id) {
    const bool was_sought = loop_.now() - began_at_ < kTimeToSeekAgain && down_at_first_.contains(id) &&
                            !members_.contains(cluster.machines[id].name);
    return !is_alive(id) && !was_sought;
  };
  return can_go_on(may_live) ? std::strong_ordering::less : std::strong_ordering::equal;
}

// Those that are merely late count as silent, or a partition could be written off a few machines at a time.
void FailureDetector::count_heads(const ClusterMap& cluster) {
  const Time now = loop_.now();
  int majority = 0;
  bool any_missing = false;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    const Member* member = by_id_[id];
    if (member == nullptr && !cluster.machines[id].up) continue;
    majority += member != nullptr && now - member->heard_at < patience_ / 2 ? 1 : -1;
    any_missing |= member == nullptr;
  }
  const std::strong_ordering fitness = weigh_sides(cluster);
  if (fitness >= 0) {
    stranded_since_.reset();
  } else if (!stranded_since_) {
    stranded_since_ = now;
  }
  if (majority >= 0 || !any_missing || fitness > 0) {
    outnumbered_since_.reset();
  } else if (!outnumbered_since_) {
    outnumbered_since_ = std::max(now, roll_call_ends_);
  }
}

bool FailureDetector::may_judge() const {
  return alive() >= 2 && (!outnumbered_since_ || loop_.now() - *outnumbered_since_ > kTimeToGiveWay);
}

bool FailureDetector::gives_way() const {
  // Only for a quarter of the time, since the others are mostly dead, or no better off.
  if (stranded_since_ && (loop_.now() - *stranded_since_) / kTimeToGiveWay % 4 == 1) return true;
  return most_are_late_ || (!may_judge() && (alive() < 2 || loop_.now() >= *outnumbered_since_));
}

bool FailureDetector::is_far(MachineId id) const { return is_alive(id) && by_id_[id]->far_since; }

bool FailureDetector::most_are_far(const ClusterRecord& cluster) const {
  const Report* own = last_words(cluster.coordinator.name);
  if (own == nullptr || own->stall_ms >= kOwnStallMs) return false;
  int far = 0;
  int others = 0;
  for (const auto& [name, member] : members_) {
    if (name == cluster.coordinator.name || loop_.now() - member.heard_at > kMostPatience) continue;
    ++others;
    far += member.far_since && member.heard_at - *member.far_since >= kTimeToBeFar ? 1 : 0;
  }
  // Full networks are as far from any other coordinator. At any one moment only some of them are seen to be full.
  const auto full = std::ranges::count_if(speeds_, &Speed::network_is_full);
  return far >= 2 && 2 * far > others && (full < 3 || 5 * full < far);
}

// An address leads to one agent at most, so it stays with the machine that has it. If that is the wrong one, its peers
// cannot reach it, it is set aside for that, and the other gets its turn.
void FailureDetector::refuse_duplicates(ClusterRecord& cluster, std::size_t listed) {
  std::map<std::string_view, MachineId> owners;
  for (const bool incumbents : {true, false}) {
    for (MachineId id = 0; id < cluster.machines.size(); ++id) {
      const Machine& machine = cluster.machines[id];
      const bool may_yet_call = machine.up && loop_.now() < roll_call_ends_ && !members_.contains(machine.name) &&
                                machine.incarnation != presumed_dead_;
      if (!is_alive(id) && !may_yet_call) continue;
      const Address& address = is_alive(id) ? by_id_[id]->report.machine.address : machine.address;
      if (address.empty() || incumbents != (id < listed && machine.up && machine.address == address)) continue;
      const MachineId owner = owners.try_emplace(address, id).first->second;
      if (owner == id || !is_alive(id)) continue;
      roll_.exclude(id, {Exclusion::Cause::duplicate, owner});
      if (id >= listed) cluster.machines[id].up = false;
    }
  }
}

void FailureDetector::heed_standings(ClusterRecord& cluster) {
  std::erase_if(cluster.standings,
                [&](const auto& entry) { return entry.second == Standing::forgotten && is_alive(entry.first); });
  std::erase_if(cluster.released, [&](Incarnation agent) {
    const auto machine = std::ranges::find(cluster.machines, agent, &Machine::incarnation);
    return machine == cluster.machines.end() ||
           cluster.standing(machine - cluster.machines.begin()) != Standing::drained;
  });
  // By the plan, not by who has called: a new coordinator that has heard few machines must not undo a drain.
  std::size_t in_service = 0;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    in_service +=
        cluster.machines[id].up && cluster.machines[id].cores > 0 && cluster.standing(id) == Standing::in_service ? 1
                                                                                                                  : 0;
  }
  takes_work_.resize(cluster.machines.size());
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    takes_work_[id] = is_alive(id) && cluster.machines[id].cores > 0 && !partitions_.is_beyond(id) &&
                      (cluster.standing(id) == Standing::in_service || (in_service < 2 && !cluster.is_released(id)));
  }
}

const Report* FailureDetector::current(MachineId id) const {
  const Report* report = latest(id);
  return report != nullptr && report->position.sequence == sequence_ ? report : nullptr;
}

std::vector<MachineId> FailureDetector::unheard_since(Time then) const {
  std::vector<MachineId> silent;
  for (MachineId id = 0; id < by_id_.size(); ++id) {
    if (is_alive(id) && by_id_[id]->heard_at < then) silent.push_back(id);
  }
  return silent;
}

const Report* FailureDetector::last_words(const std::string& name) const {
  const auto found = members_.find(name);
  return found == members_.end() ? nullptr : &found->second.report;
}

bool FailureDetector::short_of_disk(MachineId id) const {
  return is_alive(id) && by_id_[id]->full_at && loop_.now() - *by_id_[id]->full_at < kFullDiskMemory;
}

bool FailureDetector::is_late(MachineId id) const {
  return is_alive(id) && loop_.now() - by_id_[id]->heard_at > lateness_limit();
}

bool FailureDetector::is_calm() const { return loop_.now() - calm_since_ >= kCalmTime; }

bool FailureDetector::settled(MachineId id) const {
  return is_alive(id) && loop_.now() - by_id_[id]->up_since >= kSettlingTime;
}

}  // namespace tidelock
