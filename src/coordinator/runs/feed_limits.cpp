#include "coordinator/runs/feed_limits.hpp"

namespace tidelock {
namespace {

constexpr double kFileBytes = LogTuning{}.file_bytes;  // A trim frees whole files.
constexpr double kCheckpointsKept = 8;
// So much is always allowed, so that the graph never waits for a feed that waits for the graph.
constexpr double kLeastLeadBytes = 8 * kMiB;
constexpr double kLeastLeadS = 0.5;

// What a run needs of one machine's disk.
struct Room {
  double fixed_bytes = kFileBytes;  // For checkpoints, and for input that has been trimmed but shares a file.
  double unread_bytes = 0;          // Of the input that is there.
  double feed_bytes = 0;            // In each round.
  double output_bytes = 0;          // Likewise.
  double all_bytes = 0;             // Likewise, of all its logs, whether or not they are trimmed.
  double owed_bytes = 0;            // For the output of the input that is there.
  double most_owed_bytes = 0;       // For all the output that will ever be kept.
  double input_to_come_bytes = 0;   // Before its feeds are trimmed as fast as they grow.
  double lagging_bytes = 0;         // The part of that which some feeds lack, and others have got past.
  double of_others_bytes = 0;       // What other runs need.

  double left_of(double free_bytes) const {
    // On a small disk the estimate may be more than there is, and must not leave the feeds nothing.
    return free_bytes - std::min(fixed_bytes + lagging_bytes + of_others_bytes, (free_bytes + unread_bytes) / 2);
  }

  // How many more rounds of input fit. An output grows only with the input, and only until it is trimmed.
  double rounds_within(double free_bytes) const {
    const double left = left_of(free_bytes);
    return std::max((left - most_owed_bytes) / feed_bytes, (left - owed_bytes) / (feed_bytes + output_bytes));
  }
};

double rounds_between(Round first, Round end) { return static_cast<double>(end - std::min(first, end)); }

std::vector<Room> rooms_of(const Plan& plan, const RunSteering& run) {
  std::vector<Room> rooms(plan.machines.size());
  Round fed_end = 0;
  for (LogId feed = 0; run.graph().is_feed(feed); ++feed) fed_end = std::max(fed_end, run.progress().committed(feed));
  double rounds_in_a_file = kFileBytes;  // Of the widest feed.
  for (LogId feed = 0; run.graph().is_feed(feed); ++feed)
    rounds_in_a_file = std::min(rounds_in_a_file, kFileBytes / plan.logs[feed].frame_bytes);
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const LogLayout& layout = plan.logs[log];
    if (layout.borrowed) continue;
    const Ensemble& ensemble = layout.tail.ensemble;
    const Round end = run.progress().committed(log);
    const double until_trimmed =
        std::max(0.0, rounds_between(0, plan.options.retain) - rounds_between(layout.trimmed, end));
    const double to_come =
        std::min(until_trimmed + 2 * kFileBytes / layout.frame_bytes, rounds_between(end, plan.options.rounds));
    for (const Holder& holder : ensemble.holders()) {
      const double bytes = ensemble.code.shard_bytes(holder.shard, layout.frame_bytes);
      Room& room = rooms[holder.machine];
      room.all_bytes += bytes;
      if (layout.is_feed) {
        room.feed_bytes += bytes;
        room.unread_bytes += bytes * rounds_between(run.progress().furthest[run.graph().log(log).node], end);
        if (plan.options.retain == kForever) continue;
        room.input_to_come_bytes += bytes * to_come;
        room.lagging_bytes += bytes * std::min(to_come, rounds_between(end, fed_end));
      } else if (plan.options.retain == kForever) {  // Input comes first, but for room to get a whole file trimmed.
        room.fixed_bytes += std::min(kFileBytes, bytes * rounds_in_a_file);
      } else {
        room.output_bytes += bytes;
        room.owed_bytes += bytes * std::min(to_come, rounds_between(end, fed_end));
        room.most_owed_bytes += bytes * to_come;
      }
    }
  }
  // A machine also has the snapshots of one or two others.
  std::vector<double> states(plan.machines.size());
  for (NodeId node = 0; node < plan.placement.size(); ++node)
    states[plan.placement[node]] += static_cast<double>(run.graph().nodes[node].state_bytes);
  const double state_bytes = std::ranges::max(states);
  for (Room& room : rooms) room.fixed_bytes += kCheckpointsKept * 3 * state_bytes;
  return rooms;
}

// The free bytes of the machines that take work, the most first.
std::vector<std::uint64_t> roomiest_first(const Plan& plan, const RunReports& reports) {
  std::vector<std::uint64_t> all;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (reports.takes_work(id)) all.push_back(reports.free_bytes(id).value_or(0));
  }
  std::ranges::sort(all, std::greater());
  all.resize(std::max(all.size(), Code::kMirrors));
  return all;
}

// A member whose disk fills is replaced, so it holds the feed back only if too few others have more room.
std::uint64_t room_elsewhere(const LogLayout& feed, const std::vector<std::uint64_t>& roomiest) {
  return roomiest[std::min<std::size_t>(feed.tail.ensemble.code.w, Code::kMirrors) - 1];
}

// A guest's logs stop short of what the other runs need. A retention that is far too long for the disks is no need.
double room_for_guests(double free_bytes, double of_others_bytes) {
  return free_bytes - kFileBytes - (of_others_bytes < 2 * free_bytes ? of_others_bytes : 0);
}

// Every open run may be given the same room, and the figure is a moment old.
double shares_of_room(const RunReports& reports) { return static_cast<double>(reports.cluster().open.size() + 1); }

std::map<LogId, Round> guest_limits(const Plan& plan, const RunSteering& run, const RunReports& reports,
                                    const std::vector<Room>& rooms, double shares) {
  std::map<LogId, Round> limits;
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    if (plan.logs[log].tail.state != TailState::open) continue;
    auto fits = static_cast<double>(kForever);
    for (const Member& member : plan.logs[log].tail.ensemble.members) {
      if (!reports.free_bytes(member.machine)) continue;
      const auto free_bytes = static_cast<double>(*reports.free_bytes(member.machine));
      const Room& room = rooms[member.machine];
      fits = std::min(fits, room_for_guests(free_bytes, room.of_others_bytes) / (room.all_bytes * shares));
    }
    limits[log] = std::min(kForever, run.progress().committed(log) + static_cast<Round>(std::max(fits, 0.0)));
  }
  return limits;
}

}  // namespace

RoomClaims claims_of(const Plan& plan, const RunSteering& run) {
  RoomClaims claims;
  if (plan.state != RunState::running || plan.options.retain == kForever || plan.options.guest) return claims;
  for (const Room& room : rooms_of(plan, run))
    claims.push_back({room.most_owed_bytes + room.input_to_come_bytes, room.unread_bytes});
  return claims;
}

void add_claims(RoomClaims& total, const RoomClaims& more, double times) {
  total.resize(std::max(total.size(), more.size()));
  for (std::size_t id = 0; id < more.size(); ++id) {
    total[id].needed_bytes += times * more[id].needed_bytes;
    total[id].spare_bytes += times * more[id].spare_bytes;
  }
}

// Room comes and goes by whole files, so a disk that was left must have gained more than that.
MachineSet disks_to_go_round(const Plan& plan, const RunReports& reports, RoomClaims of_others,
                             const MachineSet& before) {
  if (!plan.options.guest || plan.ended()) return {};
  of_others.resize(plan.machines.size());
  double least_bytes = kLeastLeadBytes;
  for (const LogLayout& log : plan.logs) least_bytes += log.borrowed ? 0 : shares_of_room(reports) * log.frame_bytes;
  MachineSet tight = MachineSet::where(plan.machines.size(), [&](MachineId id) {
    const std::optional<std::uint64_t> free_bytes = reports.free_bytes(id);
    return free_bytes && room_for_guests(static_cast<double>(*free_bytes), of_others[id].needed_bytes) <
                             least_bytes + (before.contains(id) ? 2 * kFileBytes : 0);
  });
  const Seats others(reports.racks(), [&](MachineId id) {
    return reports.takes_work(id) && !reports.short_of_disk(id) && !tight.contains(id);
  });
  return others.can_open(false, reports.in_service()) ? tight : MachineSet{};
}

std::map<LogId, Round> feed_limits(const Plan& plan, const RunSteering& run, const RunReports& reports,
                                   RoomClaims of_others) {
  std::map<LogId, Round> limits;
  std::vector<Room> rooms = rooms_of(plan, run);
  of_others.resize(rooms.size());
  for (MachineId id = 0; id < rooms.size(); ++id) rooms[id].of_others_bytes = of_others[id].needed_bytes;
  const double shares = shares_of_room(reports);
  if (plan.options.guest) return guest_limits(plan, run, reports, rooms, shares);
  const std::vector<std::uint64_t> roomiest = roomiest_first(plan, reports);
  const CutShape& shape = run.cuts().shape();
  // One sender may supply several feeds in step, so all that are connected go by the same front.
  std::vector<Round> fronts(shape.parts);
  for (NodeId node = 0; node < shape.part.size(); ++node)
    fronts[shape.part[node]] = std::max(fronts[shape.part[node]], run.progress().furthest[node]);

  for (LogId feed = 0; run.graph().is_feed(feed); ++feed) {
    const LogLayout& layout = plan.logs[feed];
    if (layout.tail.state != TailState::open) continue;
    const std::uint64_t elsewhere = room_elsewhere(layout, roomiest);
    auto fits = static_cast<double>(kForever);
    bool gives_way = false;
    for (const Member& member : layout.tail.ensemble.members) {
      const std::optional<std::uint64_t> free_bytes = reports.free_bytes(member.machine);
      if (!free_bytes) continue;
      const auto most_free = static_cast<double>(std::max(*free_bytes, elsewhere));
      const Room& room = rooms[member.machine];
      fits = std::min(fits, room.rounds_within(most_free) / shares);
      // The last room is for a run that will free more.
      const double spare_bytes = of_others[member.machine].spare_bytes;
      gives_way |= most_free < kFileBytes && spare_bytes > std::max(kFileBytes, room.unread_bytes);
    }
    if (gives_way) {
      limits[feed] = run.progress().committed(feed);
      continue;
    }
    const double lead = std::max({2.0, kLeastLeadBytes / layout.frame_bytes, kLeastLeadS * plan.options.clock.rate});
    const Round front = std::max(fronts[shape.part[run.graph().log(feed).node]], layout.trimmed);
    limits[feed] = std::max(run.progress().committed(feed) + static_cast<Round>(std::max(fits, 0.0)),
                            front + static_cast<Round>(std::min(lead, static_cast<double>(kForever))));
  }
  return limits;
}

std::optional<double> seconds_of_room(const Plan& plan, const RunSteering& run, const RunReports& reports) {
  const std::vector<Room> rooms = rooms_of(plan, run);
  const std::vector<std::uint64_t> roomiest = roomiest_first(plan, reports);
  std::vector<double> rounds;
  for (LogId feed = 0; run.graph().is_feed(feed); ++feed) {
    for (const Member& member : plan.logs[feed].tail.ensemble.members) {
      const std::optional<std::uint64_t> free_bytes = reports.free_bytes(member.machine);
      if (!free_bytes || plan.logs[feed].borrowed) continue;
      const std::uint64_t most_free = std::max(*free_bytes, room_elsewhere(plan.logs[feed], roomiest));
      rounds.push_back(rooms[member.machine].rounds_within(static_cast<double>(most_free)));
    }
  }
  const double rate = plan.options.clock.rate > 0 ? plan.options.clock.rate : run.graph().rate;
  if (rounds.empty() || rate == 0) return std::nullopt;
  return std::max(0.0, std::ranges::min(rounds)) / rate;
}

}  // namespace tidelock
