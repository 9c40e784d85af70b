#include "client/seam.hpp"

namespace tidelock {
namespace {

bool has_hearing_receiver(const LogStatus& log) {
  return std::ranges::any_of(log.receivers, [](const ReceiverStatus& each) {
    return each.report.reception == Reception::hearing && each.report.pid != 0;
  });
}

}  // namespace

Seam::Seam(SwitchConsole& console, const Status& old, const Graph& old_graph, Round at, std::set<LogId> given_up)
    : console_(console), began_at_(console.now()), at_(at), old_(old) {
  for (LogId log = 0; log < old.logs.size(); ++log) {
    if (old_graph.nodes.at(old.logs[log].node).is_attended()) continue;
    feeds_.push_back({.old = log, .logged_before = old.logs[log].committed, .is_given_up = given_up.contains(log)});
  }
}

void Seam::look(Status old, Status next) {
  old_ = std::move(old);
  next_ = std::move(next);
  for (Feed& feed : feeds_) {
    const LogStatus& log = old_.logs.at(feed.old);
    const auto same = std::ranges::find(next_.logs, log.name, &LogStatus::name);
    if (same != next_.logs.end()) feed.next = static_cast<LogId>(same - next_.logs.begin());
    feed.old_has_heard |= feed.is_given_up && has_hearing_receiver(log);
    // That sample was found a look ago, so the flags before it have been counted.
    if (feed.last_sample && !feed.heard_from) feed.heard_from = std::min(*feed.last_sample, end_of_flags(feed));
  }
  probe();
}

void Seam::probe() {
  std::map<LogId, Round> in_old;
  std::map<LogId, Round> in_next;
  for (const Feed& feed : feeds_) {
    const Round old_end = old_.logs[feed.old].committed;
    if (!feed.old_has_heard && old_end > feed.logged_before) in_old[feed.old] = old_end - 1;
    const Round next_end = feed.next ? next_.logs.at(*feed.next).committed : 0;
    if (next_end > next_.options.from && (!feed.last_sample || (*feed.last_sample < at_ && next_end > at_)))
      in_next[*feed.next] = next_end - 1;
  }
  const std::set<LogId> old_samples = in_old.empty() ? std::set<LogId>() : console_.have_samples(old_, in_old);
  const std::set<LogId> next_samples = in_next.empty() ? std::set<LogId>() : console_.have_samples(next_, in_next);
  for (Feed& feed : feeds_) {
    feed.old_has_heard |= old_samples.contains(feed.old);
    if (feed.next && next_samples.contains(*feed.next)) feed.last_sample = in_next.at(*feed.next);
  }
}

std::vector<std::string> Seam::names_of(const std::function<bool(const Feed&)>& is_meant) const {
  std::vector<std::string> names;
  for (const Feed& feed : feeds_) {
    if (is_meant(feed)) names.push_back(old_.logs[feed.old].name);
  }
  return names;
}

bool Seam::has_fallen_silent(const Feed& feed) const {
  const LogStatus& log = old_.logs[feed.old];
  return log.open && log.is_silent;
}

// Status never calls a feed silent that has no source, since its senders may take turns.
bool Seam::is_dead(const Feed& feed) const {
  const LogStatus& log = old_.logs[feed.old];
  const bool has_no_sender = log.open && !old_.options.sources.contains(feed.old) && !has_hearing_receiver(log) &&
                             log.committed == feed.logged_before && console_.now() > began_at_ + kLongestFailover;
  return !feed.old_has_heard && (has_fallen_silent(feed) || has_no_sender);
}

// The next recording may be unable to log a feed that was given up until the old one has let go of its samples.
bool Seam::is_unheard(const Feed& feed) const {
  if (!feed.next || feed.heard_from) return false;
  if (feed.is_given_up) return feed.old_has_heard && !has_hearing_receiver(next_.logs[*feed.next]);
  return !is_dead(feed);
}

Round Seam::end_of_flags(const Feed& feed) const { return next_.options.from + next_.logs.at(*feed.next).flagged; }

std::vector<std::string> Seam::unheard() const {
  return names_of([&](const Feed& feed) { return is_unheard(feed); });
}

std::vector<std::string> Seam::heard_after(Round round) const {
  return names_of([&](const Feed& feed) {
    return feed.next && !feed.is_given_up && !is_dead(feed) && feed.heard_from.value_or(end_of_flags(feed)) > round;
  });
}

std::vector<std::string> Seam::not_taken_over() const {
  return names_of([&](const Feed& feed) {
    const bool is_due = feed.next && !feed.is_given_up && !is_dead(feed) && !has_fallen_silent(feed);
    return is_unheard(feed) || (is_due && feed.last_sample < at_);
  });
}

std::vector<std::string> Seam::not_finished() const {
  return names_of([&](const Feed& feed) {
    const LogStatus& log = old_.logs[feed.old];
    if (feed.is_given_up || log.committed >= std::min(at_, old_.options.rounds)) return false;
    const auto has_whole_rounds = [&](const ReceiverStatus& each) {
      return each.report.unlogged.within({log.committed, at_}).count() > 1;
    };
    return !(is_dead(feed) || has_fallen_silent(feed)) || std::ranges::any_of(log.receivers, has_whole_rounds);
  });
}

Round Seam::progress() const {
  Round sum = 0;
  for (const Feed& feed : feeds_) {
    sum += std::min(old_.logs[feed.old].committed, at_);
    if (feed.next) sum += std::min(next_.logs[*feed.next].committed, at_);
  }
  return sum;
}

}  // namespace tidelock
