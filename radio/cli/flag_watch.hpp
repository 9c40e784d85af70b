// Tells a feed's supplier whether the attendant is about to flag it. That notes whom it flags in the plan, a whole
// Attendant::kTrail before the first flags.
#pragma once

#include <atomic>

#include "client/cluster_view.hpp"
#include "radio/correlator/correlator.hpp"

namespace tidelock::cli {

class FlagWatch {
 public:
  static constexpr Duration kPeriod = 200ms;  // Of both calls.

  FlagWatch(radio::Correlator correlator, std::vector<std::string> feeds)
      : correlator_(std::move(correlator)), feeds_(std::move(feeds)) {}

  // It reads the plan only while somebody keeps asking.
  void look(ClusterView& view);
  // On any thread. It also ends if the plan cannot be read, since only this host may be cut off from etcd.
  bool is_spared();

 private:
  bool is_noted_in(const Plan& plan) const;

  radio::Correlator correlator_;
  std::vector<std::string> feeds_;
  std::atomic<bool> is_asked_;
  std::atomic<std::uint64_t> unanswered_;
};

}  // namespace tidelock::cli
