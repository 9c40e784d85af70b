#include "coordinator/logs/catch_up.hpp"

#include <bit>

#include "cluster/twins.hpp"
#include "log/coverage.hpp"

namespace tidelock {
namespace {

// Only a feed's head knows that no more has been acknowledged.
Round ceiling_of_feed(const Plan& plan, LogId feed, const RunReports& reports) {
  const Tail& tail = plan.logs[feed].tail;
  if (tail.is_final()) return tail.first;
  const Holding* head = reports.holding(tail.head(), feed);
  if (tail.state != TailState::open || head == nullptr || !plan.is_present(tail.ensemble.head())) return kForever;
  return std::max(tail.first, head->committed);
}

// It takes all of them, and no more new disks among them than the code allows for.
Round ceiling_from_members(const Plan& plan, const RunReports& reports, LogId log, const Abandoned& tail) {
  const Ensemble& ensemble = tail.ensemble;
  Round ceiling = 0;
  std::size_t wiped = 0;
  for (std::size_t i = 0; i < ensemble.members.size(); ++i) {
    const RoundSet* copy = reports.copy_on(ensemble.holder(i), log, tail.epoch);
    if (copy == nullptr) return kForever;
    wiped += plan.machines[ensemble.members[i].machine].disk == ensemble.members[i].disk ? 0 : 1;
    ceiling = std::max(ceiling, copy->end());
  }
  return wiped < ensemble.code.w ? ceiling : kForever;
}

// Machines that are cut off look dead, and go on as they would while etcd is down. That takes its head and a quorum.
bool may_still_save(const Plan& plan, const ClusterRecord& cluster, const Abandoned& tail) {
  const auto is_out_of_sight = [&](const Member& then) {
    return !plan.machines[then.machine].up && plan.member(then.machine) == then &&
           cluster.standing(then.machine) != Standing::forgotten;
  };
  return is_out_of_sight(tail.ensemble.head()) &&
         std::ranges::count_if(tail.ensemble.members, is_out_of_sight) >= tail.ensemble.code.w;
}

bool has_moved_since(const Plan& plan, NodeId node, Sequence sequence) {
  return plan.moved_in.contains(node) && plan.moved_in.at(node) > sequence;
}

// How many more rounds the nodes behind that tail can run without those that are in sight. kForever if they need none.
Round rounds_out_of_sight(const Plan& plan, const Graph& graph, LogId log, const Abandoned& tail) {
  std::vector<Round> stops(graph.nodes.size(), kForever);
  for (NodeId node = 0; node < stops.size(); ++node) {
    if (plan.machines[plan.placement[node]].up && !has_moved_since(plan, node, tail.opened_in)) stops[node] = 0;
  }
  return resting_rounds(graph, stops)[graph.log(log).node];
}

constexpr Sequence kNoneSaves = std::numeric_limits<Sequence>::max();

// When the oldest abandoned tail that may still save was opened.
Sequence still_saving_since(const Plan& plan, const ClusterRecord& cluster) {
  Sequence since = kNoneSaves;
  for (const LogLayout& log : plan.logs) {
    for (const Abandoned& tail : log.abandoned) {
      if (may_still_save(plan, cluster, tail)) since = std::min(since, tail.opened_in);
    }
  }
  return since;
}

// An input node's former machine may still be reading the feed for such a tail, but knows of no later epoch.
bool may_be_read(const Plan& plan, NodeId node, const Tail& input, Sequence saving_since) {
  return has_moved_since(plan, node, std::max(saving_since, input.opened.in.sequence));
}

void cut_off_from_input(Plan& plan, const Graph& graph, Sequence saving_since) {
  for (LogId feed = 0; graph.is_feed(feed); ++feed) {
    Tail& input = plan.logs[feed].tail;
    if (input.state == TailState::open && may_be_read(plan, graph.log(feed).node, input, saving_since))
      input.state = TailState::sealing;
  }
}

// By node. A guest may not seal its host's feeds, so it does without one until that has had a successor.
std::vector<Round> ceilings_from_input(const Plan& plan, const Graph& graph, const RunReports& reports,
                                       const Plan* host, Sequence saving_since) {
  std::vector<Round> ends;
  for (LogId feed = 0; graph.is_feed(feed); ++feed) {
    const LogLayout& log = plan.logs[feed];
    const NodeId node = graph.log(feed).node;
    ends.push_back(!log.borrowed                                ? ceiling_of_feed(plan, feed, reports)
                   : plan.options.guest || !log.tail.is_final() ? kForever
                                                                : plan.end_of(node));
    const std::optional<LogId> theirs = log.borrowed && host != nullptr ? host->find_same_log(log) : std::nullopt;
    if (!theirs) continue;
    const Tail& tail = host->logs[*theirs].tail;
    if (tail.is_final() || (reports.current(tail.head()) != nullptr && !may_be_read(plan, node, tail, saving_since)))
      ends.back() = std::min(ends.back(), ceiling_of_feed(*host, *theirs, reports.of_run(host->run)));
  }
  return rounds_from_input(graph, ends);
}

// No node runs a round that is not due. That says something of a tail only if it has had no other schedule, and some
// agent has run ever since it was opened, and so has carried the schedule on without a wall clock.
Round ceiling_from_schedule(const Plan& plan, const ClusterRecord& cluster, const Abandoned& tail,
                            std::optional<Duration> age, Round lead, Round still_to_come) {
  constexpr double kSlackS = 1;
  constexpr double kDrift = 1.001;  // Of one machine's clock against another's.
  const auto is_witness = [&](const auto& machine) {
    return machine.second <= tail.opened_in && machine.first < plan.machines.size() && plan.machines[machine.first].up;
  };
  if (!age || plan.options.clock.rate == 0 || plan.options.guest || tail.opened_in < plan.submitted_in.sequence ||
      tail.opened_in <= plan.fenced_at || std::ranges::none_of(cluster.disturbed_at, is_witness))
    return kForever;
  const double rate = plan.options.clock.rate;
  const double due =
      std::max(0.0, to_seconds(*age)) * kDrift * rate + std::max(kSlackS * rate, static_cast<double>(still_to_come));
  return static_cast<Round>(std::min(due + static_cast<double>(lead) + 1, static_cast<double>(kForever)));
}

// Behind a barrier no node gets more than one round beyond the slowest. The tail must have had no other pacing.
Round ceiling_from_barrier(const Plan& plan, const Abandoned& tail, const std::vector<Round>& from_input) {
  if (plan.options.clock.pacing != Pacing::barrier || plan.ended() || tail.opened_in < plan.submitted_in.sequence ||
      tail.opened_in <= plan.fenced_at)
    return kForever;
  return std::min(std::ranges::min(from_input) + 1, kForever);
}

// An output of an epoch that two histories share may, further on, have been computed from the other's input.
bool has_met_other_input(const Plan& plan) {
  return std::ranges::any_of(plan.logs, [](const LogLayout& log) {
    return std::ranges::any_of(log.epoch_ends, [](const auto& end) { return end.second.is_foreign; });
  });
}

// Then it has saved nothing beyond its end, whatever the disks have.
bool is_sealed_since_any_doubt(const LogLayout& log, Epoch epoch) {
  const auto is_earlier = [&](const Abandoned& old) { return number_of(old.epoch) < number_of(epoch); };
  return !log.returned && log.find_segment(epoch) != nullptr && std::ranges::all_of(log.abandoned, is_earlier);
}

void add_holders(Segment& segment, const std::vector<Holder>& more) {
  for (const Holder& holder : more) {
    if (!segment.is_held_by(holder.machine)) segment.holders.push_back(holder);
  }
}

void extend(LogLayout& log, const Segment& found) {
  if (log.sealed.empty() || log.sealed.back().epoch != found.epoch) log.sealed.push_back(found);
  log.tail.first = log.sealed.back().rounds.end = found.rounds.end;
  add_holders(log.sealed.back(), found.holders);
}

// What the disks have of that epoch beyond where it was given up. `copied` is what was being copied so far.
void take_back(Plan& plan, const RunReports& reports, LogId log, Epoch epoch, Round committed,
               const std::optional<Segment>& copied) {
  LogLayout& layout = plan.logs[log];
  Tail& tail = layout.tail;
  Round& given_up_at = layout.epoch_ends.at(epoch).round;
  Segment found{epoch, {}, {}, tail.ensemble.code};
  if (copied && copied->epoch == epoch) found.holders = copied->holders;
  Coverage coverage(found.code);
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const RoundSet* copy = reports.copy_on({id}, log, epoch);
    if (copy == nullptr || copy->end() <= given_up_at) continue;
    add_holders(found, {{id}});
    coverage.add(kWhole, *copy);
  }
  const RoundSet on_one = coverage.readable();
  const Round end = std::min(on_one.end(), plan.most_rounds);
  if (end <= committed) return;
  const bool is_last = committed == tail.first && (layout.sealed.empty() || layout.sealed.back().epoch <= epoch);
  if (is_last && !has_met_other_input(plan)) {
    // Members write in order, so a damaged round was on two disks if a later one is.
    const RoundSet on_two = coverage.with_copies(2);
    found.rounds = {tail.first, std::min(end, on_one.reach(std::max(tail.first, on_two.end())))};
    const bool is_saved = on_two.covers(on_one.within(found.rounds));
    if (!found.rounds.empty() && (!is_saved || tail.state == TailState::open)) {
      if (is_saved) tail.state = TailState::sealing;
      return void(layout.returned = std::move(found));
    }
    if (!found.rounds.empty()) extend(layout, found);
  }
  if (end > tail.first) layout.owe(epoch, tail.ensemble, end);
  given_up_at = end;
}

}  // namespace

void note_given_up(LogLayout& log, Epoch epoch, Round end) {
  log.epoch_ends.try_emplace(epoch, EpochEnd{end, true, false, true});
}

void await_abandoned_disks(LogLayout& log) {
  for (const Abandoned& old : log.abandoned) {
    std::erase_if(log.epoch_ends,
                  [&](const auto& end) { return end.first == old.epoch && !end.second.is_provisional; });
    note_given_up(log, old.epoch, log.tail.first);
  }
}

void note_word_of_disks(LogLayout& log, Epoch epoch, Code code, const EpochEnd& end) {
  if (end.heard == 0) return;
  const auto [entry, is_new] = log.epoch_ends.try_emplace(epoch);
  EpochEnd& noted = entry->second;
  // Only a member that is heard for the first time can move it. The bits are kept until all have been.
  if (!is_new && (noted.heard == 0 || (end.heard & ~noted.heard) == 0)) return;
  noted.round = noted.heard_end = std::max(noted.round, end.heard_end);
  noted.heard |= end.heard;
  if (std::popcount(noted.heard) == code.n) noted = {noted.round};
}

EpochEnd word_of_disks(const Plan& plan, const RunReports& reports, LogId log, Epoch epoch, const Ensemble& ensemble) {
  const Tail& tail = plan.logs[log].tail;
  const Segment* segment = plan.logs[log].find_segment(epoch);
  const bool is_tail = tail.epoch == epoch;
  EpochEnd end{segment != nullptr ? segment->rounds.end : is_tail ? tail.first : 0};
  end.heard_end = is_tail ? std::max({end.round, tail.copy.end, tail.spared_end, tail.seen_end}) : end.round;
  for (std::size_t i = 0; i < ensemble.members.size(); ++i) {
    const Member& then = ensemble.members[i];
    const RoundSet* copy = reports.copy_on(ensemble.holder(i), log, epoch);
    if (copy == nullptr) continue;
    const Holding& holding = *reports.holding(then.machine, log);
    end.heard_end = std::max({end.heard_end, copy->end(), holding.find(epoch, ensemble.code.shard_of(i))->files_end});
    const Member now = plan.member(then.machine);
    const Incarnation writer = is_tail && i < tail.writers.size() ? tail.writers[i] : then.incarnation;
    if (then.disk != 0 && now.incarnation != writer && (holding.fenced || !is_tail)) end.heard |= 1U << i;
  }
  return end;
}

void take_back_given_up(Plan& plan, const RunReports& reports, const Progress& progress, LogId log) {
  LogLayout& layout = plan.logs[log];
  const Tail& tail = layout.tail;
  if (layout.epoch_ends.empty() || tail.recovered || tail.is_being_sealed() || !reports.all_plans_taken_in()) return;
  if (layout.returned && !reports.all_current()) return;
  const std::optional<Segment> copied = std::exchange(layout.returned, std::nullopt);
  const auto committed = [&] { return std::max(progress.committed(log), tail.first); };
  for (const auto& [epoch, end] : layout.epoch_ends) {
    if (epoch < tail.epoch && !layout.returned) take_back(plan, reports, log, epoch, committed(), copied);
  }
  // That disk has gone again.
  if (copied && copied->rounds.end > std::max(committed(), layout.least_sure_end()))
    layout.owe(copied->epoch, tail.ensemble, copied->rounds.end);
}

std::vector<LogId> feeds_read_out_of_sight(const Plan& guest, const Graph& graph, const Plan& host,
                                           const ClusterRecord& cluster) {
  std::vector<LogId> feeds;
  const Sequence since = still_saving_since(guest, cluster);
  for (LogId feed = 0; since != kNoneSaves && graph.is_feed(feed); ++feed) {
    const std::optional<LogId> theirs = guest.logs[feed].borrowed ? host.find_same_log(guest.logs[feed]) : std::nullopt;
    if (theirs && may_be_read(guest, graph.log(feed).node, host.logs[*theirs].tail, since)) feeds.push_back(*theirs);
  }
  return feeds;
}

bool is_fed(const Graph& graph, LogId log) {
  std::vector<Round> stops(graph.nodes.size(), kForever);
  for (LogId feed = 0; graph.is_feed(feed); ++feed) stops[graph.log(feed).node] = 0;
  return resting_rounds(graph, stops)[graph.log(log).node] != kForever;
}

bool rests_on_schedule(const Plan& plan, const Graph& graph, LogId log) {
  if (plan.logs[log].is_irreplaceable() || plan.unproven) return false;
  const ClockSettings& clock = plan.options.clock;
  return (clock.pacing == Pacing::barrier && !plan.ended() && !graph.feeds.empty()) ||
         (clock.rate > 0 && !plan.options.guest && !is_fed(graph, log));
}

bool needs_its_schedule(const Plan& plan, const Graph& graph, LogId log) {
  const auto is_under_it = [&](Sequence opened) {
    return opened >= plan.submitted_in.sequence && opened > plan.fenced_at;
  };
  const auto lacks_ceiling = [&](const Abandoned& old) {
    return is_under_it(old.opened_in) && old.ceiling >= plan.most_rounds;
  };
  const LogLayout& layout = plan.logs[log];
  const bool lacks_end = layout.tail.state != TailState::idle && is_under_it(layout.tail.opened.in.sequence);
  return (lacks_end || std::ranges::any_of(layout.abandoned, lacks_ceiling)) && rests_on_schedule(plan, graph, log);
}

bool may_have_had_other_input(const Plan& plan) {
  const auto leaves_input_out = [](const auto& each) {
    const EpochEnd& end = each.second;
    return (end.is_foreign && !end.is_provisional) || !end.guessed_from.empty();
  };
  const auto has_such_an_end = [&](const LogLayout& log) {
    return std::ranges::any_of(log.epoch_ends, leaves_input_out);
  };
  const auto has_own_input = [](const auto& fork) { return !is_twin(fork.second); };
  return plan.forked_from != 0 || std::ranges::any_of(plan.as_host.rivals, has_own_input) ||
         std::ranges::any_of(plan.logs, has_such_an_end);
}

Round own_end(const Plan& plan, LogId log, const EpochCopy& copy) {
  const Segment* segment = plan.logs[log].find_segment(copy.epoch);
  const Round agreed = segment != nullptr ? segment->rounds.end : plan.logs[log].has_epoch(copy.epoch) ? kForever : 0;
  if (copy.rounds.end() <= agreed) return copy.rounds.end();
  return may_have_had_other_input(plan) ? agreed : copy.rounds.end();
}

void recall_saved(const Plan& plan, const RunReports& reports, Progress& progress) {
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    // Once the recovery's doubts are settled, what earlier epochs have beyond their ends was never saved.
    const LogLayout& layout = plan.logs[log];
    const auto is_from_before = [&](const Abandoned& tail) { return tail.opened_in <= plan.fenced_at; };
    if (plan.fenced_at == 0 || (!layout.returned && std::ranges::none_of(layout.abandoned, is_from_before))) continue;
    Progress::Mark& mark = progress.logs[log];
    std::map<Epoch, Round> furthest;
    for (MachineId id = 0; id < plan.machines.size(); ++id) {
      if (reports.holding(id, log) == nullptr) continue;
      for (const EpochCopy& copy : reports.holding(id, log)->copies) {
        if (number_of(copy.epoch) >= plan.least_epoch_number || copy.shard != kWhole) continue;
        if (is_sealed_since_any_doubt(plan.logs[log], copy.epoch)) continue;
        const Round on_two = std::min(furthest[copy.epoch], own_end(plan, log, copy));
        mark.most_before = std::max(mark.most_before, std::min(on_two, plan.logs[log].least_sure_end()));
        furthest[copy.epoch] = std::max(furthest[copy.epoch], copy.rounds.end());
      }
    }
  }
}

void follow_catch_up(Plan& plan, const Graph& graph, const Rest& rest, const RunReports& reports,
                     const Progress& progress, std::optional<Duration> schedule_age, const Plan* host) {
  if (std::ranges::none_of(plan.logs, &LogLayout::catching_up)) return;
  const Sequence saving_since = still_saving_since(plan, reports.cluster());
  cut_off_from_input(plan, graph, saving_since);
  const std::vector<Round> from_input = ceilings_from_input(plan, graph, reports, host, saving_since);
  // Two disks that have not been heard may know of a submission that asked for more.
  const Round from_orders = !reports.may_hide_epochs() && reports.all_plans_taken_in() ? plan.most_rounds : kForever;
  // Their plans have then brought whatever tails they knew of.
  const bool all_heard = reports.cluster().disks_missing_since(0) == 0 && reports.all_plans_taken_in() &&
                         reports.all_current() && reports.none_missing();
  const bool no_epoch_is_hidden =
      !reports.cluster().may_hide_epochs_since(plan.served.sequence) && reports.all_plans_taken_in();
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    std::vector<Abandoned>& abandoned = plan.logs[log].abandoned;
    for (Abandoned& tail : abandoned) {
      if (all_heard && tail.was_idle) tail.ceiling = 0;
      tail.ceiling = std::min(
          {tail.ceiling, from_orders, from_input[graph.log(log).node], ceiling_from_barrier(plan, tail, from_input)});
      if (!tail.was_hidden || no_epoch_is_hidden)
        tail.ceiling = std::min(tail.ceiling, ceiling_from_members(plan, reports, log, tail));
      const Round more =
          may_still_save(plan, reports.cluster(), tail) ? rounds_out_of_sight(plan, graph, log, tail) : 0;
      const Round lead = rest.lead(graph.log(log).node);
      tail.ceiling =
          std::min(tail.ceiling, ceiling_from_schedule(plan, reports.cluster(), tail, schedule_age, lead, more));
      if (!is_fed(graph, log)) {
        const EpochEnd word = word_of_disks(plan, reports, log, tail.epoch, tail.ensemble);
        note_word_of_disks(plan.logs[log], tail.epoch, tail.ensemble.code, word);
      }
      tail.ceiling = std::max(tail.ceiling, progress.logs[log].most());  // Status has shown that much.
    }
    std::erase_if(abandoned, [&](const Abandoned& tail) { return tail.ceiling <= progress.committed(log); });
  }
}

}  // namespace tidelock
