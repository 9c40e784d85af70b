// What the coordinator tells an agent.
#pragma once

#include "checkpoint/stretch_store.hpp"
#include "cluster/plan_file.hpp"
#include "cluster/shown_counts.hpp"
#include "core/sane_time.hpp"

namespace tidelock {

// The body is a patch that gives the map. Every machine gets every map, and a failure changes little of one.
struct MapUpdate {
  static constexpr std::uint8_t kType = 2;
  Sequence sequence = 0;
  Position base;  // Of the map to patch; with none, the patch has it all.
  Revision revision = kAbsent;
  TL_FIELDS(sequence, base, revision)
};

// Have these snapshots in memory, and perhaps on disk.
struct SnapshotOrder {
  Round cut = 0;
  MachineId source = 0;
  std::vector<NodeId> nodes;
  bool lent = false;  // That machine has them in records: in a re-run, those of the run that it repeats.
  bool on_disk = false;
  TL_FIELDS(cut, source, nodes, lent, on_disk)
};

// Where some records of stretches are.
struct Shelf : StoredStretches {
  MachineId machine = 0;
  TL_FIELDS(nodes, stretches, machine)
  bool operator==(const Shelf&) const = default;

  bool has(StretchId id, NodeId node) const {
    return stretches.covers({id, id + 1}) && std::ranges::binary_search(nodes, node);
  }
};

struct CutDirective {
  Round period = 0;  // Take a snapshot at each multiple, unless this is 0,
  Round take = 0;    // or only at this one.
  Round keep_from = 0;
  std::vector<Round> retained;     // Earlier cuts to keep all the same, in order.
  Round held = 0;                  // Those between `keep_from` and this have been overtaken,
  Round saving = 0;                // but for this one.
  std::uint32_t most_pending = 0;  // Of the later ones. If there are more,
  std::vector<Round> thinned;      // these go.
  bool is_pressing = false;        // Full disks stop the logs, so the one that is being saved may take the kept room.
  TL_FIELDS(period, take, keep_from, retained, held, saving, most_pending, thinned, is_pressing)

  bool is_pending(Round cut) const { return cut > std::max(held, keep_from); }
  // What is on disk goes only once a later cut is safe. A new coordinator may not yet know that it is all there is.
  bool keeps(Round cut, bool on_disk) const {
    if (cut == keep_from || cut == saving || std::ranges::binary_search(retained, cut)) return true;
    return cut > keep_from && (on_disk || (cut >= held && std::ranges::count(thinned, cut) == 0));
  }
};

// One of a machine's copies of a segment.
struct CopyName {
  LogId log = 0;
  Epoch epoch = 0;
  Shard shard = kWhole;
  TL_FIELDS(log, epoch, shard)
};

// How many bytes each of a run's writers must leave free on one disk; see coordinator/runs/room_account.hpp.
struct RoomToLeave {
  std::uint64_t by_repairs = 0;
  std::uint64_t by_last_copies = 0;
  std::uint64_t by_checkpoints = 0;
  std::uint64_t by_records = 0;
  std::uint64_t by_receivers = 0;
  TL_FIELDS(by_repairs, by_last_copies, by_checkpoints, by_records, by_receivers)
};

struct RunDirective {
  // Since round 0 was due, so that machines' own wall clocks do not matter.
  std::optional<std::int64_t> schedule_age_ns;
  std::vector<CutDirective> cuts;  // By part.
  std::vector<SnapshotOrder> orders;
  std::vector<CopyName> releases;  // Delete these: the machines that are to hold them have just read all of them back.
  std::vector<SnapshotOrder> record_orders;
  Round ceiling = kForever;                   // The cut that a re-run may go up to.
  std::optional<std::vector<Shelf>> shelves;  // For an audit: its source's records of this machine's nodes.
  std::vector<std::int64_t> feed_lags_ns;     // By part, if there are any; see FeedLag.
  std::vector<CopyName> read_backs;           // Another machine's release waits for these.
  std::vector<CopyName> pressing_repairs;     // Some of their rounds have only one copy within reach.
  std::map<LogId, Round> feed_limits;         // For their heads; see coordinator/runs/feed_limits.hpp.
  std::optional<ShownCounts> keep;
  std::map<LogId, Round> committed;          // Of its nodes' feeds that have no head to say so.
  std::optional<RoomToLeave> room_to_leave;  // Without it, the last one stands.
  std::vector<CopyName> unfit_repairs;       // What has been fetched of these may be given up.
  Round array_round = 0;                     // See coordinator/feeds/silences.hpp,
  std::uint32_t array_quiet_ms = 0;          // also for these two.
  std::vector<LogId> awaited_feeds;
  bool stands = false;  // Work that should move does not, on this machine; see coordinator/runs/standstills.hpp.
  TL_FIELDS(schedule_age_ns, cuts, orders, releases, record_orders, ceiling, shelves, feed_lags_ns, read_backs,
            pressing_repairs, feed_limits, keep, committed, room_to_leave, unfit_repairs, array_round, array_quiet_ms,
            awaited_feeds, stands)
  void check() const {
    well_formed(is_sane_time(schedule_age_ns.value_or(0)), "an absurd schedule");
    well_formed(std::ranges::all_of(feed_lags_ns, is_sane_time), "an absurd lag");
  }
};

// The answer to a report. It holds for one map only, so nothing in it has to be agreed, and none of it can go stale.
struct Directive {
  static constexpr std::uint8_t kType = 3;
  Position position;
  bool has_store = true;  // Otherwise it can decide nothing, and another should take over if it can.
  std::map<RunId, RunDirective> runs;
  std::optional<PlanFileName> wanted;       // Send this, as a PlanOffer.
  std::uint32_t tolerance_ms = UINT32_MAX;  // How late it lets a machine be that its peers miss, and so may be itself.
  std::uint32_t sent_ms = 0;                // On the coordinator's clock. It wraps round.
  bool has_caught_up = false;     // Its disk has the latest plan of every run that rests on it, however old it was.
  std::vector<MachineId> beyond;  // A partition; see agent/session/detours.hpp.
  TL_FIELDS(position, has_store, runs, wanted, tolerance_ms, sent_ms, has_caught_up, beyond)
};

}  // namespace tidelock
