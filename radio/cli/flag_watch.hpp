// Tells a feed's supplier whether its head is about to flag it. Status calls the feed silent a whole StandIn::kTrail
// before the first flags.
#pragma once

#include <atomic>

#include "client/control_call.hpp"

namespace tidelock::cli {

class FlagWatch {
 public:
  static constexpr Duration kPeriod = 200ms;  // Of both calls.

  explicit FlagWatch(std::string feed) : feed_(std::move(feed)) {}

  // It asks the coordinator only while somebody keeps asking. `call` must not outlive the view.
  void look(ClusterView& view, std::optional<ControlCall>& call);
  // On any thread. It also ends if nobody answers, since only this host may be cut off from the coordinator.
  bool is_spared();

 private:
  std::string feed_;
  std::atomic<bool> is_asked_;
  std::atomic<std::uint64_t> unanswered_;
};

}  // namespace tidelock::cli
