// A pause lets every agent change its release or its key at once, while the receivers bridge the time.
//
//   serving   The record is in its normal phase, and names the wire of the agents that serve.
//   closing   For as long as a client asks for it, the coordinator opens no log (coordinator/runs/pause_keeper).
//   paused    Every log has a final end in etcd. Agents that have served exit, and those that start keep a vigil
//             (agent/session/vigil), until a client writes the normal phase and its own wire (client/resumption).
//
// See journal/observatory/a-pause-for-an-upgrade.md.
#pragma once

#include <fmt/format.h>

#include "cluster/cluster_map.hpp"

namespace tidelock {

inline constexpr const char* kIsPaused = "the cluster is paused; `tidelock pause --undo` lets it go on";

// Empty unless a program of that wire must write nothing, to etcd or to its folder.
inline std::string why_barred(const ClusterRecord& record, std::uint8_t wire_version) {
  if (record.phase == Phase::paused) return kIsPaused;
  if (record.wire_version == 0 || record.wire_version == wire_version) return {};
  return fmt::format(
      "the cluster has wire version {} and this program {}; install one release everywhere, and if that is this one, "
      "give its `tidelock pause --undo`",
      record.wire_version, wire_version);
}

// To an agent's control lane. One that has that name, and keeps its vigil over that very record, sends it back.
struct AskReady {
  static constexpr std::uint8_t kType = 7;
  std::string machine;
  Position record;
  TL_FIELDS(machine, record)
};

}  // namespace tidelock
