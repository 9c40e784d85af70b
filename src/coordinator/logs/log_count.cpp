#include "coordinator/logs/log_count.hpp"

#include "coordinator/facts/survey.hpp"
#include "coordinator/logs/ensembles.hpp"

namespace tidelock {
namespace {

// Says whether it has its full redundancy.
bool count_copies(const Plan& plan, const RunReports& reports, LogId log, const Segment& segment, LogCount& count) {
  const Rounds committed = segment.rounds.within({0, count.end});
  const RoundSet kept = plan.logs[log].kept(committed);
  Survey survey(plan, reports, log, segment, committed);
  const bool has_all = survey.complete.size() >= std::clamp<std::size_t>(reports.workers(), 2, survey.most);
  if ((has_all && !survey.lacks_seconds) || kept.empty()) return true;
  // The members of an open tail are sent all that is committed, even if a report is a moment older. But only a moment.
  const bool is_open = segment.rounds.end == kForever && plan.logs[log].tail.state == TailState::open;
  if (is_open) survey.coverage = Coverage(segment.code);
  const Holding* head = reports.holding(plan.logs[log].tail.head(), log);
  const Round overdue_end = head != nullptr ? head->overdue_end : 0;
  for (const Holder& holder : is_open ? segment.holders : std::vector<Holder>{}) {
    const RoundSet* copy = reports.copy_on(holder, log, segment.epoch);
    if (copy == nullptr) continue;
    RoundSet has = *copy;
    const Round synced_end = reports.holding(holder.machine, log)->synced_end;
    synced_end >= overdue_end ? has.add({synced_end, kForever}) : count.behind.push_back(holder.machine);
    survey.coverage.add(holder.shard, has);
  }
  const RoundSet none = survey.coverage.readable().missing(kept);
  count.no_copy.add(none);
  RoundSet one = survey.coverage.with_copies(2).missing(kept);
  for (const Rounds run : none.runs()) one.remove(run);
  count.one_copy.add(one);
  if (!one.empty()) ++count.one_copy_segments;
  // A pair is short of a copy as soon as there is a third machine, though that is taken in only once it has settled.
  const std::size_t full =
      std::max<std::size_t>(segment.code.n - segment.code.k + 1, std::min(reports.seats().racks(), Code::kMirrors));
  return is_open && survey.coverage.with_copies(full).covers(kept);
}

}  // namespace

LogCount count_log(const Plan& plan, const RunReports& reports, const Progress& progress, LogId log) {
  const LogLayout& layout = plan.logs[log];
  const Tail& tail = layout.tail;
  // What an output has lost is made again, and what a feed has lost must be sent again.
  LogCount count{.end = layout.is_feed ? progress.committed(log) : progress.logs[log].most(), .is_full = true};
  if (layout.borrowed) return count;

  count.is_full &= count_copies(plan, reports.lenient(), log, tail.as_segment(), count);
  for (const Segment& segment : layout.sealed)
    count.is_full &= count_copies(plan, reports.lenient(), log, segment, count);
  // Those rounds may have been acknowledged, though a new coordinator does not count them yet.
  count.is_full &= tail.state != TailState::copying;
  if (tail.state == TailState::open) {
    const Code best = reports.seats().code(layout.is_feed, layout.is_from_plugin, reports.in_service());
    count.is_full &= !tail.ensemble.code.is_mirror() || best.is_mirror();
    count.is_full &= tail.ensemble.code.losses() >= best.losses() && !is_crowded(tail.ensemble, reports.racks());
    // Until the tail is sealed, a new coordinator may count no rounds in it, and so miss no copies.
    const auto has_its_disk = [&](const Member& then) { return plan.member(then.machine).disk == then.disk; };
    count.is_full &= std::ranges::all_of(tail.ensemble.members, has_its_disk);
  }

  const bool is_hidden = !reports.may_hide_end_of(tail).empty();
  const bool is_in_doubt = layout.catching_up() || (tail.recovered && tail.is_being_sealed());
  count.may_have_more = is_in_doubt && !reports.unheard().empty() && !is_hidden;
  // The seal that ends every run is no news.
  const bool is_routine = !plan.expects_more(log) && plan.is_present(tail.ensemble.head());
  count.is_closed = (is_hidden || tail.state == TailState::sealing) && !is_routine;
  return count;
}

bool is_complete(const LogLayout& layout, const LogCount& count) {
  if (layout.borrowed) return true;  // It is another run's need.
  const bool lacks_rounds = !layout.lost.empty() || !layout.recompute.empty() || layout.catching_up();
  return count.is_full && count.no_copy.empty() && count.one_copy.empty() && !count.is_closed && !count.may_have_more &&
         !lacks_rounds;
}

}  // namespace tidelock
