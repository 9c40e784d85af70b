#include "agent/snapshots/checkpoint_room.hpp"

#include <numeric>

namespace tidelock {
namespace {

constexpr std::uint64_t kCopies = 2;
constexpr std::uint64_t kMostCopies = 4;  // Of one that stands in for trimmed input.

std::uint64_t sealed_bytes(const Plan& plan, MachineId self) {
  std::uint64_t bytes = 0;
  for (const LogLayout& log : plan.logs) {
    for (const Segment& segment : log.sealed) {
      const auto own = std::ranges::find(segment.holders, self, &Holder::machine);
      if (own == segment.holders.end()) continue;
      bytes += log.kept(segment.rounds).count() * segment.code.shard_bytes(own->shard, log.frame_bytes);
    }
  }
  return bytes;
}

// The most that the logs which are written here keep, with a file each of rounds that have been trimmed.
double retained_bytes(const Plan& plan, MachineId self, std::uint64_t file_bytes) {
  const auto rounds = static_cast<double>(plan.options.retain);
  double bytes = 0;
  for (const LogLayout& log : plan.logs) {
    const Code code = log.tail.ensemble.code;
    if (log.tail.ensemble.includes(self))
      bytes += rounds * code.shard_bytes(code.shard_of(0), log.frame_bytes) + static_cast<double>(file_bytes) / code.k;
  }
  return bytes;
}

}  // namespace

CheckpointRoom::CheckpointRoom(const std::vector<FileInfo>& log_files, std::uint64_t file_bytes)
    : file_bytes_(file_bytes) {
  for (const FileInfo& file : log_files) found_bytes_ += file.size;
}

// Any machine may come to have the copies of any others.
void CheckpointRoom::follow(const Plan& plan, const Graph& graph, MachineId self, std::uint64_t free_bytes) {
  if (!is_wanted_) first_free_bytes_ = free_bytes;
  is_wanted_ = is_logging(plan.state) && plan.has_started() && plan.options.is_original() &&
               self < plan.machines.size() && plan.machines[self].cores > 0;
  if (!is_wanted_) return;
  if (!shape_) {
    shape_ = cut_shape(graph);
    snapshot_bytes_ = snapshot_bytes(graph, *shape_);
    for (LogId log = 0; log < graph.log_count(); ++log) parts_of_logs_.push_back(shape_->part[graph.log(log).node]);
  }
  std::vector<std::uint64_t> by_machine(plan.machines.size());
  for (NodeId node = 0; node < plan.placement.size(); ++node) by_machine[plan.placement[node]] += snapshot_bytes_[node];
  const std::uint64_t copies = plan.options.retain == kForever ? kCopies : kMostCopies;
  share_bytes_ = std::min(copies * std::ranges::max(by_machine), std::reduce(by_machine.begin(), by_machine.end()));
  for_logs_bytes_ = first_free_bytes_ / 2;
  if (plan.options.retain != kForever)
    for_logs_bytes_ = static_cast<std::uint64_t>(
        std::min(static_cast<double>(for_logs_bytes_), retained_bytes(plan, self, file_bytes_)));
  // An agent that is restarted on a full disk must have its room back before the seals, or other writes will take it.
  Round trimmed = 0;
  for (const LogLayout& log : plan.logs) trimmed += log.trimmed;
  if (std::exchange(trimmed_, trimmed).value_or(trimmed) != trimmed) found_bytes_ = 0;
  log_bytes_ = std::max(found_bytes_, sealed_bytes(plan, self));
}

// The logs are left what their retention needs, up to half of the disk, and enough to fill a file, or no trim could
// free anything. A run that is refused takes its checkpoints as they fit.
RoomRequest CheckpointRoom::request(std::uint64_t seen_bytes, std::uint64_t stored_bytes) const {
  if (!is_wanted_) return {};
  const std::uint64_t for_logs = std::max(file_bytes_, for_logs_bytes_);
  const std::uint64_t one = std::max(share_bytes_, seen_bytes);
  const std::uint64_t used = std::min(one, stored_bytes);
  return {2 * one, for_logs - std::min(for_logs, log_bytes_), used, std::min(one, stored_bytes - used)};
}

void CheckpointRoom::obey(const std::vector<CutDirective>& cuts, const Plan& plan) {
  awaited_.clear();
  if (!shape_ || cuts.size() != shape_->parts) return;
  for (LogId log = 0; log < plan.logs.size() && plan.options.retain != kForever; ++log) {
    const CutDirective& cut = cuts[parts_of_logs_[log]];
    const bool frees_room = cut.keep_from > 0 || cut.saving >= file_bytes_ / plan.logs[log].frame_bytes;
    if (frees_room && (cut.is_pressing || plan.logs[log].trimmed >= cut.keep_from))
      awaited_.emplace(parts_of_logs_[log], cut.saving);
  }
}

bool CheckpointRoom::is_for(const SnapshotOrder& order) const {
  return shape_ && std::ranges::any_of(order.nodes, [&](NodeId node) {
           return node < shape_->part.size() && awaited_.contains({shape_->part[node], order.cut});
         });
}

}  // namespace tidelock
