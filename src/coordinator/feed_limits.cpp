#include "coordinator/feed_limits.hpp"

namespace tidelock {
namespace {

constexpr double kFileBytes = LogTuning{}.file_bytes;  // A trim frees whole files.
constexpr double kCheckpointsKept = 8;
// So much is always allowed, so that the graph never waits for a feed that waits for the graph.
constexpr double kLeastLeadBytes = 8 * kMiB;
constexpr double kLeastLeadS = 0.5;

struct Room {
  double reserved_bytes = kFileBytes;
  double feed_bytes = 0;  // In each round.
};

std::vector<Room> rooms_of(const Plan& plan, const RunSteering& run) {
  std::vector<Room> rooms(plan.machines.size());
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const LogLayout& layout = plan.logs[log];
    const Ensemble& ensemble = layout.tail.ensemble;
    const Round kept = run.progress().committed(log) - std::min(run.progress().committed(log), layout.trimmed);
    const auto to_come = static_cast<double>(plan.options.retain - std::min(plan.options.retain, kept));
    for (const Holder& holder : ensemble.holders()) {
      const double bytes = ensemble.code.shard_bytes(holder.shard, layout.frame_bytes);
      if (layout.is_feed) rooms[holder.machine].feed_bytes += bytes;
      if (!layout.is_feed) rooms[holder.machine].reserved_bytes += to_come * bytes + 2 * kFileBytes;
    }
  }
  // A machine also has the snapshots of one or two others.
  std::vector<double> states(plan.machines.size());
  for (NodeId node = 0; node < plan.placement.size(); ++node)
    states[plan.placement[node]] += static_cast<double>(run.graph().nodes[node].state_bytes);
  const double state_bytes = std::ranges::max(states);
  for (Room& room : rooms) room.reserved_bytes += kCheckpointsKept * 3 * state_bytes;
  return rooms;
}

}  // namespace

std::map<LogId, Round> feed_limits(const Plan& plan, const RunSteering& run, const RunReports& reports) {
  std::map<LogId, Round> limits;
  if (plan.options.retain == kForever) return limits;
  const std::vector<Room> rooms = rooms_of(plan, run);
  const CutShape& shape = run.cuts().shape();
  // One sender may supply several feeds in step, so all that are connected go by the same front.
  std::vector<Round> fronts(shape.parts);
  for (NodeId node = 0; node < shape.part.size(); ++node)
    fronts[shape.part[node]] = std::max(fronts[shape.part[node]], run.progress().furthest[node]);

  for (LogId feed = 0; run.graph().is_feed(feed); ++feed) {
    const LogLayout& layout = plan.logs[feed];
    if (layout.tail.state != TailState::open) continue;
    auto fits = static_cast<double>(kForever);
    for (const Member& member : layout.tail.ensemble.members) {
      const std::optional<std::uint64_t> free_bytes = reports.free_bytes(member.machine);
      const Room& room = rooms[member.machine];
      // Half, since the figure is a moment old.
      if (free_bytes)
        fits = std::min(fits, (static_cast<double>(*free_bytes) - room.reserved_bytes) / room.feed_bytes / 2);
    }
    const double lead = std::max({2.0, kLeastLeadBytes / layout.frame_bytes, kLeastLeadS * plan.options.clock.rate});
    const Round front = std::max(fronts[shape.part[run.graph().log(feed).node]], layout.trimmed);
    limits[feed] = std::max(run.progress().committed(feed) + static_cast<Round>(std::max(fits, 0.0)),
                            front + static_cast<Round>(std::min(lead, static_cast<double>(kForever))));
  }
  return limits;
}

}  // namespace tidelock
