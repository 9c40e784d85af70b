// The present plan in the two forms that agents are sent, each made once for all of them.
#pragma once

#include <map>
#include <utility>

#include "cluster/patch.hpp"
#include "core/store.hpp"

namespace tidelock {

class PlanPatches {
 public:
  explicit PlanPatches(Stored plan) : present_(std::move(plan)) {}

  void follow(const Stored& plan) {
    if (plan.revision == present_.revision) return;
    previous_ = std::exchange(present_, plan);
    patches_.clear();
  }

  // For an agent that has the plan of revision `known`: the revision to patch, which may be kAbsent, and the patch.
  std::pair<Revision, Buffer> from(Revision known) {
    const Stored base = known == previous_.revision ? previous_ : Stored{};
    Buffer& patch = patches_[base.revision];
    if (patch.empty()) patch = make_patch(base.value, present_.value);
    return {base.revision, patch};
  }

 private:
  Stored previous_;
  Stored present_;
  std::map<Revision, Buffer> patches_;
};

}  // namespace tidelock
