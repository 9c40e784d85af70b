// Finds out which of some feeds have samples in one committed round each, and not only flags. It reads those frames:
// status counts flags too, but may count them later than their rounds.
#pragma once

#include <list>
#include <map>
#include <set>

#include "client/cluster_view.hpp"
#include "log/frame_joiner.hpp"
#include "log/reader.hpp"

namespace tidelock {

class SampleProbe {
 public:
  // The view must have the run's plan.
  SampleProbe(ClusterView& view, const std::map<LogId, Round>& rounds) {
    for (const auto& [feed, round] : rounds) {
      LogReader& reader = readers_.emplace_back(view.access(), feed);
      reader.note_committed(round + 1);
      reader.read({round, round + 1}, [this, feed = feed, round = round](const Frames& frames) {
        if (!frames.records.empty() && !is_flagged(frames.at(round))) with_samples_.insert(feed);
        ++answers_;
      });
    }
  }
  SampleProbe(const SampleProbe&) = delete;

  bool is_done() const { return answers_ == readers_.size(); }
  const std::set<LogId>& with_samples() const { return with_samples_; }

 private:
  std::list<LogReader> readers_;
  std::size_t answers_ = 0;
  std::set<LogId> with_samples_;
};

}  // namespace tidelock
