// What a node leaves of one stretch, for an audit to compare with: a fingerprint of all that it wrote in each round,
// and its snapshot at the stretch's end. A record is carried and stored as a Snapshot, under a key in place of a cut.
#pragma once

#include <cstring>

#include "checkpoint/snapshot.hpp"
#include "core/round_set.hpp"
#include "graph/stretch.hpp"

namespace tidelock {

constexpr Round record_key(StretchId id) { return kForever + id; }
constexpr bool is_record_key(Round cut) { return cut > kForever; }
constexpr StretchId stretch_of(Round key) { return key - kForever; }

// A run ends in the middle of a stretch. That record has no snapshot, and goes by the last generation, since the run
// may be resumed and complete the stretch.
inline constexpr StretchId kUnfinished = kForever / 2;
constexpr StretchId unfinished_stretch(std::uint32_t generation) { return kUnfinished + generation; }

// No record from here on is wanted. Older folders may have some, which are deleted like any that are not.
inline constexpr StretchId kEndOfRecords = kUnfinished + kUnfinished / 2;

struct StretchRecord {
  Rounds rounds;        // The stretch's last ones. A node that has moved to another machine has forgotten the rest.
  Buffer fingerprints;  // Four bytes for each.
  Buffer snapshot;

  std::uint32_t fingerprint(Round round) const {
    std::uint32_t value = 0;
    std::memcpy(&value, fingerprints.data() + (round - rounds.first) * sizeof value, sizeof value);
    return value;
  }
};

// All that comes before the snapshot.
std::vector<std::byte> begin_record(Rounds rounds, std::span<const std::uint32_t> fingerprints);
Snapshot make_record(StretchId id, NodeId node, ByteView beginning, ByteView snapshot = {});
// Throws Malformed.
StretchRecord open_record(const Snapshot& record);
inline Snapshot snapshot_in(const Snapshot& record, Round cut) {
  const Buffer bytes = open_record(record).snapshot;
  return {cut, record.node, checksum(bytes.view()), bytes};
}

}  // namespace tidelock
