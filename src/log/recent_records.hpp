// The latest records of a log, kept by reference, so that whoever follows it costs no reading and checking.
// Normally a record stays until just after its commit. For an audience of read-only clients, who may lag, more stay.
#pragma once

#include <deque>

#include "log/record.hpp"

namespace tidelock {

class RecentRecords {
 public:
  // Each call's frames follow on from the last's.
  void add(const Frames& frames) { bytes_ += batches_.emplace_back(frames).records.size(); }
  Round first() const { return batches_.empty() ? kForever : batches_.front().first; }
  void note_audience(Time now) { audience_until_ = now + 1s; }

  void shed(Round committed, Time now) {
    const Round keep_from = now <= audience_until_ ? 0 : committed;
    while (!batches_.empty() && (bytes_ > kMostBytes || batches_.front().end() <= keep_from)) {
      bytes_ -= batches_.front().records.size();
      batches_.pop_front();
    }
  }

  // About one message's worth from `wanted.first` on, or nothing if that round is not here.
  Buffers find(Rounds wanted) const {
    Buffers found;
    auto batch = std::ranges::upper_bound(batches_, wanted.first, {}, &Frames::end);
    if (batch == batches_.end() || batch->first > wanted.first) return found;
    wanted.end = std::min(wanted.end, wanted.first + batch->format.fit(kLogBatchBytes));
    for (; batch != batches_.end() && !wanted.empty(); wanted.first = (batch++)->end()) {
      found.push_back(batch->format.slice(batch->records, wanted.first - batch->first, wanted.count()));
    }
    return found;
  }

 private:
  static constexpr std::size_t kMostBytes = 16 * kMiB;

  std::deque<Frames> batches_;
  std::size_t bytes_ = 0;
  Time audience_until_ = -kNever;
};

}  // namespace tidelock
