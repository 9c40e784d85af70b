// A run frees room by trimming, and trims only up to a checkpoint that is on disk. So from its submission on, each
// machine keeps room for two, the last and the next, and the logs stop short of that. What is not in use goes only to
// a checkpoint for which trimming waits. That lets the last one go, which makes room for the next again.
#pragma once

#include <set>

#include "cluster/directive.hpp"
#include "cluster/plan.hpp"
#include "core/disk.hpp"
#include "graph/cut.hpp"

namespace tidelock {

class CheckpointRoom {
 public:
  // `log_files` are the run's, as this agent finds them. A trim frees whole ones, of `file_bytes`.
  CheckpointRoom(const std::vector<FileInfo>& log_files, std::uint64_t file_bytes);

  void follow(const Plan& plan, const Graph& graph, MachineId self, std::uint64_t free_bytes);
  // `seen_bytes` is what this machine has had of a checkpoint, since a stage need not declare its state.
  // `stored_bytes` is what its disk has now, of all of them.
  RoomRequest request(std::uint64_t seen_bytes, std::uint64_t stored_bytes) const;
  void obey(const std::vector<CutDirective>& cuts, const Plan& plan);
  bool is_for(const SnapshotOrder& order) const;

 private:
  std::uint64_t file_bytes_;
  std::optional<CutShape> shape_;
  std::vector<std::uint64_t> snapshot_bytes_;  // By node.
  std::vector<PartId> parts_of_logs_;
  bool is_wanted_ = false;
  std::uint64_t share_bytes_ = 0;       // The most that this machine expects to have of one checkpoint.
  std::uint64_t first_free_bytes_ = 0;  // When the room came to be wanted.
  std::uint64_t for_logs_bytes_ = 0;    // What they are left of that.
  std::uint64_t log_bytes_ = 0;         // Of the sealed segments that are here.
  std::uint64_t found_bytes_ = 0;       // Of those files, until the logs are next trimmed.
  std::optional<Round> trimmed_;        // The sum over the logs.
  std::set<std::pair<PartId, Round>> awaited_;
};

}  // namespace tidelock
