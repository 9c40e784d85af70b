// Snapshots of one cut, as one file or one transfer: an index with its size and checksum, then the snapshots.
#pragma once

#include <vector>

#include "checkpoint/snapshot.hpp"
#include "core/machine.hpp"

namespace tidelock {

Buffers make_bundle(RunId run, const std::vector<Snapshot>& snapshots);
// Can check a bundle as it arrives, so that the work is never all done at once.
class BundleReader {
 public:
  explicit BundleReader(RunId run) : run_(run) {}

  void check(ByteView so_far);
  // The sound snapshots, if the bundle is of this run. Damage costs only what it touches.
  std::vector<Snapshot> snapshots(const Buffer& bundle);

 private:
  struct Place {
    Snapshot snapshot;
    std::uint64_t size = 0;
    std::size_t offset = 0;
    bool sound = false;
  };
  void read_index(ByteView so_far);

  RunId run_;
  std::vector<Place> places_;
  std::size_t next_ = 0;   // The snapshot that is being checked,
  std::size_t start_ = 0;  // where it starts,
  std::size_t checked_ = 0;
  std::uint32_t sum_ = ~0U;  // and its checksum up to there.
};

inline std::vector<Snapshot> open_bundle(RunId run, const Buffer& bundle) {
  return BundleReader(run).snapshots(bundle);
}

}  // namespace tidelock
