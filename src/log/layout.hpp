// Which machines hold which rounds of each log. Part of the plan, so it changes only by compare-and-swap in etcd.
//
// A log is a chain of segments, each with an epoch of its own. Within an epoch, one process writes each round once, so
// every copy of (epoch, round), or of a shard of it, has the same bytes wherever and whenever it is found. Old disks,
// repairs and stale readers are therefore harmless, and nothing is ever truncated. The one thing that needs agreement
// is where a segment ends.
#pragma once

#include <array>
#include <map>

#include <optional>
#include "core/code.hpp"
#include "core/machine.hpp"
#include "core/position.hpp"
#include "core/round_set.hpp"

namespace tidelock {

// An epoch's upper half counts up. Its lower half says which coordinator opened it, so that two histories of a run
// never have the same one; see cluster/versions.hpp.
using Epoch = std::uint64_t;
constexpr Epoch make_epoch(std::uint32_t number, std::uint32_t opener = 0) { return Epoch{number} << 32 | opener; }
constexpr std::uint32_t number_of(Epoch epoch) { return epoch >> 32; }

struct Holder {
  MachineId machine = kNoMachine;
  Shard shard = kWhole;
  TL_FIELDS(machine, shard)
  bool operator==(const Holder&) const = default;
};

struct Segment {
  Epoch epoch = 0;
  Rounds rounds;
  std::vector<Holder> holders;  // Each has its shard of all of it, or is fetching the rest.
  Code code;
  TL_FIELDS(epoch, rounds, holders, code)
  bool operator==(const Segment&) const = default;

  bool is_held_by(MachineId id) const { return std::ranges::count(holders, id, &Holder::machine) > 0; }
};

// A machine as it was when it was chosen for an epoch. If it has restarted since, its disk may have gone back in time.
struct Member {
  MachineId machine = kNoMachine;
  Incarnation incarnation = 0;
  DiskId disk = 0;
  TL_FIELDS(machine, incarnation, disk)
  bool operator==(const Member&) const = default;
};

// The machines that an epoch is written to.
struct Ensemble {
  std::vector<Member> members;  // The first is the head, which takes the appends.
  Code code;
  TL_FIELDS(members, code)
  bool operator==(const Ensemble&) const = default;
  void check() const { well_formed(members.size() == code.n, "an ensemble that does not fit its code"); }

  const Member& head() const { return members.front(); }
  Holder holder(std::size_t member) const { return {members[member].machine, code.shard_of(member)}; }
  std::vector<Holder> holders() const;
  std::vector<MachineId> machines() const;
  bool includes(MachineId id) const { return std::ranges::count(members, id, &Member::machine) > 0; }
};

enum class TailState : std::uint8_t {
  open,     // The ensemble appends.
  sealing,  // It stops, and reports how far it got.
  copying,  // The end is chosen. The last rounds, which may be on too few machines so far, are brought onto more.
  idle,  // Nobody writes, so the epoch has not been opened, and the log ends at `first`. The ensemble is only a wish.
};

struct EpochStart {
  Position in;           // The stamp of the plan that opened an epoch,
  std::uint64_t at = 0;  // and when, as operators' orders are numbered.
  TL_FIELDS(in, at)
  bool operator==(const EpochStart&) const = default;
};

// The epoch that is to follow an open tail without a pause, under the same head. The head writes each round to both,
// and acknowledges what both have, so whichever is the tail has it all. Until it becomes the tail it has not been
// opened, and a seal drops it. journal/recovery/sealing-without-a-pause.md has the reasons.
struct Successor {
  Epoch epoch = 0;
  Ensemble ensemble;
  Round seen_end = 0;  // As in the tail.
  TL_FIELDS(epoch, ensemble, seen_end)
  bool operator==(const Successor&) const = default;
};

// The last segment, whose end is not yet agreed.
struct Tail {
  Epoch epoch = 0;
  Round first = 0;
  Ensemble ensemble;
  TailState state = TailState::open;
  Rounds copy;                  // While copying.
  std::vector<Holder> helpers;  // They stand in for members that are gone: for `copy`,
  Round spared_end = 0;         // and up to here if the tail cannot be sealed for a long time.
  bool recovered = false;       // A recovery has rebuilt it from plans, and there may be later ones on absent disks.
  std::vector<Incarnation> writers;  // By member, once recovered: the processes that had the roles, and have lost them.
  Round seen_end = 0;  // Once recovered: some disk has records up to here, whether or not they were acknowledged.
  DiskId seen_on = 0;  // That disk, in a version that it offers.
  EpochStart opened;
  std::optional<Successor> successor;
  std::optional<Epoch> predecessor;  // If it was that epoch's successor. What was committed there is committed here.
  bool loss_is_accepted = false;     // It was sealed with --accept-loss, and a disk has since brought more of it.
  TL_FIELDS(epoch, first, ensemble, state, copy, helpers, spared_end, recovered, writers, seen_end, seen_on, opened,
            successor, predecessor, loss_is_accepted)
  TL_EARLIER_FIELDS(epoch, first, ensemble, state, copy, helpers, spared_end, recovered, writers, seen_end, opened,
                    successor, predecessor)
  bool operator==(const Tail&) const = default;

  bool is_being_sealed() const { return state == TailState::sealing || state == TailState::copying; }
  // It is idle, and no absent machine can know better.
  bool is_final() const { return state == TailState::idle && !recovered; }
  MachineId head() const { return ensemble.head().machine; }
  // One that never ends, with everyone who may have some of it.
  Segment as_segment() const;
};

// An output's former tail, which was ended without knowing how far it had got; see coordinator/logs/catch_up.hpp.
struct Abandoned {
  Epoch epoch = 0;
  Ensemble ensemble;
  Round ceiling = kForever;   // It saved nothing from here on.
  bool was_idle = false;      // Then only disks that a recovery had not heard can have more.
  bool is_recovered = false;  // A recovery has had to do without some of its members.
  bool was_hidden = false;    // Disks that it had not heard may have gone on in later epochs.
  Sequence opened_in = 0;     // Of the plan that opened it, unless there has been a recovery since.
  TL_FIELDS(epoch, ensemble, ceiling, was_idle, is_recovered, was_hidden, opened_in)
  TL_EARLIER_FIELDS(epoch, ensemble, ceiling, was_idle)
  void fill_in() { is_recovered = was_hidden = true; }  // Either only makes it wait for more disks.
  bool operator==(const Abandoned&) const = default;
};

// Where a feed left an epoch while some disk that may have more of it, or of what was computed from it, was away.
// An output has one only where the operator accepted a loss after a recovery.
struct EpochEnd {
  Round round = 0;
  bool is_provisional = false;  // A disk that comes back with later records is heard. Otherwise they are given up.
  bool is_foreign = false;      // The epoch is of a history that this one has overruled.
  bool is_recovered = false;    // A recovery chose it, so clients may have been told of later rounds.
  // A bit for each member that had restarted, and so gave only its disk's word; and how far any of their files went.
  // If one of those disks ever has more, an old copy of it was heard.
  std::uint32_t heard = 0;
  Round heard_end = 0;
  bool is_followed = false;  // In a tombstone: the feed had later rounds, in other epochs.
  // If `seal --accept-loss` guessed it: every disk that held the epoch, and how much of it the guess knew to be there.
  // A disk that turns out to have more is heard, since those rounds may have been acknowledged.
  std::map<DiskId, Round> guessed_from;
  TL_FIELDS(round, is_provisional, is_foreign, is_recovered, heard, heard_end, is_followed, guessed_from)
  bool operator==(const EpochEnd&) const = default;
};

struct LogLayout {
  std::string name;
  bool is_feed = false;
  std::uint32_t frame_bytes = 0;
  Round trimmed = 0;  // Earlier rounds have been deleted, as the retention setting asked.
  RoundSet lost;      // Rounds that what the holders have is not enough for.
  std::vector<Segment> sealed;
  Tail tail;
  RoundSet suspect;  // Rounds that seem lost. They are, if the holders still lack them once they have seen this.
  std::vector<Abandoned> abandoned;        // Until the log has caught up with them.
  RoundSet recompute;                      // Sealed rounds of an output that no machine can give, and a replay will.
  Round owed_end = 0;                      // Once the run has ended: its nodes must still make the output up to here.
  RoundSet pinned;                         // Before `trimmed`, and kept all the same. A round that leaves it is gone.
  bool borrowed = false;                   // A re-run reads it from another run, and it stays idle and empty here.
  std::optional<EpochStart> last_written;  // Of the last epoch that is known to have rounds, trimmed or not.
  std::map<Epoch, EpochEnd> epoch_ends;
  bool end_is_guessed = false;  // After a recovery, by `seal --accept-loss`.
  // Rounds beyond an output's end that a disk has brought back. They are copied, and join it once two disks have them.
  std::optional<Segment> returned;
  std::optional<Round> trimmed_under;  // The retention that last moved `trimmed`, if that was noted.
  // Another history has trimmed these, and a longer retention asks for them. They stay as far as the disks have them.
  RoundSet reprieved;
  RoundSet found;               // Those of them that have since had all their copies. To miss them now is a loss.
  bool is_from_plugin = false;  // An output that a plugin's frames reach, and that might not come out the same again.
  Rounds unflagged;             // Of a feed: its latest trimmed rounds that are known to have had no flags.
  TL_FIELDS(name, is_feed, frame_bytes, trimmed, lost, sealed, tail, suspect, abandoned, recompute, owed_end, pinned,
            borrowed, epoch_ends, end_is_guessed, last_written, returned, trimmed_under, reprieved, found,
            is_from_plugin, unflagged)
  bool operator==(const LogLayout&) const = default;

  // Its rounds are only ever copied. So it is acknowledged on more machines, and waits for those that know its end.
  bool is_irreplaceable() const { return is_feed || is_from_plugin; }
  RoundSet kept(Rounds rounds) const;  // Those of them that have not been trimmed.
  bool keeps(Rounds rounds) const { return pinned.covers(rounds.within({0, trimmed})); }
  // Moves `trimmed` on to `end`, if that is further, and gives up all before it that is not `held`, or from `end` on,
  // reprieved.
  void trim(Round end, RoundSet held);
  // The other history's trim stands for these reprieved rounds. Nothing else is given up.
  void end_reprieve(const RoundSet& gone);
  // How far the tail is known to have been written to.
  Round written_end() const {
    return tail.state == TailState::idle ? tail.first : std::max({tail.first, tail.seen_end, trimmed});
  }
  bool is_tail_written() const { return written_end() > tail.first; }
  bool catching_up() const { return !abandoned.empty() || returned; }
  // That epoch may have saved the output up to `end`, whatever those machines have now. So it is made again that far.
  void owe(Epoch epoch, Ensemble ensemble, Round end);
  // Whether it has yet to be found how far that epoch goes, since it is the tail or was abandoned.
  bool is_in_doubt(Epoch epoch) const {
    return (tail.state != TailState::idle && (epoch == tail.epoch || epoch == tail.predecessor)) ||
           std::ranges::count(abandoned, epoch, &Abandoned::epoch) > 0;
  }
  // An end below this may be short of rounds that somebody has been given.
  Round least_sure_end() const;
  // The tail is given as a segment that never ends. `round` must not have been trimmed.
  Segment segment_of(Round round) const;
  const Segment* find_segment(Epoch epoch) const;  // Among the sealed ones.
  bool has_epoch(Epoch epoch) const {
    return find_segment(epoch) != nullptr || (tail.state != TailState::idle && tail.epoch == epoch);
  }
  bool is_held_by(MachineId id) const;
  std::string title() const;  // "feed dish3"
};

// The numbers are stored. From `done` on, the graph has ended.
enum class RunState : std::uint8_t {
  idle,
  starting,
  running,
  done,
  stopped,
  failed,
  deleted,
  failed_but_logging,  // Its feeds go on until it is stopped, which leaves it `failed`.
};

inline bool has_failed(RunState state) { return state == RunState::failed || state == RunState::failed_but_logging; }
// Its graph has yet to end, or its feeds have.
inline bool is_under_way(RunState state) { return state < RunState::done || state == RunState::failed_but_logging; }
inline bool is_logging(RunState state) { return state == RunState::running || state == RunState::failed_but_logging; }
inline RunState once_stopped(RunState state) {
  if (has_failed(state)) return RunState::failed;
  return is_under_way(state) ? RunState::stopped : state;
}

// All that it takes to find a log. Its owner updates it in place, and those who refer to it look again now and then.
struct Directory {
  RunId run = 0;
  RunState state = RunState::idle;
  std::vector<Machine> machines;
  std::vector<LogLayout> logs;
  Sequence fenced_at = 0;  // By a recovery. Nobody obeys it until it has been through the last.
  bool unproven = false;   // Since a recovery. It can be read, but takes no input; see coordinator/logs/proof.hpp.
  bool operator==(const Directory&) const = default;

  bool ended() const { return state >= RunState::done; }  // Its graph has. The run may still be under way.
  bool failed() const { return has_failed(state); }
  bool under_way() const { return is_under_way(state); }
  bool expects_more(LogId log) const { return logs[log].is_feed ? under_way() : !ended(); }
  // How far the nodes of a run that has ended must still go, to mend its outputs.
  Round owed_end() const;
  bool computes() const { return ended() ? owed_end() > 0 : state == RunState::running && !unproven; }
  // It has ended, and no process has a role in its logs, so nothing is lost if the agents put it out of their minds.
  bool is_at_rest() const;
  Member member(MachineId id) const { return {id, machines[id].incarnation, machines[id].disk}; }
  MachineId find_machine(const std::string& name) const { return tidelock::find_machine(machines, name); }
  LogId find_log(const std::string& name, bool is_feed) const;  // Throws BadInput.
  // The one with the same name and frames as another run's, unless it is only borrowed here too.
  std::optional<LogId> find_same_log(const LogLayout& other) const;
  bool any_up(const std::vector<Holder>& holders) const;
  // Whether it is up, and still the process that was chosen.
  bool is_present(const Member& then) const { return machines[then.machine].up && member(then.machine) == then; }
  // Whether the processes that are left of it remember how far it got.
  bool can_vouch(const Ensemble& ensemble) const;
};

// Tests shrink these, to reach every edge with little data.
struct LogTuning {
  std::size_t file_bytes = 64 * kMiB;
  std::size_t write_bytes = 8 * kMiB;     // The most that is unsynced in a file, and so the most that can be torn.
  std::size_t backlog_bytes = 64 * kMiB;  // How far, in frames' bytes, the slowest member may fall behind the head.
  std::size_t memory_bytes = 384 * kMiB;  // For the latest frames of all the coded logs that a machine is the head of.
  Duration scrub_pause = 100ms;           // Between one batch and the next.
  bool (*has_spare_memory)() = nullptr;   // While it says so, frames that a node has yet to read may take more.
};

inline constexpr std::size_t kLogBatchBytes = 1 * kMiB;    // In one message, unless a single frame is larger.
inline constexpr std::size_t kLogWindowBytes = 32 * kMiB;  // The most that a writer may have unacknowledged.

}  // namespace tidelock
