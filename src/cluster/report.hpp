// What an agent tells the coordinator, many times a second. Each message is the whole truth as its sender sees it, so
// none needs to arrive and a new coordinator needs no history.
#pragma once

#include "checkpoint/checkpoint_store.hpp"
#include "checkpoint/stretch_store.hpp"
#include "cluster/measured.hpp"
#include "cluster/node_report.hpp"
#include "cluster/plan_file.hpp"
#include "cluster/receiver_report.hpp"
#include "cluster/shown_counts.hpp"
#include "cluster/source_report.hpp"
#include "core/lag.hpp"
#include "core/sane_time.hpp"
#include "graph/cut.hpp"
#include "log/holding.hpp"

namespace tidelock {

// What a new coordinator works the schedule out from.
struct ScheduleReport {
  std::int64_t origin_unix_ns = 0;  // Of the schedule that the agent has been told, if any.
  std::int64_t age_ns = 0;
  TL_FIELDS(origin_unix_ns, age_ns)
  void check() const { well_formed(is_sane_time(age_ns), "an absurd time"); }
};

// A machine's share of one run, once it has looked at what its disk holds of it.
struct RunReport {
  Generation started = 0;  // The last in which all its cells have begun.
  Generation broken = 0;   // The last in which it lost a node.
  std::optional<Shortage> shortage;
  std::string failure;  // Why the run cannot go on.
  FailureCause failure_cause;
  std::uint64_t submission = 0;  // Under which it failed.
  std::vector<NodeReport> nodes;
  std::optional<LinkReport> links;
  std::map<NodeId, std::uint32_t> former_processes;  // Counts from its disk that `nodes` does not reach.
  std::vector<NodeId> spoiled;                       // Their last snapshots here did not match their checksums.
  std::vector<Holding> holdings;                     // By log.
  std::vector<StoredCut> checkpoints;
  std::map<PartId, Round> missed_cuts;  // Asked for by name when a node was already past them.
  std::map<LogId, Round> fetched;       // By feed: how much has been read for its node, and so was committed.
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
  std::vector<Round> history_from;       // As `nodes`, if they run: the first cut that their readers could start from.
  std::vector<Round> received_to;        // And the last that their writers could.
  std::uint64_t history_bytes = 0;
  std::vector<Generation> sound_cells;  // In which those began that can go on.
  bool lacks_processes = false;
  std::vector<ReceiverReport> receivers;
  std::vector<LogId> silent_feeds;  // It leads these, and has found their antennas silent.
  TL_FIELDS(is_behind, started, broken, shortage, failure, submission, nodes, links, former_processes, spoiled,
            holdings, checkpoints, missed_cuts, fetched, schedule, loading, in_use, scrubbed, stretches, difference,
            audited, compared, trunks, members, commit_wait_ms, ready_nodes, sources, counts_kept, shown_ends,
            history_from, received_to, history_bytes, sound_cells, lacks_processes, receivers, silent_feeds,
            failure_cause)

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
  std::vector<MachineId> slow_members;   // Of logs that wait here. They are as slow to receive from each other.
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
  Measured measured;
  TL_FIELDS(machine, pid, position, urgent, hears_coordinator, free_bytes, disk_full, disk_wait_ms, stall_ms,
            unreachable, page, unix_ns, runs, saved, uncovered, output_ends, newest_seen, also_holds, also_began,
            cluster, lacking_files, has_caught_up, outlived_etcd, echo_ms, slow_members, measured)
  void check() const { well_formed(unix_ns >= 0 && unix_ns <= kLatestUnixTime.count(), "an absurd time"); }

  Duration disk_wait() const { return disk_wait_ms * 1ms; }
  const RunReport* share_of(RunId run) const { return runs.contains(run) ? &runs.at(run) : nullptr; }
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

}  // namespace tidelock
