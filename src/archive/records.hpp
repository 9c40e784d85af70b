// An archive's checkpoints and fingerprints, in their files.
//
// What a cluster can find of these depends on which machines are up, so two workers may write different ones. A file's
// name therefore has part of its hash, and neither replaces the other's.
#pragma once

#include <array>

#include "archive/archive.hpp"
#include "checkpoint/snapshot.hpp"
#include "graph/cut.hpp"

namespace tidelock::archive {

// A checkpoint with no snapshots is the start of the observation.
void write_checkpoint(Files& files, std::vector<Round> cuts, std::vector<Snapshot> snapshots, Records& records);
// The snapshots of the nodes that do not start from round 0. Throws BadInput.
std::vector<Snapshot> snapshots_of(const Archive& archive, const Graph& graph, const Checkpoint& checkpoint);

struct NodeFingerprints {
  NodeId node = 0;
  Round first = 0;
  Buffer sums;

  Rounds rounds() const { return {first, first + sums.size() / kSumBytes}; }
};

void write_fingerprints(Files& files, std::vector<NodeFingerprints> nodes, Records& records);

// Raises each node's entry to where its fingerprints end, or to `end`. It reads only the files that could do so.
void raise_to_fingerprints(const Archive& archive, Round end, std::vector<Round>& reached);

// Holds only the files of the round that it is at.
class FingerprintReader {
 public:
  explicit FingerprintReader(const Archive& archive);

  void go_to(Round round);  // Never back. Throws BadInput.
  std::optional<std::uint32_t> of(NodeId node) const;

 private:
  const Archive& archive_;
  std::multimap<Round, const Fingerprints*> unread_;               // By first round.
  std::multimap<Round, std::map<NodeId, NodeFingerprints>> held_;  // By end.
  Round round_ = 0;
};

std::uint32_t sum_in(ByteView sums, std::size_t index);
std::array<std::byte, kDigestBytes> digest_of(ByteView frame);

}  // namespace tidelock::archive
