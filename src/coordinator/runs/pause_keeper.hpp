// Takes the cluster to a pause; see cluster/pause.hpp. Nothing of this is stored before the pause itself, so the logs
// open again if the client or the coordinator dies halfway.
#pragma once

#include "cluster/map_store.hpp"
#include "core/loop.hpp"

namespace tidelock {

class PauseKeeper {
 public:
  explicit PauseKeeper(Loop& loop) : loop_(loop) {}

  // To be called in each step for as long as a client asks, once the runs have been steered. With `may_finish`, the
  // record says truly which machines are up, and no disk's plan is on its way in. Gives a refusal, or nothing.
  std::string advance(Proposal& next, bool may_finish);
  bool closes_logs() const { return step_ == Step::closing && is_wanted(); }

 private:
  enum class Step : std::uint8_t {
    unwanted,
    settling,  // Some log is being sealed. If that one cannot be, the others should not stop for it.
    closing,
  };

  bool is_wanted() const;
  void enter(Step step);

  Loop& loop_;
  Step step_ = Step::unwanted;
  Time entered_at_{};
  Time wanted_until_ = -kNever;
};

}  // namespace tidelock
