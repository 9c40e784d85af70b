// The present map in the two forms that agents are sent, each made once for all of them.
#pragma once

#include <map>
#include <utility>
#include "cluster/history.hpp"
#include "cluster/patch.hpp"

namespace tidelock {

class MapPatches {
 public:
  struct Version {
    Sequence sequence = 0;
    Buffer encoded;
  };

  explicit MapPatches(Version map) : present_(std::move(map)) {}

  void follow(const Version& map) {
    if (map.sequence == present_.sequence) return;
    previous_ = std::exchange(present_, map);
    patches_.clear();
  }

  // For an agent that has the map `known`: the one to patch, which may be 0, and the patch.
  std::pair<Sequence, Buffer> from(Sequence known) {
    const Version base = known == previous_.sequence ? previous_ : Version{};
    Buffer& patch = patches_[base.sequence];
    if (patch.empty()) patch = make_patch(base.encoded, present_.encoded);
    return {base.sequence, patch};
  }

 private:
  Version previous_;
  Version present_;
  std::map<Sequence, Buffer> patches_;
};

}  // namespace tidelock
