#include "coordinator/feeds/standbys.hpp"

#include "cluster/live_receiver.hpp"

namespace tidelock {
namespace {

// What is known of one feed's sources.
class Receivers {
 public:
  Receivers(const Plan& plan, const RunReports& reports, LogId feed)
      : plan_(plan), reports_(reports), feed_(feed), head_(plan.logs[feed].tail.head()) {}

  const SourceReport& on(MachineId id) const {
    static const SourceReport kNone;
    const SourceReport* source = id == kNoMachine ? nullptr : reports_.source(id, feed_);
    return source != nullptr ? *source : kNone;
  }
  bool is_sound(MachineId id) const {
    return id != kNoMachine && reports_.takes_work(id) && !reports_.short_of_disk(id) &&
           !reports_.is_too_slow_to_lead(id);
  }
  // One that says nothing is trusted, unless the same command at the head shows that it has only not got that far.
  bool is_warm(MachineId id) const {
    const bool is_mute = on(id).warmth == Warmth::unsaid && on(head_).warmth == Warmth::unsaid;
    return may_lead(id) && on(id).is_steady && (on(id).warmth == Warmth::warm || is_mute || both_are_lossy(id));
  }
  bool both_are_lossy(MachineId id) const {
    // One that loses very many says that it is cold, and goes on saying so.
    const bool head_loses_many = on(head_).warmth == Warmth::cold && on(head_).stays_deaf && on(head_).is_supplied;
    if (head_loses_many && on(id).warmth >= Warmth::cold && on(id).stays_deaf) return true;
    return on(id).warmth == Warmth::lossy && on(head_).warmth == Warmth::lossy;
  }
  bool is_ready(MachineId id) const { return is_sound(id) && is_warm(id); }
  // One that says nothing may not be listening yet, or lack rounds that the head is still to log.
  bool is_worth_a_move(MachineId id) const {
    return is_ready(id) && !both_are_lossy(id) && !on(id).is_outdated &&
           (on(id).warmth != Warmth::unsaid || on(id).has_run_long);
  }
  bool is_running_mute(MachineId id) const {
    return id != head_ && is_sound(id) && may_lead(id) && on(id).pid != 0 && on(id).warmth == Warmth::unsaid;
  }
  // The first round that it has and the log lacks, or kForever.
  Round next_held(MachineId id) const {
    const Rounds held = on(id).held.within({std::max(on(head_).committed, plan_.logs[feed_].tail.first), kForever});
    return held.empty() || !may_lead(id) ? kForever : held.first;
  }
  bool has_samples(MachineId id) const {
    if (!may_lead(id) || on(id).pid == 0 || on(id).warmth == Warmth::unable) return false;
    if (id == head_ && reports_.short_of_disk(id)) return on(id).is_supplied;  // Or else its disk may be full.
    return on(id).is_supplied || on(id).warmth >= Warmth::lossy || next_held(id) != kForever || is_surer_than_head(id);
  }
  bool is_of_use(MachineId id) const { return is_ready(id) || has_samples(id); }

  // A source that says nothing is known to be listening only once it has supplied the feed.
  bool is_surer_than_head(MachineId id) const {
    return id != head_ && may_lead(id) && on(id).warmth != Warmth::unable && on(id).has_supplied &&
           on(head_).warmth == Warmth::unsaid && !on(head_).has_supplied;
  }
  // Until the head gets samples, those since the last head was lost may be only there, even if it is down for now.
  bool may_have_what_head_lacks(MachineId id) const {
    if (id == kNoMachine || id == head_ || on(head_).is_supplied) return false;
    return reports_.latest(id) == nullptr || is_surer_than_head(id) || !on(id).held.empty() ||
           (on(id).warmth >= Warmth::deaf && !on(id).stays_deaf);
  }
  // A head that is logging its own spool gets samples, and still has an outage before it.
  bool may_fill_later_outage(MachineId id) const {
    return on(head_).warmth == Warmth::cold && on(head_).is_supplied &&
           (reports_.current(id) == nullptr || (on(id).warmth >= Warmth::deaf && !on(id).stays_deaf));
  }
  bool holds_more_than_head(MachineId id) const {
    return next_held(id) != kForever && (on(head_).warmth == Warmth::cold || on(head_).warmth == Warmth::deaf);
  }

  bool has_standby() const { return plan_.has_other_sources(feed_); }
  // A receiver that has no standby gets one for as long as its head is to move.
  bool is_guarded() const { return has_standby() || on(head_).warmth >= Warmth::cold || next_held(head_) != kForever; }
  bool is_to_move(MachineId node) const { return !is_sound(head_) || (node != head_ && is_sound(node)); }

  // Of these, the one with which least would be lost.
  MachineId best_of(const std::vector<MachineId>& ids) const {
    if (ids.empty()) return kNoMachine;
    return *std::ranges::min_element(ids, {}, [&](MachineId id) {
      return std::tuple(!is_of_use(id), !is_warm(id), is_warm(id) ? 0 : next_held(id), !is_sound(id));
    });
  }
  MachineId best_standby() const { return best_of(plan_.standing_by(feed_)); }

  // Who has to take over at once, or kNoMachine.
  MachineId rescuer() const {
    if (!on(head_).failure.empty() && is_of_use(best_standby()) && best_standby() != head_) return best_standby();
    const MachineId best = best_standby();
    if (on(head_).warmth == Warmth::cold && best != head_ && is_sound(best) && on(best).is_steady &&
        on(best).warmth >= Warmth::lossy && may_lead(best))
      return best;
    // One that has said nothing for so long never will. It is tried, while the old receiver stands by.
    const SourceReport& head = on(head_);
    if (head.is_overdue && is_running_mute(best) && on(best).is_steady && on(best).has_run_long &&
        !on(best).is_outdated)
      return best;
    // A mute one that has just been started cannot say that it is cold.
    if (head.pid != 0 && head.warmth == Warmth::unsaid && head.follows_a_receiver && !head.is_steady && best != head_ &&
        is_ready(best))
      return best;
    std::vector<MachineId> ids = plan_.standing_by(feed_);
    ids.insert(ids.begin(), head_);
    for (const MachineId id : ids) {
      if (head.is_starved && is_surer_than_head(id) && on(id).is_steady) return id;
    }
    const MachineId fullest = *std::ranges::min_element(ids, {}, [&](MachineId id) { return next_held(id); });
    return on(head_).is_starved && fullest != head_ ? fullest : kNoMachine;
  }

  // Each source takes in a whole stream, so they are spread evenly. One that is running already is warm at once.
  // The search begins after `last`, so that all machines are tried in turn while standbys stay deaf.
  MachineId choose(std::span<const std::size_t> streams, MachineId last, MachineId taken = kNoMachine) const {
    const auto cost = [&](MachineId id) {
      const bool weighs_load = last == head_;
      return std::tuple(!is_warm(id), !has_samples(id), weighs_load && shares_rack(id), weighs_load && shares_host(id),
                        !reports_.settled(id), weighs_load ? streams[id] : 0);
    };
    MachineId best = kNoMachine;
    for (MachineId step = 1; step <= plan_.machines.size(); ++step) {
      const auto id = static_cast<MachineId>((last + step) % plan_.machines.size());
      if (id != head_ && id != taken && is_sound(id) && (best == kNoMachine || cost(id) < cost(best))) best = id;
    }
    return best;
  }

  bool shares_rack(MachineId id) const { return reports_.racks().of(id) == reports_.racks().of(head_); }
  bool shares_host(MachineId id) const { return plan_.machines[id].host == plan_.machines[head_].host; }

  // Whether the standby would be out of the head's rack there, or the streams more even.
  bool is_better(MachineId id, MachineId standby, std::span<const std::size_t> streams) const {
    return id != head_ && is_sound(id) && reports_.settled(id) &&
           std::tuple(shares_rack(id), shares_host(id), streams[id] + 1) <
               std::tuple(shares_rack(standby), shares_host(standby), streams[standby]);
  }

 private:
  // An operator may have been told to switch off a machine that is released.
  bool may_lead(MachineId id) const {
    return id != kNoMachine && reports_.latest(id) != nullptr && !reports_.cluster().is_released(id);
  }

  const Plan& plan_;
  const RunReports& reports_;
  LogId feed_;
  MachineId head_;
};

bool has_had_a_source(const Plan& plan, LogId log) {
  return plan.options.sources.contains(log) && !plan.logs[log].tail.ensemble.members.empty();
}

bool has_live_receiver(const Plan& plan, LogId feed) {
  return plan.options.is_original() && !plan.options.synthetic && has_had_a_source(plan, feed) &&
         is_live_receiver(plan.options.sources.at(feed).command);
}

void set_place(std::map<LogId, MachineId>& places, LogId feed, MachineId id) {
  id == kNoMachine ? void(places.erase(feed)) : void(places[feed] = id);
}

// An agent ends its receiver unless the plan has a place for it. A machine that is taken for dead may only have paused.
// And a head that gives way to one with earlier samples may be alone in having later ones.
void keep_former_sources(Plan& plan, const RunReports& reports, LogId feed, bool waits) {
  const Tail& tail = plan.logs[feed].tail;
  if (waits) {  // Nobody can tell yet whose samples the log will lack.
    for (const MachineId id : plan.standing_by(feed)) plan.former_sources[feed].insert(id);
    const Receivers receivers(plan, reports, feed);
    std::erase_if(plan.former_sources[feed], [&](MachineId id) {
      return receivers.on(id).stays_deaf && receivers.on(id).warmth == Warmth::deaf && receivers.on(id).is_steady &&
             receivers.on(id).held.empty();
    });
    plan.former_sources[feed].insert(tail.head());
    return;
  }
  if (!tail.is_being_sealed() && !plan.former_sources.contains(feed)) return;
  const Receivers receivers(plan, reports, feed);
  std::set<MachineId>& kept = plan.former_sources[feed];
  const bool may_have_spool = !plan.is_present(tail.ensemble.head()) && has_live_receiver(plan, feed);
  const bool is_rescued = kept.contains(receivers.rescuer()) && receivers.next_held(tail.head()) != kForever;
  for (const MachineId id : plan.standing_by(feed)) {
    if (!plan.machines[id].up) kept.insert(id);
  }
  std::erase_if(kept, [&](MachineId id) {
    if (id == tail.head()) return tail.state == TailState::open;
    if (plan.machines[id].up && reports.current(id) == nullptr && !receivers.on(tail.head()).is_supplied)
      return false;  // It may yet start one on a spool.
    if (receivers.may_fill_later_outage(id)) return false;
    return !receivers.may_have_what_head_lacks(id) && !receivers.holds_more_than_head(id);
  });
  if (tail.is_being_sealed() && (!plan.machines[tail.head()].up || is_rescued || may_have_spool))
    kept.insert(tail.head());
  if (kept.empty()) plan.former_sources.erase(feed);
}

// Any source that is still running will do, such as that of the last head.
MachineId choose_reserve(const Plan& plan, const Receivers& receivers, LogId feed, MachineId standby,
                         std::span<const std::size_t> streams) {
  const MachineId head = plan.logs[feed].tail.head();
  if (receivers.is_warm(standby)) return kNoMachine;
  MachineId best = kNoMachine;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (id != head && id != standby && receivers.is_of_use(id) &&
        (receivers.is_warm(id) || !receivers.on(id).stays_deaf || !receivers.on(head).is_supplied))
      best = receivers.best_of({best, id});
  }
  if (best != kNoMachine || standby == kNoMachine || !receivers.on(standby).stays_deaf) return best;
  const MachineId last = plan.reserve_of(feed);
  const bool is_in_place = last != head && last != standby && receivers.is_sound(last);
  if (!receivers.on(head).is_supplied || (is_in_place && !receivers.on(last).stays_deaf))
    return is_in_place ? last : kNoMachine;
  return receivers.choose(streams, is_in_place ? last : head, standby);
}

// A warm standby is not moved to a better place until a reserve has got warm there. One that stays deaf is left where
// it is, which keeps others from trying there, unless the standby has to get out of the head's rack.
MachineId try_better_place(const Plan& plan, const Receivers& receivers, LogId feed, MachineId standby,
                           std::span<const std::size_t> streams) {
  const auto is_better = [&](MachineId id) { return receivers.is_better(id, standby, streams); };
  const MachineId last = plan.reserve_of(feed);
  const bool has_failed = receivers.on(last).stays_deaf || !receivers.on(last).failure.empty();
  if (is_better(last) && !(has_failed && receivers.shares_rack(standby))) return last;
  MachineId best = kNoMachine;
  for (MachineId step = 1; step <= plan.machines.size(); ++step) {
    const auto id = static_cast<MachineId>(((has_failed ? last : standby) + step) % plan.machines.size());
    if (is_better(id) && (best == kNoMachine || (!has_failed && streams[id] < streams[best]))) best = id;
  }
  return best;
}

// It has as many receivers on live machines as if it were open.
void keep_listening(Plan& plan, const RunReports& reports, LogId feed, std::span<std::size_t> streams) {
  const auto is_up = [&](MachineId id) { return plan.machines[id].up; };
  const MachineId head = plan.logs[feed].tail.head();
  const auto fill = [&](std::map<LogId, MachineId>& places, MachineId taken) {
    if (places.contains(feed) && is_up(places.at(feed)) && places.at(feed) != head) return;
    const MachineId id = Receivers(plan, reports, feed).choose(streams, head, taken);
    if (id != kNoMachine) places[feed] = id, ++streams[id];
  };
  const bool has_two = plan.options.sources.at(feed).standby;
  if (has_two || !is_up(head)) fill(plan.standbys, plan.reserve_of(feed));
  if (has_two && !is_up(head)) fill(plan.reserves, plan.standby_of(feed));

  // While none of them hears anything, the other machines are tried in turn.
  const Receivers receivers(plan, reports, feed);
  const auto hears = [&](MachineId id) { return receivers.on(id).warmth >= Warmth::cold; };
  const MachineId last = plan.standby_of(feed);
  if (!receivers.on(last).stays_deaf || hears(head) || std::ranges::any_of(plan.standing_by(feed), hears)) return;
  for (MachineId step = 1; step < plan.machines.size(); ++step) {
    const auto id = static_cast<MachineId>((last + step) % plan.machines.size());
    if (id != head && !plan.stands_by(id, feed) && receivers.is_sound(id)) return void(plan.standbys[feed] = id);
  }
}

}  // namespace

void WaitingFeeds::update(const Plan& plan, Time now) {
  const std::map<LogId, Time> before = std::exchange(closed_since_, {});
  now_ = now;
  for (const auto& [feed, source] : plan.options.sources) {
    if (feed >= plan.logs.size() || plan.logs[feed].tail.state == TailState::open || !plan.expects_more(feed)) continue;
    if (plan.under_way() && has_live_receiver(plan, feed))
      closed_since_[feed] = before.contains(feed) ? before.at(feed) : now;
  }
}

bool WaitingFeeds::contains(LogId feed) const {
  return closed_since_.contains(feed) && now_ - closed_since_.at(feed) >= kUsualClosure;
}

void steer_standbys(Plan& plan, const Graph& graph, const RunReports& reports, const WaitingFeeds& waiting) {
  const auto wants_one = [&](LogId feed) {
    const Source* source = !plan.under_way() || !graph.is_feed(feed) ? nullptr : plan.source_of(graph, feed);
    if (source == nullptr || source->standby) return source != nullptr;
    const Receivers receivers(plan, reports, feed);
    if (plan.logs[feed].tail.state != TailState::open) return receivers.has_standby();
    return receivers.is_guarded() && receivers.is_to_move(plan.placement[graph.log(feed).node]);
  };
  const auto has_source = [&](LogId feed) {
    return plan.under_way() && graph.is_feed(feed) && !plan.options.synthetic && has_had_a_source(plan, feed);
  };
  std::erase_if(plan.standbys, [&](const auto& place) { return !wants_one(place.first); });
  std::erase_if(plan.reserves, [&](const auto& place) {
    const auto& [feed, machine] = place;
    return !wants_one(feed) && !(has_source(feed) && Receivers(plan, reports, feed).may_have_what_head_lacks(machine));
  });
  // A run that is resumed must find its spools again. Its head then begins beside its node.
  const auto may_resume = [&](LogId feed) { return plan.state == RunState::stopped && has_live_receiver(plan, feed); };
  std::erase_if(plan.former_sources,
                [&](const auto& places) { return !has_source(places.first) && !may_resume(places.first); });
  for (const auto& [feed, source] : plan.options.sources) {
    if (may_resume(feed) && plan.logs[feed].tail.head() != plan.placement[graph.log(feed).node])
      plan.former_sources[feed].insert(plan.logs[feed].tail.head());
  }
  for (LogId feed = 0; plan.under_way() && graph.is_feed(feed); ++feed) {
    const Tail& tail = plan.logs[feed].tail;
    const SourceReport* source = tail.state == TailState::open ? reports.source(tail.head(), feed) : nullptr;
    if (source != nullptr && !source->note.empty()) plan.source_notes[feed] = source->note;
    if (has_source(feed)) keep_former_sources(plan, reports, feed, waiting.contains(feed));
  }
  if (plan.options.sources.empty() || reports.calling_roll()) return;

  std::vector<std::size_t> streams(plan.machines.size());
  for (LogId feed = 0; graph.is_feed(feed); ++feed) ++streams[plan.logs[feed].tail.head()];
  for (const auto& [feed, machine] : plan.standbys) ++streams[machine];
  std::size_t fewest_streams = plan.logs.size();
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (reports.takes_work(id) && !reports.short_of_disk(id)) fewest_streams = std::min(fewest_streams, streams[id]);
  }
  // Only now, or a reserve would take away the reason for which it was started.
  for (const auto& [feed, machine] : plan.reserves) ++streams[machine];
  for (LogId feed = 0; graph.is_feed(feed); ++feed) {
    const Tail& tail = plan.logs[feed].tail;
    if (waiting.contains(feed) && has_source(feed)) keep_listening(plan, reports, feed, streams);
    if (!wants_one(feed) || tail.state != TailState::open) continue;  // During a seal it is about to be needed.
    const Receivers receivers(plan, reports, feed);
    const MachineId node = plan.placement[graph.log(feed).node];
    MachineId standby = plan.standby_of(feed);
    const MachineId reserve = plan.reserve_of(feed);
    if (reserve != kNoMachine) --streams[reserve];
    const auto could_move = [&](MachineId id) {
      return plan.source_of(graph, feed)->standby && !receivers.is_to_move(node) && id != tail.head() &&
             receivers.is_ready(id) && (receivers.shares_rack(id) || streams[id] > fewest_streams + 1);
    };
    const bool gives_way =
        !receivers.is_warm(standby) ||
        (could_move(standby) && receivers.is_better(reserve, standby, streams) && receivers.is_worth_a_move(reserve));
    if (standby != kNoMachine) --streams[standby];
    if (node != tail.head() && receivers.is_sound(node) && reports.settled(node)) {
      standby = node;
    } else if (gives_way && reserve != tail.head() && receivers.is_ready(reserve)) {
      standby = reserve;
    } else if (standby == tail.head() || !receivers.is_sound(standby)) {
      standby = receivers.choose(streams, tail.head());
    }
    if (standby != kNoMachine) ++streams[standby];
    const MachineId next =
        reserve != standby && receivers.may_have_what_head_lacks(reserve)
            ? reserve
            : (could_move(standby) ? try_better_place : choose_reserve)(plan, receivers, feed, standby, streams);
    if (next != kNoMachine) ++streams[next];
    set_place(plan.reserves, feed, next);
    set_place(plan.standbys, feed, standby);
  }
}

MachineId warm_standby(const Plan& plan, const RunReports& reports, LogId feed) {
  const Receivers receivers(plan, reports, feed);
  const MachineId best = receivers.best_standby();
  return receivers.is_warm(best) && receivers.is_of_use(best) ? best : kNoMachine;
}

Guard guard_of(const Plan& plan, const Graph& graph, const RunReports& reports, LogId feed) {
  const Source* source = plan.under_way() ? plan.source_of(graph, feed) : nullptr;
  if (source == nullptr || !source->standby) return Guard::enough;
  const Receivers receivers(plan, reports, feed);
  if (const MachineId warm = warm_standby(plan, reports, feed); warm != kNoMachine)
    return receivers.shares_rack(warm) && reports.racks().can_lose_one() ? Guard::in_heads_rack : Guard::enough;
  // Such a source holds no samples, and is started again at the first round that the log lacks.
  for (const MachineId id : {plan.logs[feed].tail.head(), plan.standby_of(feed)}) {
    if (receivers.on(id).warmth == Warmth::unable) return Guard::enough;
  }
  // It cannot get warm while nothing is sent.
  const bool listens = receivers.on(plan.standby_of(feed)).pid != 0;
  return listens && !receivers.on(plan.logs[feed].tail.head()).is_supplied ? Guard::enough : Guard::missing;
}

MachineId place_for_head(const Plan& plan, const Graph& graph, const RunReports& reports, LogId log) {
  const MachineId node = plan.placement[graph.log(log).node];
  if (!has_had_a_source(plan, log)) return node;
  const Receivers receivers(plan, reports, log);
  if (!receivers.is_guarded()) return node;
  // Nobody has promised that such a command can run twice at once.
  if (!plan.options.sources.at(log).standby && !receivers.on(plan.standby_of(log)).failure.empty()) return node;
  const Member& member = plan.logs[log].tail.ensemble.head();
  const MachineId head = member.machine;
  const MachineId best = receivers.best_standby();
  if (const MachineId rescuer = receivers.rescuer(); rescuer != kNoMachine) return rescuer;
  if (plan.is_present(member) && receivers.is_sound(head))
    return plan.stands_by(node, log) && receivers.is_worth_a_move(node) ? node : head;
  if (receivers.is_ready(best)) return best;
  // A head that is only leaving waits for its standby.
  if (plan.is_present(member) && receivers.has_samples(head)) return head;
  if (const MachineId left = receivers.best_of({best, head}); receivers.is_of_use(left)) return left;
  const MachineId standby = plan.standby_of(log);
  return receivers.is_sound(standby) && receivers.on(standby).failure.empty() ? standby : node;
}

bool has_samples(const Plan& plan, const RunReports& reports, MachineId id, LogId log) {
  if (!has_had_a_source(plan, log)) return false;
  const Receivers receivers(plan, reports, log);
  return receivers.is_guarded() && receivers.has_samples(id);
}

bool must_hand_over(const Plan& plan, const RunReports& reports, LogId log) {
  return plan.has_other_sources(log) && Receivers(plan, reports, log).rescuer() != kNoMachine;
}

// A standby goes first, while the head has all that it does. Only reports of the present plan count, since a source
// may have been told to go under an earlier one.
std::vector<LogId> sources_to_restart(const Plan& plan, const RunReports& reports, MachineId id) {
  std::vector<LogId> feeds;
  if (reports.current(id) == nullptr) return feeds;
  for (const SourceReport& own : reports.current(id)->sources) {
    if (!own.is_outdated || own.feed >= plan.logs.size()) continue;
    const MachineId head = plan.logs[own.feed].tail.head();
    const auto stands_in = [&](MachineId other) {
      const RunReport* report = other == kNoMachine || other == id ? nullptr : reports.current(other);
      const SourceReport* source = report != nullptr ? report->source(own.feed) : nullptr;
      if (source == nullptr || (source->is_outdated && other != head)) return false;
      const bool is_as_good = other == head && source->warmth == Warmth::unsaid &&
                              (source->has_supplied || (own.warmth == Warmth::unsaid && !own.has_supplied));
      return source->warmth == Warmth::unable || (source->is_steady && (source->warmth >= Warmth::lossy || is_as_good));
    };
    if (id != head ? stands_in(head) : stands_in(plan.standby_of(own.feed)) || stands_in(plan.reserve_of(own.feed)))
      feeds.push_back(own.feed);
  }
  return feeds;
}

}  // namespace tidelock
