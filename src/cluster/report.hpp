// What an agent and the coordinator say to each other, many times a second. Each message is the whole truth as its
// sender sees it, so none needs to arrive and a new coordinator needs no history.
#pragma once

#include "checkpoint/checkpoint_store.hpp"
#include "checkpoint/stretch_store.hpp"
#include "cluster/hangs.hpp"
#include "cluster/plan_file.hpp"
#include "core/lag.hpp"
#include "graph/cut.hpp"
#include "log/holding.hpp"
#include "node/control_block.hpp"

namespace tidelock {

struct NodeReport {
  NodeId node = 0;
  int pid = 0;
  std::uint32_t processes = 0;
  Generation generation = 0;
  Round round = 0;
  std::uint64_t ticks = 0;
  std::uint64_t stalled_ticks = 0;
  float rate = 0;      // Rounds per second, just now.
  float capacity = 0;  // What that would be if it never had to wait.
  Hold hold = Hold::none;
  std::uint32_t held_by = 0;
  bool frozen = false;
  std::uint32_t deaths =
      0;  // One after another with no progress, once there are so many that its restarts are delayed.
  Steering steering = Steering::starting;
  std::optional<Hangs> hangs;
  TL_FIELDS(node, pid, processes, generation, round, ticks, stalled_ticks, rate, capacity, hold, held_by, frozen,
            deaths, steering, hangs)
};

// From the writers' machine, which counts a frame until the credit for it has come back.
struct LinkReport {
  std::map<NodeId, ByPort> occupancies;
  Peaks peaks;
  TL_FIELDS(occupancies, peaks)
};

// Links are reported only so often, which bounds what they cost the coordinator however many there are. Up to 1,250 are
// in every report.
inline Duration link_report_period(const Graph& graph) { return 20us * graph.links.size(); }

inline constexpr Duration kLatestUnixTime{INT64_MAX / 2};  // In 2116. Differences of such times cannot overflow.
inline bool is_sane_time(std::int64_t ns) { return ns > -kNever.count() / 2 && ns < kNever.count() / 2; }

// What a new coordinator works the schedule out from.
struct ScheduleReport {
  std::int64_t origin_unix_ns = 0;  // Of the schedule that the agent has been told, if any.
  std::int64_t age_ns = 0;
  TL_FIELDS(origin_unix_ns, age_ns)
  void check() const { well_formed(is_sane_time(age_ns), "an absurd time"); }
};

// A source that this machine keeps running, at the head or as the standby.
struct SourceReport {
  LogId feed = 0;
  int pid = 0;
  Warmth warmth = Warmth::unsaid;
  bool is_steady = false;   // It has run for a moment, and has neither failed nor been stopped.
  bool stays_deaf = false;  // It has had no packets for a long time.
  Rounds held;              // The first unbroken rounds that it has for the log.
  // These four are of a head.
  bool is_catching_up = false;  // It is printing rounds that the log has, and may have later ones.
  Round committed = 0;
  bool is_supplied = false;         // Samples have been committed in the last few seconds.
  bool is_starved = false;          // It has been sent none for a moment.
  std::string failure;              // How the last one ended, until its successor is seen to work.
  std::string complaint;            // What it last said, if that may be why it supplies nothing.
  bool is_outdated = false;         // Its command has been changed, and it goes on until another can stand in.
  std::string note;                 // Of a head's, for its successors.
  bool follows_a_receiver = false;  // Which was ended at the head for a change of its command.
  bool has_run_long = false;        // So it is listening by now, even if it says nothing.
  bool is_overdue = false;          // A head's that is outdated, and has waited as long as it may.
  TL_FIELDS(feed, pid, warmth, is_steady, stays_deaf, held, is_catching_up, committed, is_supplied, is_starved, failure,
            complaint, is_outdated, note, follows_a_receiver, has_run_long, is_overdue)
};

// How far status has shown a log to go.
struct ShownEnd {
  Epoch epoch = 0;  // In which it got there.
  Round round = 0;
  Round flagged = 0;
  TL_FIELDS(epoch, round, flagged)
  bool operator==(const ShownEnd&) const = default;

  void follow(const ShownEnd& next) {
    if (next.epoch != epoch) *this = next;
    round = std::max(round, next.round);
    flagged = std::max(flagged, next.flagged);
  }
};

// For a machine to keep on its disk, with all that it has been given before; see coordinator/facts/count_keepers.hpp.
struct ShownCounts {
  std::uint64_t serial = 0;
  Peaks peaks;
  std::vector<std::uint32_t> processes;  // By node.
  std::map<LogId, ShownEnd> ends;
  TL_FIELDS(serial, peaks, processes, ends)
};

// A machine's share of one run, once it has looked at what its disk holds of it.
struct RunReport {
  Generation started = 0;        // The last for which it had all the snapshots.
  Generation broken = 0;         // The last in which it lost a node.
  std::string shortage;          // What it could not get for its nodes, such as memory or descriptors.
  std::string failure;           // Why the run cannot go on.
  std::uint64_t submission = 0;  // Under which it failed.
  std::vector<NodeReport> nodes;
  std::optional<LinkReport> links;
  std::map<NodeId, std::uint32_t> former_processes;  // Counts from its disk that `nodes` does not reach.
  std::vector<NodeId> spoiled;                       // Their last snapshots here did not match their checksums.
  std::vector<Holding> holdings;                     // By log.
  std::vector<StoredCut> checkpoints;
  std::map<PartId, std::vector<Round>> missed_cuts;  // Asked for when a node was already past them.
  std::map<LogId, Round> fetched;  // By feed: how much has been read for its node, and so was committed.
  ScheduleReport schedule;
  bool is_behind = false;  // It still follows an earlier plan, until its folder has been made to fit the latest.
  bool loading = false;    // Some copies are not yet in `holdings`.
  bool in_use = false;     // Somebody has read from it lately.
  bool scrubbed = false;   // All of it, since it was opened.
  std::vector<TrunkLag> trunks;
  std::vector<MemberLag> members;               // Of the logs that it is the head of; only those that lag.
  std::optional<std::uint32_t> commit_wait_ms;  // Of the feeds that it is the head of.
  std::uint32_t ready_nodes = 0;                // At this instant, with frames and room.
  std::vector<StoredStretches> stretches;
  std::optional<Discrepancy> difference;  // In an audit.
  std::map<NodeId, Round> audited;        // The plan has all that there is to find before these rounds,
  Compared compared;                      // and in this.
  std::vector<SourceReport> sources;
  std::uint64_t counts_kept = 0;         // The serial of the last ShownCounts that its disk has.
  std::map<LogId, ShownEnd> shown_ends;  // From those, of epochs whose ends are in doubt.
  TL_FIELDS(is_behind, started, broken, shortage, failure, submission, nodes, links, former_processes, spoiled,
            holdings, checkpoints, missed_cuts, fetched, schedule, loading, in_use, scrubbed, stretches, difference,
            audited, compared, trunks, members, commit_wait_ms, ready_nodes, sources, counts_kept, shown_ends)

  const SourceReport* source(LogId feed) const {
    const auto found = std::ranges::find(sources, feed, &SourceReport::feed);
    return found != sources.end() ? &*found : nullptr;
  }
  const Holding* holding(LogId log) const {
    const auto found = std::ranges::lower_bound(holdings, log, {}, &Holding::log);
    return found != holdings.end() && found->log == log ? &*found : nullptr;
  }
};

// How far a disk has records of an epoch that one of its plans has as an output's tail.
struct OutputEnd {
  LogId log = 0;
  Epoch epoch = 0;
  Round end = 0;
  TL_FIELDS(log, epoch, end)
};

struct Report {
  static constexpr std::uint8_t kType = 1;
  Machine machine;
  int pid = 0;
  Position position;  // Of the map that all the rest follows from.
  bool urgent = false;
  bool hears_coordinator = true;
  std::uint64_t free_bytes = 0;
  bool disk_full = false;
  std::uint32_t disk_wait_ms = 0;        // See Disk::longest_wait.
  std::uint32_t stall_ms = 0;            // The longest that the agent has lately stood still.
  std::vector<Incarnation> unreachable;  // Peers that it works with, and that do not answer it.
  std::string page;                      // The URL at which it can be watched.
  std::int64_t unix_ns = 0;
  // The last directive's `sent_ms`, plus the time since it came. So the coordinator sees how long the two took.
  std::optional<std::uint32_t> echo_ms;

  std::map<RunId, RunReport> runs;
  std::map<RunId, Sequence> saved;      // By open run: the version of the plan that its disk has.
  std::vector<PlanFileName> uncovered;  // The first few plans on its disk that the map has nothing to cover.
  Sequence newest_seen = 0;             // Among all of those, and the maps that it has served under.
  bool has_caught_up = false;           // It has been told so, in a directive.
  bool outlived_etcd = false;           // This process had caught up before etcd lost its data, so its disk is not old.
  std::map<RunId, std::vector<OutputEnd>> output_ends;  // While versions of the run may have to be compared.
  RunId also_holds = 0;              // Each run on its disk in turn, in case it was deleted while this was away.
  RunId also_began = 0;              // Likewise, of those whose graph reached the disk and whose plan did not.
  ClusterId cluster = 0;             // That its disk belongs to, if any.
  std::vector<RunId> lacking_files;  // Closed runs of which it has lost some since they were last open.
  TL_FIELDS(machine, pid, position, urgent, hears_coordinator, free_bytes, disk_full, disk_wait_ms, stall_ms,
            unreachable, page, unix_ns, runs, saved, uncovered, output_ends, newest_seen, also_holds, also_began,
            cluster, lacking_files, has_caught_up, outlived_etcd, echo_ms)
  void check() const { well_formed(unix_ns >= 0 && unix_ns <= kLatestUnixTime.count(), "an absurd time"); }

  Duration disk_wait() const { return disk_wait_ms * 1ms; }
  const RunReport* share_of(RunId run) const { return runs.contains(run) ? &runs.at(run) : nullptr; }
};

// The body is a patch that gives the map. Every machine gets every map, and a failure changes little of one.
struct MapUpdate {
  static constexpr std::uint8_t kType = 2;
  Sequence sequence = 0;
  Position base;  // Of the map to patch; with none, the patch has it all.
  Revision revision = kAbsent;
  TL_FIELDS(sequence, base, revision)
};

// A plan from an agent's disk, which the coordinator has asked for.
struct PlanOffer {
  static constexpr std::uint8_t kType = 6;
  Buffer file;
  Buffer graph;                  // Empty if its copy is damaged.
  std::vector<Round> seen_ends;  // By log; see Tail.
  std::vector<Round> successors_seen_ends;
  DiskId disk = 0;
  TL_FIELDS(file, graph, seen_ends, successors_seen_ends, disk)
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
  std::vector<Round> take;  // In order.
  Round keep_from = 0;
  std::vector<Round> retained;  // Earlier cuts to keep all the same, in order.
  Round held = 0;               // Those between `keep_from` and this have been overtaken,
  Round saving = 0;             // but for this one.
  TL_FIELDS(take, keep_from, retained, held, saving)

  // What is on disk goes only once a later cut is safe. A new coordinator may not yet know that it is all there is.
  bool keeps(Round cut, bool on_disk) const {
    if (cut == keep_from || cut == saving || std::ranges::binary_search(retained, cut)) return true;
    return cut > keep_from && (on_disk || cut >= held);
  }
};

// One of a machine's copies of a segment.
struct CopyName {
  LogId log = 0;
  Epoch epoch = 0;
  Shard shard = kWhole;
  TL_FIELDS(log, epoch, shard)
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
  std::vector<LogId> restarts;  // Its outdated sources of these feeds can be spared now.
  TL_FIELDS(schedule_age_ns, cuts, orders, releases, record_orders, ceiling, shelves, feed_lags_ns, read_backs,
            pressing_repairs, feed_limits, keep, restarts)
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
  bool has_caught_up = false;  // Its disk has the latest plan of every run that rests on it, however old it was.
  TL_FIELDS(position, has_store, runs, wanted, tolerance_ms, sent_ms, has_caught_up)
};

}  // namespace tidelock
