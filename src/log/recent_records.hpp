// The latest records of a log, kept by reference, so that whoever follows it costs no reading and checking.
// Normally a record stays only as long as its head wants it. For an audience of read-only clients, who may lag, more
// stay.
#pragma once

#include <deque>

#include "log/record.hpp"

namespace tidelock {

class RecentRecords {
 public:
  explicit RecentRecords(std::size_t most_bytes) : most_bytes_(most_bytes) {}

  std::size_t most_bytes() const { return most_bytes_; }
  bool is_overfull() const { return bytes_ > most_bytes_; }
  // Each call's frames follow on from the last's.
  void add(const Frames& frames) { bytes_ += batches_.emplace_back(frames).records.size(); }
  Round first() const { return batches_.empty() ? kForever : batches_.front().first; }
  Round end() const { return batches_.empty() ? 0 : batches_.back().end(); }

  // Drops the rounds from `end` on.
  void truncate(Round end) {
    while (this->end() > end) {
      const Frames last = batches_.back();
      batches_.pop_back();
      bytes_ -= last.records.size();
      if (last.first < end) add({last.first, last.format, last.format.slice(last.records, 0, end - last.first)});
    }
  }

  // Takes over an earlier epoch's records, which end where this one's begin.
  void inherit(RecentRecords earlier) {
    batches_.insert(batches_.begin(), earlier.batches_.begin(), earlier.batches_.end());
    bytes_ += earlier.bytes_;
    rewinds_to_ = earlier.rewinds_to_;
  }

  void note_rewind_point(Round round) { rewinds_to_ = round; }
  void note_audience(Time now) { audience_until_ = now + 1s; }

  // Only the rounds from `needed_from` on may take more than most_bytes().
  void shed(Round wanted_from, Round needed_from, Time now) {
    const std::size_t least_bytes = now <= audience_until_ ? kAudienceBytes : 0;
    while (bytes_ > std::min(least_bytes, most_bytes_) &&
           batches_.front().end() <= (bytes_ > most_bytes_ ? needed_from : std::min(wanted_from, rewinds_to_))) {
      bytes_ -= batches_.front().records.size();
      batches_.pop_front();
    }
  }

  // About one message's worth from `wanted.first` on, or nothing if that round is not here.
  Buffers find(Rounds wanted) const {
    Buffers found;
    auto batch = std::ranges::upper_bound(batches_, wanted.first, {}, &Frames::end);
    if (batch == batches_.end() || batch->first > wanted.first) return found;
    // A writer's batch may be larger than that, and is not worth two messages.
    const Round batch_end = std::min(batch->end(), wanted.first + batch->format.fit(2 * kLogBatchBytes));
    wanted.end = std::min(wanted.end, std::max(batch_end, wanted.first + batch->format.fit(kLogBatchBytes)));
    for (; batch != batches_.end() && !wanted.empty(); wanted.first = (batch++)->end()) {
      found.push_back(batch->format.slice(batch->records, wanted.first - batch->first, wanted.count()));
    }
    return found;
  }

 private:
  static constexpr std::size_t kAudienceBytes = 16 * kMiB;

  std::size_t most_bytes_;
  std::deque<Frames> batches_;
  std::size_t bytes_ = 0;
  Round rewinds_to_ = kForever;
  Time audience_until_ = -kNever;
};

}  // namespace tidelock
