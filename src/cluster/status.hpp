// The cluster as the coordinator sees it, with names, so that it can be shown without the graph.
#pragma once

#include "cluster/directive.hpp"
#include "cluster/event.hpp"
#include "cluster/report.hpp"

namespace tidelock {

struct MachineStatus {
  Machine machine;
  int pid = 0;
  std::uint64_t free_bytes = 0;
  Standing standing = Standing::in_service;
  std::string needed_for;  // Why a drained machine cannot be switched off yet.
  std::string page;        // The URL of its web page and metrics.
  std::optional<Straggler> straggler;
  bool is_released = false;           // It will take no work again, so an empty `needed_for` can be acted on.
  bool may_have_lost_rounds = false;  // Of the log that it is needed for.
  std::uint64_t history_bytes = 0;    // Of its links, in all runs.
  RunId needed_by = 0;
  std::string needed_log;  // The title of that run's log, if it is needed for one.
  Measured measured;
  TL_FIELDS(measured, machine, pid, free_bytes, standing, needed_for, page, straggler, is_released,
            may_have_lost_rounds, history_bytes, needed_by, needed_log)

  // The share that is unused of its fullest resource. Nothing if it has shown the limit of none.
  std::optional<double> headroom() const;
};

struct NodeStatus {
  std::string name;
  MachineId machine = 0;
  NodeReport report;  // Its round is the furthest that it has been, which a rewind does not take back.
  Round redone = 0;   // At least so many rounds it has run more than once.
  std::string stage;
  TL_FIELDS(name, machine, report, redone, stage)
};

struct LinkStatus {
  LinkSpec spec;
  std::uint32_t occupancy = 0;
  std::uint32_t peak = 0;
  LinkId id = 0;
  TL_FIELDS(spec, occupancy, peak, id)
};

// A machine that is listed for a feed, or has kept or dropped some of its samples.
struct ReceiverStatus {
  MachineId machine = 0;
  Listing listing = Listing::closing;
  ReceiverReport report;  // It is `absent` while the machine says nothing.
  TL_FIELDS(machine, listing, report)
};

struct LogStatus {
  std::string name;
  bool is_feed = false;
  NodeId node = 0;
  Round committed = 0;
  Round trimmed = 0;
  bool open = false;
  std::vector<MachineId> machines;  // Head first.
  RoundSet one_copy;                // On the machines that are up.
  RoundSet no_copy;
  std::uint32_t one_copy_segments = 0;
  Epoch epoch = 0;                 // In which `committed` was reached.
  RoundSet pinned;                 // Before `trimmed`.
  Round flagged = 0;               // At least so many of a feed's rounds have flags for samples that nobody could send.
  int source_pid = 0;              // On the head's machine, or else of a receiver that is not the standby.
  MachineId standby = kNoMachine;  // A second machine that hears, and has all that the log lacks.
  bool awaits_graph = false;       // Its disks take no more until the graph has read it.
  bool is_silent = false;          // It gets no samples, while other feeds do.
  std::vector<ReceiverStatus> receivers;
  double unlogged_s = 0;  // For how long some of their samples have waited.
  TL_FIELDS(name, is_feed, node, committed, trimmed, open, machines, one_copy, no_copy, one_copy_segments, epoch,
            pinned, flagged, source_pid, standby, awaits_graph, is_silent, receivers, unlogged_s)

  bool keeps(Rounds rounds) const { return pinned.covers(rounds.within({0, trimmed})); }
};

// What keeps a graph from running faster.
struct Holdback {
  std::string kind;  // node, link, feed, output, machine or run.
  std::string name;
  std::string reason;  // The rest of a sentence that starts with those two.
  TL_FIELDS(kind, name, reason)
};

struct RunSummary {
  std::string name;
  RunId run = 0;
  RunState state = RunState::idle;
  std::uint64_t bytes = 0;  // That its logs take, on all disks together.
  Sequence submitted_at = 0;
  TL_FIELDS(name, run, state, bytes, submitted_at)
};

// What a problem is about, for the commands that show only some.
enum class Topic : std::uint8_t { logs, forks };

// Of the machines, and of one run.
struct Status {
  std::string name;
  RunId run = 0;
  RunState state = RunState::idle;
  std::string failure;
  RunOptions options;
  std::string coordinator;
  Generation generation = 0;
  bool started = false;  // Every node has taken up the present generation.
  Round scheduled = 0;   // How many rounds the schedule has asked for.
  Round checkpoint = 0;  // The least, over the graph's parts, of the latest cut on two disks.
  std::vector<MachineStatus> machines;
  std::vector<NodeStatus> nodes;
  std::vector<LinkStatus> links;  // Those that were asked for.
  std::size_t link_count = 0;     // In the graph.
  std::vector<LogStatus> logs;
  std::vector<std::string> problems;  // For the operator.
  std::vector<CutDirective> cuts;     // By part.
  std::vector<Event> events;          // The latest, oldest first.
  std::int64_t unix_ms = 0;           // When this was so, on the coordinator's clock.
  std::optional<Holdback> held_back_by;
  Phase phase = Phase::normal;
  std::vector<RunSummary> runs;       // Oldest first: those that are open, or for Verb::list all.
  bool on_disks = false;              // The run has ended, its outputs are sealed, and the disks say so.
  std::uint32_t others_in_doubt = 0;  // Other runs that may lack redundancy.
  bool overloaded = false;  // It cannot keep to its schedule, though it has its input, and no one machine is to blame.
  double feed_lag_s = 0;    // How far behind the schedule the clocks keep, for the latest feed; see FeedLag.
  Round output_lead = 0;    // How far ahead of the schedule its outputs should be; see clock/rest.hpp.
  KeptCheckpoints kept;
  std::map<std::string, Pin> pins;
  Findings findings;
  Round audited = 0;             // The least round that an audit has compared any node up to.
  bool unproven = false;         // A recovery has yet to prove where it ends.
  std::string cannot_go_on;      // Why that has to wait for disks, if it has.
  std::string next_name;         // One that is free, to go on under meanwhile.
  bool has_start_time = false;   // Its graph says when round 0 was sampled.
  std::optional<double> room_s;  // For how much longer the disks can take the feeds of a run that has failed.
  Round sampled = kForever;      // How many rounds of input there can be by now.
  bool expiring = false;         // It is about to outlast its graph.
  bool is_redundant = false;     // All that any run needs has been seen on enough machines and racks, standbys too.
  std::uint32_t bridge_s = 0;    // For how long its receivers have room to wait, if it has any.
  std::map<std::uint32_t, Topic> topics;  // By place in `problems`.
  double missing_capacity = 0;            // The share of its schedule that it cannot keep, while it is overloaded.
  TL_FIELDS(name, run, state, failure, options, coordinator, generation, started, scheduled, checkpoint, machines,
            nodes, links, logs, problems, cuts, events, unix_ms, held_back_by, phase, runs, on_disks, others_in_doubt,
            kept, pins, findings, audited, feed_lag_s, output_lead, overloaded, unproven, cannot_go_on, next_name,
            has_start_time, room_s, sampled, expiring, is_redundant, link_count, bridge_s, topics, missing_capacity)

  void check() const;

  const MachineStatus* fullest_machine() const;  // Null if no headroom is known.
  void add_problem(Topic topic, std::string text);
  std::vector<std::string> problems_about(Topic topic) const;

  // The least that any output has saved, or without outputs the least round of any node.
  Round progress() const;
  // How far that is behind the schedule of a running observation, as far as its input has been sampled.
  double lag_s() const;
  std::vector<std::string> silent_feeds() const;
  std::vector<RunSummary> others_under_way() const;
  std::vector<MachineId> standing_by() const;  // They could work for the run, and have none of its nodes or logs.
  std::size_t machines_up() const;
  std::size_t machines_down() const;  // Of those in service.
};

// For `tidelock runs`. Unlike JSON, text tells "stopped" from "done".
const char* word_for(RunState state);
std::string to_json(const std::vector<RunSummary>& runs);
std::string to_text(const std::vector<RunSummary>& runs);

std::string to_json(const Status& status);
std::string to_text(const Status& status);
std::string first_few(std::vector<std::string> names);  // Such as "a, b, c and 9 more".
std::string describe_logging(const Status& status);     // Of a run that has failed, and has not been stopped.
// Such as "node sum is the first to differ, in round 7".
// `after_gap`: not all the fingerprints before it are known to have been compared.
std::string describe(const Status& status, const Discrepancy& difference, bool after_gap);
// The first two lines of that.
std::string headline(const Status& status);
std::string head_count(const Status& status);

}  // namespace tidelock
