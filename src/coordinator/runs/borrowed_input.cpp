#include "coordinator/runs/borrowed_input.hpp"

#include "cluster/twins.hpp"
#include "cluster/versions.hpp"

namespace tidelock {
namespace {

// Nothing that it has made, or will make as it is now, needs any later input.
Round input_end(const Plan& borrower) {
  if (const std::optional<Rerun>& rerun = borrower.options.rerun)
    return std::min(rerun->input_end, last_of(rerun->ends));
  Round end = borrower.ended() && !borrower.unproven ? last_of(borrower.furthest) : kForever;
  for (const LogLayout& log : borrower.logs) {
    const bool is_settled = log.tail.is_final() && log.abandoned.empty();
    if (!log.is_feed) end = std::max(end, is_settled ? log.tail.first : kForever);
  }
  return std::min(end, borrower.most_rounds);
}

// Before this round, both versions have the same in all the feeds that the borrower reads.
Round parting_for(const Plan& borrower, const Plan& lender, const Rival& rival) {
  std::optional<Round> first;
  for (const LogLayout& log : borrower.logs) {
    const std::optional<LogId> feed = log.is_feed && log.borrowed ? lender.find_same_log(log) : std::nullopt;
    if (!feed) continue;
    if (*feed >= rival.feeds_parted_at.size()) return rival.parted_at;
    first = std::min(first.value_or(kForever), rival.feeds_parted_at[*feed]);
  }
  return first.value_or(rival.parted_at);  // One that has not started has no logs yet.
}

}  // namespace

Rival& note_rival(Plan& lender, RunId fork, const Plan& version) {
  Rival& rival = lender.as_host.rivals.try_emplace(fork, Rival{.parted_at = kForever}).first->second;
  rival.is_being_compared |= is_twin(rival);
  const std::vector<Round> ends = common_epochs_end(version, lender);
  rival.feeds_parted_at.resize(ends.size(), rival.parted_at);
  for (LogId feed = 0; feed < ends.size(); ++feed)
    rival.feeds_parted_at[feed] = std::min(rival.feeds_parted_at[feed], ends[feed]);
  rival.parted_at = std::min(rival.parted_at, ends.empty() ? 0 : std::ranges::min(ends));
  rival.seen.add(version.seen);
  return rival;
}

// The lender may have changed its own history between two forks, so the earliest parting holds for all.
bool has_rival(const Plan& borrower, const Plan& lender, bool is_being_compared) {
  const auto parts_earlier = [&](const auto& fork) {
    return parting_for(borrower, lender, fork.second) < input_end(borrower);
  };
  if (std::ranges::none_of(lender.as_host.rivals, parts_earlier)) return false;
  return std::ranges::any_of(lender.as_host.rivals, [&](const auto& fork) {
    return !is_twin(fork.second) && fork.second.is_being_compared == is_being_compared &&
           fork.second.seen.includes(borrower.lender_stamp);
  });
}

void follow_trimming(LogLayout& log, const LogLayout& theirs, Rounds span) {
  const RoundSet kept = theirs.kept(span);
  const Round first = kept.end() == span.end ? kept.runs().back().first : std::min(theirs.trimmed, span.end);
  log.trimmed = log.tail.first = std::max(log.trimmed, first);
  log.pinned = kept.within(Rounds{0, log.trimmed});
}

std::map<LogId, Epoch> last_ends_of(const Plan& lender) {
  std::map<LogId, Epoch> last_ends;
  for (LogId log = 0; log < lender.logs.size() && lender.logs[log].is_feed; ++log) {
    for (const auto& [epoch, end] : lender.logs[log].epoch_ends) {
      if (!end.is_foreign) last_ends[log] = epoch;
    }
  }
  return last_ends;
}

// A re-run reads only what was acknowledged at its submission. So it takes a later guess to cut that off, or a fork.
// One that is under way is not failed for a fork that may yet turn out to be the same.
bool may_have_replaced_input(const Plan& lender, const Plan& rerun) {
  if (has_rival(rerun, lender, false) || (rerun.ended() && has_rival(rerun, lender, true))) return true;
  const std::optional<std::map<LogId, Epoch>>& known = rerun.as_guest.last_ends;
  for (LogId log = 0; log < lender.logs.size() && lender.logs[log].is_feed; ++log) {
    for (const auto& [epoch, end] : lender.logs[log].epoch_ends) {
      const bool is_later = known && (!known->contains(log) || epoch > known->at(log));
      if (is_later && !end.guessed_from.empty() && end.round < input_end(rerun)) return true;
    }
  }
  return false;
}

}  // namespace tidelock
