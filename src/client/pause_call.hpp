// Has the cluster paused; see cluster/pause.hpp. The coordinator exits as soon as it has written that, so etcd answers.
#pragma once

#include "client/control_call.hpp"

namespace tidelock {

class PauseCall {
 public:
  // The view must have read etcd. Keeps trying until it is destroyed.
  explicit PauseCall(ClusterView& view)
      : view_(view),
        known_(view.cluster().sequence() - (view.cluster().phase == Phase::paused ? 1 : 0)),
        call_(view, {.verb = Verb::pause, .known = known_}, [this](Answer answer) { answer_ = std::move(answer); }) {}

  bool has_paused() const { return view_.cluster().paused_at > known_ || (answer_ && refusal().empty()); }
  // Empty unless the coordinator has given one, and the cluster goes on.
  std::string refusal() const { return answer_ ? answer_->refusal + answer_->failure : ""; }
  const std::string& last_error() const { return call_.last_error(); }

 private:
  ClusterView& view_;
  Sequence known_;  // A copy of the request that comes after this pause has ended must not begin another.
  std::optional<Answer> answer_;
  ControlCall call_;
};

}  // namespace tidelock
