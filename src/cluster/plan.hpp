// Everything that the cluster has decided about one run. It changes only when something fails or somebody asks, never
// with the rounds.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "clock/settings.hpp"
#include "cluster/blob.hpp"
#include "cluster/failure_cause.hpp"
#include "cluster/guest.hpp"
#include "cluster/hangs.hpp"
#include "cluster/history.hpp"
#include "cluster/late_start.hpp"
#include "cluster/lineage.hpp"
#include "cluster/peaks.hpp"
#include "cluster/rerun.hpp"
#include "core/source.hpp"
#include "graph/stretch.hpp"
#include "link/relay_job.hpp"
#include "log/layout.hpp"

namespace tidelock {

// An observation that is run again from an archive. Its client hands the machines the checkpoint that it starts from.
struct Replay {
  std::uint64_t id = 0;          // Random, so that it is never taken for the resumption of something else.
  std::vector<Round> cuts;       // By part of the graph.
  std::vector<Round> ends = {};  // By node; see archive/extent.hpp. With none, all go as far as the outputs.
  LateStart late = {};           // The archive's.
  TL_FIELDS(id, cuts, ends, late)
  bool operator==(const Replay& other) const { return id == other.id && cuts == other.cuts; }  // The rest follows.
  Round end_of(NodeId node) const { return node < ends.size() ? ends[node] : kForever; }
};

struct RunOptions {
  Round rounds = kForever;
  ClockSettings clock;
  std::optional<std::uint32_t> synthetic;  // The seed.
  Round retain = kForever;                 // How many of the latest rounds each log keeps, at least.
  std::uint32_t machines = 2;              // To wait for before starting.
  std::optional<Replay> replay;
  Round stride = 0;  // Between the checkpoints that are kept, unless the cluster is to choose.
  std::optional<Rerun> rerun;
  SourcesByFeed sources;
  bool fixed_heads = false;  // Senders do not draw them.
  std::optional<Guest> guest;
  std::optional<std::uint32_t> bridge_s;  // For how long its receivers have room to wait, unless the cluster chooses.
  Round from = 0;     // Of a recording that follows another: its first round. No submission changes it later.
  RunId watches = 0;  // Of a trigger: the run whose events its source follows.
  TL_FIELDS(rounds, clock, synthetic, retain, machines, replay, stride, rerun, sources, fixed_heads, guest, bridge_s,
            from, watches)
  bool operator==(const RunOptions&) const = default;

  // It was given to `submit` or `run`, and is no audit, replay or import.
  bool is_original() const { return !replay && !rerun; }
  bool may_be_latest() const { return is_original() && watches == 0; }
  // See graph/late_start.hpp.
  Round begins() const { return rerun ? rerun->begins : late_start().begins; }
  // Of a guest, the import of one, or a recording that follows another.
  LateStart late_start() const {
    if (guest) return {guest->cut(), guest->begins(), guest->from};
    return replay ? replay->late : LateStart{from, from, from};
  }
  Round first_round() const { return rerun ? rerun->span.first : late_start().from; }  // No output has an earlier one.
  // The runs whose logs it reads. A borrowed log is that of the first which has one of its own like it.
  std::vector<RunId> lenders() const;
};

// How many of a feed's rounds have flags for samples that nobody could send.
struct FlagCount {
  Round total = 0;
  Epoch epoch = 0;
  Round before = 0;  // In earlier epochs than that.
  TL_FIELDS(total, epoch, before)
  bool operator==(const FlagCount&) const = default;
};

// Which machines a plan's numbers stand for. A cluster's record only ever adds machines, but one that was lost is begun
// anew, in another order.
struct Numbering {
  std::size_t count = 0;
  std::string names;  // A hash.
  TL_FIELDS(count, names)
  bool operator==(const Numbering&) const = default;

  static Numbering of(std::span<const Machine> machines);
  bool fits(std::span<const Machine> machines) const;
};

// What one submission asked to be kept.
struct Retention {
  Position made;  // The stamp of the version that took it.
  Round rounds = kForever;
  TL_FIELDS(made, rounds)
  bool operator==(const Retention&) const = default;
};

// What a deletion knew of: the versions that had been seen, and the latest ends of feeds that rest on disks' word.
struct Erased : Versions {
  std::map<LogId, std::map<Epoch, EpochEnd>> ends;
  TL_FIELDS(last, ends)
  bool operator==(const Erased&) const = default;
};

// Where receivers ran, in plans that were stored before there was a list. It is empty in any plan that is in use.
struct EarlierSources {
  std::map<LogId, MachineId> second;
  std::map<LogId, MachineId> third;
  std::map<LogId, std::set<MachineId>> former;
  bool operator==(const EarlierSources&) const = default;
};

// Whether a machine has samples that a feed's log lacks; see cluster/sample_holders.hpp.
enum class Keeping : std::uint8_t {
  maybe,   // It listens, or has yet to say that the log has all that it heard.
  surely,  // The log has passed them, or takes no more.
};
using SampleHolders = std::map<LogId, std::map<MachineId, Keeping>>;

// Its machines are a copy of the cluster's, and are not encoded with it.
struct Plan : Directory {
  std::string name;
  Position version;  // Of its last change.
  BlobName graph;
  std::string meaning;             // A hash of all in the graph that a resumption must leave as it is.
  std::uint64_t submission = 0;    // Lets a client repeat a request whose answer it missed.
  std::uint64_t submitted_at = 0;  // The number of that order, or of its deletion.
  Position submitted_in;           // The stamp of the version that took it.
  RunOptions options;
  // Of the submissions that no later one knew of. There are several if histories have met, and the longest stands.
  std::vector<Retention> retentions;
  Round trimmed_under = kForever;  // The shortest that has deleted any of its rounds.
  Round most_rounds = 0;           // That any submission has asked for. No output goes further.
  std::string failure;
  std::uint64_t orders = 0;  // Grows when the state or the options change, so that the later of two plans can be told.

  std::int64_t origin_unix_ns = 0;  // When round 0 was due; 0 until the next generation sets it.
  Generation generation = 0;
  bool halted = true;                        // The generation has lost a node, and the next has not been chosen.
  std::vector<Round> cuts;                   // By part of the graph: where its new cells start.
  std::vector<std::vector<Round>> retained;  // By part: older checkpoints, kept since their input has been trimmed.
  std::vector<MachineId> placement;          // By node.
  std::vector<MachineId> home;               // By node: where it runs when all is well.
  std::vector<std::uint32_t> processes;  // By node: how many it had had when the generation began, or the run ended.
  Peaks peaks;                  // Those whose machines may lose them: of writers that have moved, and all at the end.
  std::uint64_t rebalance = 0;  // The request that chose the homes, so that a repeat of it does nothing.

  Versions seen;                         // The stamps of all the versions that it follows from, or has taken in.
  Position served;                       // While it is unproven: the stamp of the last version that could take input.
  std::uint64_t first_term = 0;          // In which it was asked for.
  std::uint32_t least_epoch_number = 0;  // Beyond those that other histories may have used.
  Sequence switched_at = 0;              // When another history last took the place of its own.
  Position lender_stamp;                 // The version of the run whose feeds it borrows, when it was submitted.
  Erased erased;                         // Of a tombstone.
  bool leaves_a_fork = false;   // Of a tombstone: its folders may have files of another version, which lives on.
  bool may_lack_graph = false;  // In etcd, since a recovery. The disks offer their versions until one has brought it.
  RunId forked_from = 0;        // The run whose history this is a second version of.

  Round stride = kLongestStride;    // Fixed when it starts.
  std::map<std::string, Pin> pins;  // By name.
  Findings findings;                // An audit's.
  bool is_confirmed = false;        // Of one that was made from an archive: its outputs are the archive's.

  Numbering numbering;                   // As of its last change.
  std::vector<Round> furthest;           // By node: how far it had got when the generation began, or the run ended.
  std::map<LogId, FlagCount> flagged;    // Of the feeds that have any.
  std::map<NodeId, Hangs> hangs;         // Of the nodes that have any.
  std::uint64_t first_submitted_at = 0;  // Once it has been submitted again.
  std::uint64_t kept_schedule = 0;       // The last submission, if none has changed the first one's schedule.
  std::map<LogId, std::string> source_notes;  // Unused, but stored plans have it.
  std::vector<std::uint16_t> patience_ms;     // By machine, in this generation; see patience_with().
  std::map<NodeId, Sequence> moved_in;        // Of the plan that last gave it another machine, if any has.
  std::vector<Generation> cells;              // By node; see cell_with().
  std::vector<Round> passed;                  // By part: no later than `cuts`, and the new cells' readers are past it.
  std::set<NodeId> displaced;                 // A fault sent them from home, and they return only if that gains.
  bool host_was_rescheduled = false;          // Of a guest, whose schedule is its host's.
  HostLineage as_host;
  GuestLineage as_guest;
  std::uint64_t stopped_at = 0;       // The number of the last such order, even if it had ended.
  std::uint64_t under_way_since = 0;  // The number of the submission that began or resumed it.
  std::uint64_t idle_orders = 0;      // How many have found nothing to do.
  // By feed that has a receiver: the machines that may have samples which its log lacks.
  std::map<LogId, std::map<MachineId, Listing>> listed;
  std::uint32_t bridge_s = 0;  // For how long the receivers have room to wait; 0 until some have been listed.
  std::map<MachineId, std::uint32_t> backlog_s;  // Of machines on which many samples wait. Each is awaited so long.
  EarlierSources earlier;
  FailureCause failure_cause;  // Comes with `failure`.
  SampleHolders sample_holders;
  TL_FIELDS(run, state, logs, name, version, graph, meaning, submission, submitted_at, options, most_rounds, failure,
            orders, origin_unix_ns, generation, halted, cuts, retained, placement, home, processes, peaks, rebalance,
            fenced_at, stride, pins, findings, unproven, seen, served, first_term, least_epoch_number, switched_at,
            forked_from, lender_stamp, leaves_a_fork, is_confirmed, submitted_in, retentions, trimmed_under, erased,
            may_lack_graph, earlier.second, numbering, furthest, flagged, earlier.third, hangs, first_submitted_at,
            kept_schedule, source_notes, patience_ms, moved_in, cells, passed, displaced, host_was_rescheduled, as_host,
            as_guest, earlier.former, stopped_at, under_way_since, idle_orders, listed, bridge_s, failure_cause,
            sample_holders, backlog_s)
  TL_EARLIER_FIELDS(run, state, logs, name, version, graph, meaning, submission, submitted_at, options, most_rounds,
                    failure, orders, origin_unix_ns, generation, halted, cuts, retained, placement, home, processes,
                    peaks, rebalance, fenced_at, stride, pins, findings, unproven, seen, served, first_term,
                    least_epoch_number, switched_at, forked_from, lender_stamp, leaves_a_fork, is_confirmed,
                    submitted_in, earlier.second)
  void fill_in();
  bool operator==(const Plan&) const = default;

  // A position that also tells the run, since a fork has versions of its own in the same terms.
  Position stamp_at(Position position) const { return {position.sequence, position.term ^ run}; }
  Position stamp() const { return stamp_at(version); }
  Position last_served() const { return unproven ? served : stamp(); }
  Sequence unexplained_switch() const { return as_host.unexplained_switch.value_or(switched_at); }
  bool has_started() const { return !placement.empty(); }
  bool is_told_to_stop() const { return stopped_at > submitted_at; }
  bool has_had_one_schedule() const {
    return !host_was_rescheduled && (submission == run || (submission == kept_schedule && submission != 0));
  }
  bool awaits_comparison() const { return options.replay && !is_confirmed; }
  bool is_audit() const { return options.rerun && options.rerun->audit; }
  // A replay that has ended needs its input again once some of its output has to be computed anew.
  bool is_replay_to_be_mended() const;
  bool borrows() const { return options.rerun && (!ended() || owed_end() > 0); }
  Round end_of(NodeId node) const {
    if (options.rerun) return options.rerun->ends.at(node);
    return options.replay ? std::min(options.replay->end_of(node), last_round()) : last_round();
  }
  // The cut that it can start from without a checkpoint, if there is one.
  std::optional<Round> blank_cut() const;
  // By part: the checkpoint that an import or a re-run began from. Nothing if it needed none.
  std::vector<Round> first_cuts() const;
  // Those whose records are worth keeping, since some log still has the rounds at their ends.
  RoundSet stretches_wanted() const;
  bool has_receiver(LogId feed) const;
  std::optional<Listing> listing(LogId feed, MachineId id) const;
  // To be called on a stored plan, once it has its logs.
  void list_earlier_sources();
  // What the cluster starts to supply a feed, or null. Audits, replays and imports have their input already.
  const Source* source_of(const Graph& graph, LogId feed) const;
  // How far a source that can wait is to have got: on schedule, and not much beyond the round that readers have `read`.
  Round rounds_due(LogId feed, Round read, Duration schedule_age) const;
  Duration report_period() const { return tidelock::report_period(machines); }
  void enter(RunState next) {
    state = next;
    ++orders;
    for (LogLayout& log : logs) log.owed_end = 0;
  }
  // A cell lives on through the generations that do not concern it. Once it is over, it began in 0.
  CellId cell_with(NodeId node) const {
    return {placement[node], cells.size() == placement.size() ? cells[node] : halted ? 0 : generation};
  }
  bool starts_anew(NodeId node) const { return cell_with(node).began == generation; }
  bool has_kept_cells() const;
  // Otherwise all go back together: a barrier counts every node, and the rest have no reader who waits for each round.
  bool confines_failures() const { return !ended() && !options.rerun && options.clock.pacing != Pacing::barrier; }
  // All three ask for a new generation. They end one cell, a machine's but for those that began in `spared`, and all.
  void end_cell(CellId cell);
  void end_cells(MachineId id, std::span<const Generation> spared = {});
  void halt() { halted = true, cells.clear(); }
  // Ends the graph. Input cannot be had again, so feeds that are being logged go on.
  void fail(std::string reason, FailureCause cause = {});
  // Neither ever lowers a count.
  void note_furthest(const std::vector<Round>& rounds);
  void note_flagged(LogId feed, const FlagCount& count);
  // What the nodes are told. Those of a run that has ended have no schedule to keep.
  Round last_round() const { return ended() ? owed_end() : options.rounds; }
  ClockSettings clock() const;
  // By which a link's rounds are reckoned as time. With no schedule it is a high guess, which makes for short waits.
  double expected_rate(const Graph& graph) const {
    return clock().rate > 0 ? clock().rate : std::max(graph.rate, 20'000.0);
  }
  // For how long the machine may stand still and keep its nodes: half of what the links hide from the outputs.
  Duration patience_with(MachineId id) const { return id < patience_ms.size() ? patience_ms[id] * 1ms : 0ms; }
  // All that is left of a run that has been deleted.
  Plan tombstone(std::uint64_t order) const;
};

inline constexpr const char* kSynthesize = "tidelock synthesize";  // The source of every feed, under --synthetic.

// Both throw Malformed.
void check_plan(const Plan& plan);
void check_plan(const Plan& plan, const Graph& graph);

// `name`, or else the graph's. Throws BadInput.
std::string name_of_run(const std::string& name, const Graph& graph);
// For a run that is found on the disks when its name is in use.
std::string name_beside(const std::string& name, RunId run);
// The same for any two graph files that differ only in their names, comments and layout.
std::string meaning_of(Graph graph);

}  // namespace tidelock
