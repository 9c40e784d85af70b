#include "coordinator/runs/borrowed_input.hpp"

namespace tidelock {

bool has_rival(const Plan& borrower, const Plan& lender, bool is_being_compared) {
  return std::ranges::any_of(lender.as_host.rivals, [&](const auto& fork) {
    return fork.second.is_being_compared == is_being_compared && fork.second.seen.includes(borrower.lender_stamp);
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
  const bool has_forked = has_rival(rerun, lender, false) || (rerun.ended() && has_rival(rerun, lender, true));
  const Round read = std::min(rerun.options.rerun->input_end, last_of(rerun.options.rerun->ends));
  const std::optional<std::map<LogId, Epoch>>& known = rerun.as_guest.last_ends;
  for (LogId log = 0; log < lender.logs.size() && lender.logs[log].is_feed; ++log) {
    for (const auto& [epoch, end] : lender.logs[log].epoch_ends) {
      const bool is_later = known && (!known->contains(log) || epoch > known->at(log));
      const bool may_be_the_fork = has_forked && (is_later || !known || end.is_foreign);
      if (end.round < read && (may_be_the_fork || (is_later && !end.guessed_from.empty()))) return true;
    }
  }
  return false;
}

}  // namespace tidelock
