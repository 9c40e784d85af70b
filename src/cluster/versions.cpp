#include "cluster/versions.hpp"

#include <algorithm>

namespace tidelock {
namespace {

// Whether the disk has more of the tail than it had when it was asked. So it was a copy that answered, as from a
// backup.
bool belies(const Tail& tail, const EpochEnd& end) {
  const std::vector<Member>& members = tail.ensemble.members;
  const std::size_t member = std::ranges::find(members, tail.seen_on, &Member::disk) - members.begin();
  return member < std::min(members.size(), Code::kWidest) && (end.heard >> member & 1) != 0 &&
         tail.seen_end > end.heard_end;
}

bool disproves_guess(const Tail& tail, const EpochEnd& end) {
  const auto known = end.guessed_from.find(tail.seen_on);
  return known != end.guessed_from.end() && tail.seen_end > known->second;
}

// Whether it has sealed an epoch with rounds that the other's seal did not know of. It need not have served for that.
bool has_sealed_later(const LogLayout& ours, const LogLayout& theirs) {
  return std::ranges::any_of(theirs.epoch_ends, [&](const auto& each) {
    const auto& [epoch, end] = each;
    const Segment* sealed = ours.find_segment(epoch);
    const Round known = !end.guessed_from.empty() ? end.round : end.heard != 0 ? end.heard_end : kForever;
    return sealed != nullptr && sealed->rounds.end > known;
  });
}

bool tail_is_beyond(const Plan& one, const Plan& other, LogId feed) {
  const Tail& tail = one.logs[feed].tail;
  const LogLayout& theirs = other.logs[feed];
  if (tail.state == TailState::idle) return false;
  const Round written_end = one.logs[feed].written_end();
  const auto passes_end_of = [&](Epoch epoch, Round seen_end) {
    const EpochEnd& end = theirs.epoch_ends.at(epoch);
    // A disk that was there when the end was chosen has had its say.
    if (!end.is_provisional || one.fenced_at == other.fenced_at) return false;
    return (theirs.end_is_guessed && end.round >= theirs.tail.first) || seen_end > end.round;
  };
  if (const auto end = theirs.epoch_ends.find(tail.epoch); end != theirs.epoch_ends.end())
    return passes_end_of(tail.epoch, written_end) || belies(tail, end->second) || disproves_guess(tail, end->second);
  if (!other.seen.includes(tail.opened.in)) return one.logs[feed].is_tail_written();
  // There the successor became the tail. What was acknowledged before this disk heard so is in both epochs.
  const auto& next = tail.successor;
  return next && theirs.epoch_ends.contains(next->epoch) &&
         passes_end_of(next->epoch, std::max(written_end, next->seen_end));
}

bool segments_are_beyond(const Plan& one, const Plan& other, LogId feed) {
  const LogLayout& ours = one.logs[feed];
  const LogLayout& theirs = other.logs[feed];
  const bool is_in_their_tail =
      ours.last_written && theirs.tail.state != TailState::idle && ours.last_written->in == theirs.tail.opened.in;
  if (ours.tail.first > theirs.tail.first && !is_in_their_tail) return true;
  if (ours.last_written && !other.seen.includes(ours.last_written->in)) return true;
  // What `other` has trimmed of its own rounds is given up, unless it did not know of a pin.
  RoundSet wanted = theirs.kept({0, kForever});
  for (const auto& [name, pin] : one.pins) {
    if (!other.seen.includes(pin.made)) wanted.add(ours.kept(pin.held));
  }
  return std::ranges::any_of(ours.sealed, [&](const Segment& segment) {
    const auto end = theirs.epoch_ends.find(segment.epoch);
    if (end != theirs.epoch_ends.end() && end->second.is_foreign) return end->second.is_provisional;
    // They have ended that epoch earlier, so what they have trimmed from there on was other input.
    if (end != theirs.epoch_ends.end() && end->second.round < segment.rounds.end &&
        !ours.kept(segment.rounds.within({end->second.round, kForever})).empty())
      return true;
    if (is_in_their_tail && segment.epoch == theirs.tail.epoch) return false;
    const Segment* same = theirs.find_segment(segment.epoch);
    const Round shared_end = std::min(segment.rounds.end, same != nullptr ? same->rounds.end : segment.rounds.first);
    return !wanted.within(ours.kept({shared_end, segment.rounds.end})).empty();
  });
}

std::optional<Segment> last_shared_segment(const LogLayout& ours, const LogLayout& theirs) {
  std::vector<Segment> chain = ours.sealed;
  if (ours.tail.state != TailState::idle) chain.push_back(ours.tail.as_segment());
  std::ranges::reverse(chain);
  for (const Segment& segment : chain) {
    if (theirs.has_epoch(segment.epoch)) return segment;
  }
  return std::nullopt;
}

Round first_cut_since(const Plan& version, const Plan& guest, LogId log) {
  Round first = kForever;
  for (const InputCut& cut : guest.as_guest.cuts) {
    if (!version.seen.includes(cut.noted_in) && log < cut.ends.size()) first = std::min(first, cut.ends[log]);
  }
  return first;
}

bool guests_output_is_beyond(const Plan& one, const Plan& other, LogId output) {
  const LogLayout& ours = one.logs[output];
  const LogLayout& theirs = other.logs[output];
  const RoundSet own = ours.kept({last_common_round(ours, theirs), ours.written_end()});
  if (own.empty()) return false;
  const auto foreign = other.as_guest.foreign_tails.find(output);
  const bool is_foreign = foreign != other.as_guest.foreign_tails.end() && foreign->second.contains(ours.tail.epoch);
  // If the other has trimmed the whole epoch away, nothing shows where it ended that.
  const RoundSet wanted = own.within(theirs.kept({0, kForever}));
  if ((theirs.has_epoch(ours.tail.epoch) ? own : wanted).end() > first_cut_since(one, other, output)) return true;
  if (other.seen.includes(one.last_served())) return is_foreign && !wanted.empty();
  return !wanted.empty() || (ours.last_written && !other.seen.includes(ours.last_written->in)) ||
         (ours.is_tail_written() && !other.seen.includes(ours.tail.opened.in));
}

// A machine may have run nodes on epochs that began after its plan was saved, so every later end counts.
Round first_end_since(const LogLayout& ours, const LogLayout& theirs) {
  if (theirs.borrowed) return kForever;  // Its epochs here are empty.
  // An epoch that the plan has trimmed away passes for foreign, but not if it leads up to one that the plan still has.
  const std::optional<Segment> shared = last_shared_segment(ours, theirs);
  Round first = kForever;
  for (const auto& [epoch, end] : theirs.epoch_ends) {
    if (end.is_foreign && shared && epoch < shared->epoch) continue;
    const bool is_known = ours.epoch_ends.contains(epoch) && ours.epoch_ends.at(epoch).round <= end.round;
    const bool is_ours = end.is_foreign ? ours.has_epoch(epoch) : !is_known;
    if (is_ours) first = std::min(first, end.round);
  }
  return first;
}

// Until a plan knows that, another history could pass for having all of its input. One feed is enough to show it.
bool shows_tail_written(const Plan& version, const Plan& plan) {
  bool shows = false;
  for (LogId feed = 0; feed < std::min(version.logs.size(), plan.logs.size()) && plan.logs[feed].is_feed; ++feed) {
    const LogLayout& log = plan.logs[feed];
    if (log.is_tail_written()) return false;
    shows |= log.tail.recovered && log.has_epoch(log.tail.epoch) && version.logs[feed].tail.epoch == log.tail.epoch &&
             version.logs[feed].is_tail_written();
  }
  return shows;
}

EpochStart last_fed(const Plan& plan) {
  EpochStart last;
  const auto note = [&](const EpochStart& start) { last = std::ranges::max(last, start, {}, &EpochStart::at); };
  for (const LogLayout& log : plan.logs) {
    if (!log.is_feed && !plan.options.guest) continue;
    if (log.last_written) note(*log.last_written);
    if (log.is_tail_written()) note(log.tail.opened);
  }
  return last;
}

std::vector<Round> by_feed(const Plan& version, const Plan& plan, Round end_of(const LogLayout&, const LogLayout&)) {
  static const LogLayout kNone{.tail = {.state = TailState::idle}};
  std::vector<Round> ends;
  for (LogId feed = 0; feed < plan.logs.size() && plan.logs[feed].is_feed; ++feed)
    ends.push_back(end_of(feed < version.logs.size() ? version.logs[feed] : kNone, plan.logs[feed]));
  return ends;
}

}  // namespace

void note_own_version(Plan& plan) {
  std::vector<Position> named{plan.served, plan.submitted_in};
  for (const LogLayout& log : plan.logs) {
    named.push_back(log.tail.opened.in);
    if (log.last_written) named.push_back(log.last_written->in);
  }
  for (const auto& [name, pin] : plan.pins) named.push_back(pin.made);
  for (const Retention& retention : plan.retentions) named.push_back(retention.made);
  Versions kept;
  for (const Position position : named) {
    if (const auto term = plan.seen.last.find(position.term); term != plan.seen.last.end()) kept.last.insert(*term);
  }
  plan.seen.go_on_to(plan.stamp());
  plan.seen.last.merge(kept.last);
}

bool has_input_beyond(const Plan& one, const Plan& other, LogId log) {
  if (!one.logs[log].is_feed) return one.options.guest && guests_output_is_beyond(one, other, log);
  return tail_is_beyond(one, other, log) ||
         (!other.seen.includes(one.stamp()) && has_sealed_later(one.logs[log], other.logs[log])) ||
         (!other.seen.includes(one.last_served()) && segments_are_beyond(one, other, log));
}

bool has_input_beyond(const Plan& one, const Plan& other) {
  if (one.logs.size() != other.logs.size()) return !other.seen.includes(one.last_served()) && other.logs.empty();
  for (LogId log = 0; log < one.logs.size(); ++log) {
    if (has_input_beyond(one, other, log)) return true;
  }
  return false;
}

Round retained_against(const Plan& one, const Plan& other, LogId log) {
  const Round trimmed = other.logs[log].trimmed;
  const Round under = other.logs[log].trimmed_under.value_or(other.trimmed_under);
  Round first = kForever;
  for (const auto& [made, rounds] : one.retentions) {
    if (!other.seen.includes(made) && rounds > under)
      first = std::min(first, trimmed - std::min(trimmed, rounds - under));
  }
  return first;
}

RoundSet held_against(const Plan& one, const Plan& other, LogId log) {
  RoundSet held = one.logs[log].kept({retained_against(one, other, log), kForever});
  for (const auto& [name, pin] : one.pins) {
    if (!other.seen.includes(pin.made)) held.add(one.logs[log].kept(pin.held));
  }
  return held;
}

bool has_anything_beyond(const Plan& version, const Erased& seen) {
  for (const auto& [log, ends] : seen.ends) {
    if (log >= version.logs.size()) continue;
    const Tail& tail = version.logs[log].tail;
    if (tail.state != TailState::idle && ends.contains(tail.epoch) && belies(tail, ends.at(tail.epoch))) return true;
    // Another history has ended such an epoch beyond all that those disks had.
    for (const auto& [epoch, end] : ends) {
      const Segment* sealed = version.logs[log].find_segment(epoch);
      if (sealed != nullptr && sealed->rounds.end > end.heard_end && !seen.includes(version.last_served())) return true;
    }
  }
  if (seen.includes(version.stamp())) return false;
  const auto has_rounds = [&](const LogLayout& log) {
    return (log.last_written && !seen.includes(log.last_written->in)) ||
           (log.is_tail_written() && !seen.includes(log.tail.opened.in));
  };
  const auto is_new = [&](const auto& pin) { return !seen.includes(pin.second.made); };
  return (!seen.includes(version.last_served()) && std::ranges::any_of(version.logs, has_rounds)) ||
         std::ranges::any_of(version.pins, is_new);
}

bool contradicts(const Plan& version, const Erased& seen) {
  for (const auto& [id, ends] : seen.ends) {
    if (id >= version.logs.size()) continue;
    const LogLayout& log = version.logs[id];
    for (const auto& [epoch, end] : ends) {
      if (end.is_followed && log.has_epoch(epoch) &&
          (epoch == log.tail.epoch ? log.written_end() : log.find_segment(epoch)->rounds.end) > end.round)
        return true;
    }
  }
  return false;
}

std::uint64_t last_fed_at(const Plan& plan) { return last_fed(plan).at; }
Position last_fed_in(const Plan& plan) { return last_fed(plan).in; }

bool has_forked_off(const Plan& version, const Plan& plan) {
  return plan.unproven && std::ranges::any_of(version.as_host.rivals, [&](const auto& each) {
           const auto& [fork, rival] = each;
           return !plan.as_host.rivals.contains(fork) &&
                  (rival.seen.includes(plan.last_served()) || plan.seen.includes_all(rival.seen));
         });
}

void inherit_rivals(Plan& tombstone, const Plan& from) {
  for (const auto& [fork, rival] : from.as_host.rivals) tombstone.as_host.rivals.insert({fork, {rival.seen, false}});
}

bool covers(const Plan& plan, const Plan& version) {
  const bool is_deleted = plan.state == RunState::deleted;
  if (is_deleted || version.state == RunState::deleted) {
    if (plan.run != version.run) return false;
    if (plan.state == version.state) return plan.erased.includes_all(version.erased);
    if (is_deleted) return !outlives(version, plan);
    return has_anything_beyond(plan, version.erased) && !has_forked_off(version, plan);
  }
  return plan.seen.includes(version.stamp()) && !has_input_beyond(version, plan) && !shows_tail_written(version, plan);
}

bool has_cut_off(const LogLayout& now, const LogLayout& before, Round told) {
  const Tail& tail = before.tail;
  if (tail.state == TailState::idle || now.tail.epoch == tail.epoch || now.tail.predecessor == tail.epoch) return false;
  const Segment* sealed = now.find_segment(tail.epoch);
  return told > (sealed != nullptr ? sealed->rounds.end : std::max(tail.first, now.trimmed));
}

Round last_common_round(const LogLayout& ours, const LogLayout& theirs) {
  const std::optional<Segment> shared = last_shared_segment(ours, theirs);
  if (!shared) return 0;
  const Segment* same = theirs.find_segment(shared->epoch);
  return std::min(shared->rounds.end, same != nullptr ? same->rounds.end : kForever);
}

std::vector<Round> common_epochs_end(const Plan& version, const Plan& plan) {
  return by_feed(version, plan, last_common_round);
}

std::vector<Round> common_input(const Plan& version, const Plan& plan) {
  std::vector<Round> ends =
      by_feed(version, plan, plan.seen.includes(version.last_served()) ? first_end_since : last_common_round);
  for (LogId feed = 0; feed < ends.size(); ++feed)
    ends[feed] = std::min(ends[feed], first_cut_since(version, plan, feed));
  return ends;
}

std::vector<Round> common_input_told(const Plan& version, const Plan& plan) {
  // A client's plan may lag, so it may have read output that was made after an ordinary seal of its own history.
  Plan later = plan;
  for (LogLayout& log : later.logs) {
    const auto is_ordinary = [](const auto& end) { return !end.second.is_foreign && !end.second.is_recovered; };
    if (plan.seen.includes(version.last_served())) std::erase_if(log.epoch_ends, is_ordinary);
  }
  std::vector<Round> ends = by_feed(version, later, first_end_since);
  for (LogId feed = 0; feed < std::min(ends.size(), version.logs.size()); ++feed) {
    const Tail& tail = version.logs[feed].tail;
    const bool is_known = plan.seen.includes(tail.opened.in) || plan.logs[feed].epoch_ends.contains(tail.epoch);
    if (tail.state != TailState::idle && !is_known) ends[feed] = std::min(ends[feed], tail.first);
  }
  return ends;
}

}  // namespace tidelock
