// What the commands that see an observation through share.
#pragma once

#include "cli/common/progress_line.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/os/limits.hpp"

namespace tidelock::cli {

// For a whole cluster on this machine. Throws Failure.
inline void require_room(const Graph& graph, std::size_t machines) {
  constexpr std::size_t kProcessBytes = 2 * kMiB;
  std::uint64_t bytes = (graph.nodes.size() + 8 * machines) * kProcessBytes;
  for (const NodeSpec& node : graph.nodes) bytes += 3 * node.state_bytes;  // It, and a checkpoint on two machines.
  for (const LinkSpec& link : graph.links) bytes += std::uint64_t{link.bound} * link.frame_bytes;
  require_memory(bytes);
  require_descriptors(256 + 2 * machines + 4 * (graph.nodes.size() + graph.log_count()) / machines);
}

// For a cluster that is about to be ended. Its folders can be read without this, but then have to be searched for the
// outputs' ends.
inline void await_seals(ClientSession& session, Status& status) {
  for (const Time deadline = session.loop().now() + 5s;
       !(status.on_disks && status.problems.empty()) && session.loop().now() < deadline;) {
    // A recovery's says nothing of the run, and a resumption by somebody else does not undo its end.
    if (Status latest = session.ask({}); latest.state >= RunState::done) status = std::move(latest);
  }
}

// Keeps `status` up to date until the observation ends.
inline void watch_until_ended(ClientSession& session, Status& status) {
  ProgressLine progress;
  Phase phase = Phase::normal;
  while (status.state == RunState::starting || status.state == RunState::running) {
    session.run_until([&] { return session.view().hurry(), session.view().plan().ended(); }, 500ms);
    Status latest = session.ask({}, kNever);
    if (std::exchange(phase, latest.phase) == Phase::normal && phase == Phase::suspended)
      fmt::print(stderr, "{}\n", kNeedsRecovery);
    if (phase != Phase::normal) continue;  // It says nothing true of the run.
    status = std::move(latest);
    progress.show(status, session.loop().now());
  }
}

}  // namespace tidelock::cli
