#include "coordinator/runs/feed_limits.hpp"

#include <cmath>

#include "coordinator/facts/survey.hpp"

namespace tidelock {
namespace {

constexpr double kFileBytes = RoomAccount::kFileBytes;
constexpr double kCheckpointsKept = 8;
// So much is always allowed, so that the graph never waits for a feed that waits for the graph.
constexpr double kLeastLeadBytes = 8 * kMiB;
constexpr double kLeastLeadS = 0.5;
constexpr double kChangeOfCodeBytes = 16 * kMiB;  // For the rounds that are written under both.

// What a run needs of one machine's disk.
struct Room {
  double fixed_bytes = kFileBytes;  // For checkpoints, and for input that has been trimmed but shares a file.
  double unread_bytes = 0;          // Of the input that is there.
  double feed_bytes = 0;            // In each round.
  double output_bytes = 0;          // Likewise.
  double all_bytes = 0;             // Likewise, of all its logs, whether or not they are trimmed.
  double owed_bytes = 0;            // For the output of the input that is there.
  double most_owed_bytes = 0;       // For all the output that will ever be kept.
  double lagging_bytes = 0;         // Of input that some feeds lack, and others have got past.
  double way_back_bytes = 0;        // See add_way_back().
  double way_on_bytes = 0;          // The same rounds, in the present code.
  RoomClaim of_others;

  double left_of(double free_bytes) const {
    // On a small disk the estimate may be more than there is, and must not leave the feeds nothing.
    const double wanted_bytes = fixed_bytes + lagging_bytes + of_others.wanted_bytes;
    return free_bytes - std::max(of_others.needed_bytes, std::min(wanted_bytes, (free_bytes + unread_bytes) / 2));
  }

  // How many more rounds of input fit. An output grows only with the input, and only until it is trimmed.
  double rounds_within(double free_bytes) const {
    const double left = left_of(free_bytes);
    return std::max((left - most_owed_bytes) / feed_bytes, (left - owed_bytes) / (feed_bytes + output_bytes));
  }
};

double rounds_between(Round first, Round end) { return static_cast<double>(end - std::min(first, end)); }

// While machines are away, a feed takes more of each disk. If that filled them short of the retention, nothing would
// ever be trimmed. So it leaves what it needs, once they are back, to get as far as freeing a file.
void add_way_back(std::vector<Room>& rooms, const Plan& plan, const RunSteering& run, const RunReports& reports,
                  double file_bytes) {
  if (plan.options.retain == kForever || plan.ended()) return;
  const auto is_narrow = [k = Code::choose(true, reports.in_service()).k](const LogLayout& log) {
    return log.is_feed && !log.borrowed && log.tail.ensemble.code.k < k;
  };
  const bool is_for_want_of_room =
      reports.workers() >= reports.in_service() && reports.roomy_seats().machines() < reports.workers();
  if (is_for_want_of_room || std::ranges::none_of(plan.logs, is_narrow)) return;
  const Seats all(reports.racks(), [&](MachineId id) { return is_in_service(reports.cluster(), id); });
  const Code usual = all.code(true, reports.in_service());
  for (LogId feed = 0; run.graph().is_feed(feed); ++feed) {
    const LogLayout& log = plan.logs[feed];
    if (log.borrowed || log.tail.ensemble.code.k >= usual.k) continue;
    const auto oldest =
        std::ranges::find_if(log.sealed, [&](const Segment& each) { return each.rounds.end > log.trimmed; });
    const Rounds segment = oldest != log.sealed.end() ? oldest->rounds : Rounds{log.tail.first, kForever};
    const auto each = static_cast<double>(copy_bytes(log, usual, usual.shard_of(0), 1));
    const double in_a_file = std::max(2.0, std::floor(file_bytes / usual.k / each));
    const double rest_of_a_file = std::min(in_a_file - std::fmod(rounds_between(segment.first, log.trimmed), in_a_file),
                                           rounds_between(log.trimmed, segment.end));
    const Round end = run.progress().committed(feed);
    const double rounds = rounds_between(0, plan.options.retain) - rounds_between(log.trimmed, end) + rest_of_a_file;
    const double to_come = std::min(std::max(rounds, 1.0), rounds_between(end, plan.options.rounds));
    const Ensemble& ensemble = log.tail.ensemble;
    for (const Holder& holder : ensemble.holders()) {
      rooms[holder.machine].way_back_bytes += each * to_come;
      rooms[holder.machine].way_on_bytes +=
          static_cast<double>(copy_bytes(log, ensemble.code, holder.shard, 1)) * to_come;
    }
  }
}

std::vector<Room> rooms_of(const Plan& plan, const RunSteering& run, const RoomAccount& account) {
  std::vector<Room> rooms(plan.machines.size());
  for (MachineId id = 0; id < rooms.size(); ++id) rooms[id].of_others = account.of_others(id);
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

Round after(Round round, double rounds) {
  return std::min(kForever, round + static_cast<Round>(std::clamp<double>(rounds, 0, kForever)));
}

// How many more rounds a log's members have room for.
struct Fit {
  double beside_others = kForever;
  double beside_its_graph = kForever;  // Of a feed,
  double on_any_members = kForever;    // and the same if the fullest were replaced.
  bool gives_way = false;              // The last room is for a run that will free more.
};

double left_by_feed(MachineId id, const Room& room, double free_bytes, const RoomAccount& account) {
  const bool can_go_on = room.way_on_bytes + kLeastLeadBytes <= free_bytes;
  const bool keeps_way_back = !can_go_on && room.way_back_bytes > 0 && room.way_back_bytes <= free_bytes;
  return std::max(account.left_by_feeds(id), keeps_way_back ? room.way_back_bytes + kChangeOfCodeBytes : 0);
}

// Whether enough machines have room for so many more rounds. Then the run goes round the others as they fill.
bool can_go_round(double rounds, const Plan& plan, const std::vector<Room>& rooms, const RunReports& reports,
                  const RoomAccount& account) {
  const double bytes = rounds * std::ranges::max_element(rooms, {}, &Room::all_bytes)->all_bytes;
  const Seats roomy(reports.racks(), [&](MachineId id) {
    if (!reports.takes_work(id) || reports.short_of_disk(id)) return false;
    const auto free_bytes = static_cast<double>(reports.free_bytes(id).value_or(0));
    return free_bytes - bytes >=
           std::max(left_by_feed(id, rooms[id], free_bytes, account), account.left_for_waiting(id));
  });
  return std::ranges::all_of(plan.logs, [&](const LogLayout& log) {
    return log.borrowed || roomy.can_open(log.is_irreplaceable(), reports.in_service());
  });
}

Fit fit_of(const LogLayout& log, const std::vector<Room>& rooms, const RunReports& reports,
           const RoomAccount& account) {
  Fit fit;
  for (const Member& member : log.tail.ensemble.members) {
    const std::optional<std::uint64_t> free_bytes = reports.free_bytes(member.machine);
    if (!free_bytes) continue;
    const Room& room = rooms[member.machine];
    const double left = log.is_feed ? left_by_feed(member.machine, room, static_cast<double>(*free_bytes), account)
                                    : account.left_by_outputs(member.machine);
    if (left > 0)
      fit.beside_others = std::min(fit.beside_others, (static_cast<double>(*free_bytes) - left) / room.all_bytes);
    if (!log.is_feed) continue;
    const double most_free = account.room_in_place_of(member.machine, log);
    fit.on_any_members = std::min(fit.on_any_members, room.rounds_within(most_free));
    fit.beside_its_graph = std::min(fit.beside_its_graph, fit.on_any_members);
    if (const double waiting = account.left_for_waiting(member.machine); waiting > 0) {
      const double rounds = (static_cast<double>(*free_bytes) - waiting) / room.all_bytes;
      fit.beside_its_graph = std::min(fit.beside_its_graph, rounds);
    }
    fit.gives_way |= most_free < kFileBytes && room.of_others.spare_bytes > std::max(kFileBytes, room.unread_bytes);
  }
  return fit;
}

}  // namespace

FeedLimits feed_limits(const Plan& plan, const RunSteering& run, const RunReports& reports,
                       const RoomAccount& account) {
  FeedLimits limits;
  std::vector<Room> rooms = rooms_of(plan, run, account);
  add_way_back(rooms, plan, run, reports, account.file_bytes());
  const double rate = plan.options.clock.rate > 0 ? plan.options.clock.rate : run.graph().rate;
  const CutShape& shape = run.cuts().shape();
  // One sender may supply several feeds in step, so all that are connected go by the same front.
  std::vector<Round> fronts(shape.parts);
  for (NodeId node = 0; node < shape.part.size(); ++node)
    fronts[shape.part[node]] = std::max(fronts[shape.part[node]], run.progress().furthest[node]);

  double lacking_rounds = 0;  // Some member has no room for so many, though other machines may have.
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const LogLayout& layout = plan.logs[log];
    if (layout.borrowed) continue;
    const Fit fit = fit_of(layout, rooms, reports, account);
    const double fewest = std::max(0.0, std::min(fit.beside_others, fit.beside_its_graph));
    if (layout.is_feed && rate > 0 && fewest < static_cast<double>(kForever))
      limits.seconds_of_room = std::min(fewest / rate, limits.seconds_of_room.value_or(fewest / rate));
    const double rounds_to_trim = std::max({2.0, kLeastLeadBytes / layout.frame_bytes, RoomAccount::kTrimLagS * rate});
    const double patience_s = plan.state == RunState::failed_but_logging ? to_seconds(RunSteering::kRoomPatience) : 0;
    const double soon = rounds_to_trim + patience_s * rate;
    limits.are_near |= fit.on_any_members < soon;
    if (layout.is_feed && fewest < soon) lacking_rounds = std::max(lacking_rounds, soon);
    if (layout.tail.state != TailState::open && !plan.expects_more(log)) continue;

    const Round committed = run.progress().committed(log);
    const double lead = std::max({2.0, kLeastLeadBytes / layout.frame_bytes, kLeastLeadS * plan.options.clock.rate});
    const Round front = std::max(fronts[shape.part[run.graph().log(log).node]], layout.trimmed);
    const Round for_graph =
        fit.gives_way ? committed
                      : std::max(after(committed, fit.beside_its_graph / account.shares()), after(front, lead));
    const Round for_others = after(committed, fit.beside_others / account.shares());
    limits.ends[log] = std::min(for_graph, for_others);
    if (for_others < for_graph || fit.beside_others < account.shares()) limits.for_others.insert(log);
  }
  limits.are_near |= lacking_rounds > 0 && !can_go_round(lacking_rounds, plan, rooms, reports, account);
  return limits;
}

}  // namespace tidelock
