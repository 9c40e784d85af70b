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
    Position position;
    Buffer encoded;
  };

  explicit MapPatches(Version map) : present_(std::move(map)) {}

  void follow(const Version& map) {
    if (map.position == present_.position) return;
    previous_ = std::exchange(present_, map);
    patches_.clear();
  }

  // For an agent that has the map `known`: the one to patch, if any, and the patch.
  std::pair<Position, Buffer> from(Sequence known) {
    const Version base = known == previous_.position.sequence ? previous_ : Version{};
    Buffer& patch = patches_[base.position.sequence];
    if (patch.empty()) patch = make_patch(base.encoded, present_.encoded);
    return {base.position, patch};
  }

 private:
  Version previous_;
  Version present_;
  std::map<Sequence, Buffer> patches_;
};

}  // namespace tidelock
