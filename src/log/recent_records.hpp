// The latest records of a log that somebody is following, kept by reference. Ten readers then cost no more reading and
// checking than none. A log that nobody follows keeps nothing.
#pragma once

#include <deque>

#include "log/record.hpp"

namespace tidelock {

class RecentRecords {
 public:
  // Each call's frames follow on from the last's.
  void add(const Frames& frames, Time now) {
    const std::size_t most_bytes = now <= wanted_until_ ? kMostBytes : 0;
    bytes_ += batches_.emplace_back(frames).records.size();
    for (; bytes_ > most_bytes; batches_.pop_front()) bytes_ -= batches_.front().records.size();
  }

  // About one message's worth from `wanted.first` on, or nothing if that round is not here.
  Buffers find(Rounds wanted, Time now) {
    wanted_until_ = now + 1s;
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
  Time wanted_until_ = -kNever;
};

}  // namespace tidelock
