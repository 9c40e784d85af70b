#include "coordinator/recovery/fork_check.hpp"

#include "cluster/versions.hpp"
#include "coordinator/facts/survey.hpp"

namespace tidelock {

bool can_give_rounds_of(const Plan& fork, const Plan& run, const RunReports& reports) {
  for (LogId log = 0; log < fork.logs.size(); ++log) {
    RoundSet unseen =
        fork.logs[log].kept(Rounds{0, fork.logs[log].tail.first}).within(run.logs[log].kept({0, kForever}));
    unseen.remove(fork.logs[log].lost);
    std::vector<Segment> segments = run.logs[log].sealed;
    if (run.logs[log].tail.state != TailState::idle) segments.push_back(run.logs[log].tail.as_segment());
    for (const Segment& segment : segments)
      unseen.remove(Survey(run, reports, log, segment, {}).coverage.readable().within(segment.rounds));
    if (!unseen.empty() && !run.logs[log].borrowed) return false;
  }
  return true;
}

bool ForkCheck::is_redundant(const Plan& fork, const Plan& run, const Progress& of_run) {
  if (fork.unproven || fork.logs.size() != of_run.logs.size()) return false;
  for (LogId log = 0; log < fork.logs.size(); ++log) {
    const LogLayout& layout = fork.logs[log];
    if (!layout.tail.is_final() || std::max(layout.tail.first, layout.least_sure_end()) > of_run.committed(log))
      return false;
    // What the run has trimmed is given up, as it is when a version is taken in, but for input of the fork's own. That
    // could not be compared.
    const RoundSet kept = layout.kept({0, layout.tail.first});
    const RoundSet wanted = has_input_beyond(fork, run, log) ? kept : kept.within(held_against(fork, run, log));
    if (!run.logs[log].kept({0, kForever}).covers(wanted)) return false;
    if (!layout.lost.covers(run.logs[log].lost.within(kept))) return false;
  }
  // A verdict holds only for the rounds that were compared. A fork may be fed, and a late disk may change either.
  const auto has_same_end = [&](const LogLayout& one, const LogLayout& other) {
    return (!one.is_feed && !fork.options.guest) || one.tail.first == other.tail.first;
  };
  const bool has_begun = std::ranges::equal(fork.logs, fork_.logs, has_same_end) && fork.run == fork_.run &&
                         fork.fenced_at == fork_.fenced_at && run.fenced_at == run_.fenced_at;
  if (!has_begun) {
    life_.renew();
    fork_reader_.reset();
    run_reader_.reset();
  }
  fork_ = fork;
  run_ = run;
  if (has_begun) return is_same_;
  left_.clear();
  log_ = 0;
  is_same_ = differs_ = false;
  for (LogId log = 0; log < fork.logs.size(); ++log) {
    const LogLayout& layout = fork.logs[log];
    const Round common = last_common_round(layout, run.logs[log]);
    const Round first = has_input_beyond(fork, run, log) ? layout.kept({common, kForever}).next(0) : kForever;
    left_.push_back({first, layout.tail.first});
  }
  compare_next();
  return false;
}

bool ForkCheck::is_stuck() const {
  constexpr Duration kPatience = 20s;
  return differs_ || loop_.now() - advanced_at_ > kPatience;
}

// It stops for good at a difference, or at a round that cannot be read.
void ForkCheck::compare_next() {
  advanced_at_ = loop_.now();
  for (; log_ < left_.size() && left_[log_].empty(); ++log_) fork_reader_.reset();
  if (log_ == left_.size()) return void(is_same_ = true);
  if (!fork_reader_) {
    fork_reader_.emplace(LogAccess{loop_, network_, fork_}, log_);
    run_reader_.emplace(LogAccess{loop_, network_, run_}, log_).note_committed(left_[log_].end);
  }
  fork_reader_->read(left_[log_], [this](const Frames& ours) {
    if (ours.records.empty()) return;
    run_reader_->read({ours.first, ours.end()}, [this, ours](const Frames& theirs) {
      for (Round round = theirs.first; round < theirs.end(); ++round) {
        if (!std::ranges::equal(ours.at(round), theirs.at(round))) return void(differs_ = true);
      }
      if (theirs.records.empty()) return;
      left_[log_].first = fork_.logs[log_].kept({theirs.end(), kForever}).next(0);
      loop_.post(life_.guard([this] { compare_next(); }));
    });
  });
}

}  // namespace tidelock
