#include "coordinator/recovery/fork_check.hpp"

#include "cluster/versions.hpp"

namespace tidelock {

bool ForkCheck::is_redundant(const Plan& fork, const Plan& run, const Progress& of_run) {
  if (fork.unproven || fork.logs.size() != of_run.logs.size()) return false;
  for (LogId log = 0; log < fork.logs.size(); ++log) {
    const LogLayout& layout = fork.logs[log];
    if (!layout.tail.is_final() || std::max(layout.tail.first, layout.least_sure_end()) > of_run.committed(log))
      return false;
    // What the run has trimmed is given up, as it is when a version is taken in, but for input of the fork's own. That
    // could not be compared.
    const RoundSet kept = layout.kept({0, layout.tail.first});
    const RoundSet wanted =
        layout.is_feed && has_feed_beyond(fork, run, log) ? kept : kept.within(held_against(fork, run, log));
    if (!run.logs[log].kept({0, kForever}).covers(wanted)) return false;
    if (!layout.lost.covers(run.logs[log].lost.within(kept))) return false;
  }
  // A verdict holds only for the rounds that were compared. A fork may be fed, and a late disk may change either.
  const auto has_same_end = [](const LogLayout& one, const LogLayout& other) {
    return !one.is_feed || one.tail.first == other.tail.first;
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
  feed_ = 0;
  is_same_ = false;
  for (const Round common : common_epochs_end(fork, run)) {
    const LogLayout& layout = fork.logs[left_.size()];
    const Round first = has_feed_beyond(fork, run, left_.size()) ? layout.kept({common, kForever}).next(0) : kForever;
    left_.push_back({first, layout.tail.first});
  }
  compare_next();
  return false;
}

// It stops for good at a difference, or at a round that cannot be read.
void ForkCheck::compare_next() {
  for (; feed_ < left_.size() && left_[feed_].empty(); ++feed_) fork_reader_.reset();
  if (feed_ == left_.size()) return void(is_same_ = true);
  if (!fork_reader_) {
    fork_reader_.emplace(LogAccess{loop_, network_, fork_}, feed_);
    run_reader_.emplace(LogAccess{loop_, network_, run_}, feed_).note_committed(left_[feed_].end);
  }
  fork_reader_->read(left_[feed_], [this](const Frames& ours) {
    if (ours.records.empty()) return;
    run_reader_->read({ours.first, ours.end()}, [this, ours](const Frames& theirs) {
      for (Round round = theirs.first; round < theirs.end(); ++round) {
        if (!std::ranges::equal(ours.at(round), theirs.at(round))) return;
      }
      if (theirs.records.empty()) return;
      left_[feed_].first = fork_.logs[feed_].kept({theirs.end(), kForever}).next(0);
      loop_.post(life_.guard([this] { compare_next(); }));
    });
  });
}

}  // namespace tidelock
