// Which machines hold which rounds of each log. Part of the plan, so it changes only by compare-and-swap in etcd.
//
// A log is a chain of segments, each with an epoch of its own. Within an epoch, one process writes each round once, so
// every copy of (epoch, round) has the same bytes wherever and whenever it is found. Old disks, repairs and stale
// readers are therefore harmless, and nothing is ever truncated. The one thing that needs agreement is where a segment
// ends.
#pragma once

#include <array>

#include "core/machine.hpp"
#include "core/round_set.hpp"

namespace tidelock {

using Epoch = std::uint64_t;

struct Segment {
  Epoch epoch = 0;
  Rounds rounds;
  std::vector<MachineId> holders;  // Each has all of it, or is fetching the rest.
  TL_FIELDS(epoch, rounds, holders)
  bool operator==(const Segment&) const = default;
};

// A machine as it was when it was chosen. If it has restarted since, its disk may have gone back in time.
struct Holder {
  MachineId machine = kNoMachine;
  Incarnation incarnation = 0;
  DiskId disk = 0;
  TL_FIELDS(machine, incarnation, disk)
  bool operator==(const Holder&) const = default;
};
using Pair = std::array<Holder, 2>;  // The head, which takes appends, then its backup.

enum class TailState : std::uint8_t {
  open,     // The pair appends.
  sealing,  // The pair stops, and reports how far it got.
  copying,  // The end is chosen. The next pair fetches the last rounds, which may have only one copy so far.
  idle,     // Nobody writes, so the epoch has not been opened, and the log ends at `first`. The pair is only a wish.
};

// How a tail stood in the plans from which a recovery has rebuilt it. Later ones may be on machines that are absent.
enum class Recovered : std::uint8_t {
  no,
  open,    // No later epoch can have begun unless one of its pair has it on disk that this one was fenced.
  fenced,  // Any two machines may have begun one.
};

// The last segment, whose end is not yet agreed.
struct Tail {
  Epoch epoch = 0;
  Round first = 0;
  Pair pair;
  TailState state = TailState::open;
  Rounds copy;  // While copying.
  Pair next;
  std::vector<MachineId> spares;  // While it cannot be sealed, they keep a further copy of its rounds,
  Round spared_end = 0;           // up to here.
  Recovered recovered = Recovered::no;
  TL_FIELDS(epoch, first, pair, state, copy, next, spares, spared_end, recovered)
  bool operator==(const Tail&) const = default;

  bool is_being_sealed() const { return state == TailState::sealing || state == TailState::copying; }
  // It is idle, and no absent machine can know better.
  bool is_final() const { return state == TailState::idle && recovered == Recovered::no; }
  std::vector<MachineId> members() const { return {pair[0].machine, pair[1].machine}; }
  // Everyone who may have some of it.
  std::vector<MachineId> holders() const;
};

// An output's former tail, which was ended without knowing how far its pair had got; see coordinator/catch_up.hpp.
struct Abandoned {
  Epoch epoch = 0;
  Pair pair;
  Round ceiling = kForever;  // It saved nothing from here on.
  TL_FIELDS(epoch, pair, ceiling)
  bool operator==(const Abandoned&) const = default;

  bool held_by(MachineId id) const { return pair[0].machine == id || pair[1].machine == id; }
};

struct LogLayout {
  std::string name;
  bool is_feed = false;
  std::uint32_t frame_bytes = 0;
  Round trimmed = 0;  // Earlier rounds have been deleted, as the retention setting asked.
  RoundSet lost;      // Rounds of which no holder has a sound copy.
  std::vector<Segment> sealed;
  Tail tail;
  RoundSet suspect;  // Rounds that seem lost. They are, if the holders still lack them once they have seen this.
  std::vector<Abandoned> abandoned;  // Until the log has caught up with them.
  TL_FIELDS(name, is_feed, frame_bytes, trimmed, lost, sealed, tail, suspect, abandoned)
  bool operator==(const LogLayout&) const = default;

  bool catching_up() const { return !abandoned.empty(); }
  // An end below this may be short of rounds that somebody has been given.
  Round least_sure_end() const;
  // The tail is given as a segment that never ends. `round` must not have been trimmed.
  Segment segment_of(Round round) const;
  const Segment* find_segment(Epoch epoch) const;  // Among the sealed ones.
  std::string title() const;                       // "feed dish3"
};

enum class RunState : std::uint8_t { idle, starting, running, done, stopped, failed, deleted };

// All that it takes to find a log. Its owner updates it in place, and those who refer to it look again now and then.
struct Directory {
  RunId run = 0;
  RunState state = RunState::idle;
  std::vector<Machine> machines;
  std::vector<LogLayout> logs;
  bool operator==(const Directory&) const = default;

  bool ended() const { return state >= RunState::done; }
  // It has ended, and no process has a role in its logs, so nothing is lost if the agents put it out of their minds.
  bool is_at_rest() const;
  Holder holder(MachineId id) const { return {id, machines[id].incarnation, machines[id].disk}; }
  MachineId find_machine(const std::string& name) const { return tidelock::find_machine(machines, name); }
  LogId find_log(const std::string& name, bool is_feed) const;  // Throws BadInput.
  bool any_up(const std::vector<MachineId>& ids) const;
  // Whether it is up, and still the process that was chosen.
  bool is_present(const Holder& then) const { return machines[then.machine].up && holder(then.machine) == then; }
  bool can_vouch(const Pair& pair) const { return is_present(pair[0]) || is_present(pair[1]); }
};

// Tests shrink these, to reach every edge with little data.
struct LogTuning {
  std::size_t file_bytes = 64 * kMiB;
  std::size_t write_bytes = 8 * kMiB;  // The most that is unsynced in a file, and so the most that can be torn.
  Duration scrub_pause = 100ms;        // Between one batch and the next.
};

inline constexpr std::size_t kLogBatchBytes = 1 * kMiB;    // In one message, unless a single frame is larger.
inline constexpr std::size_t kLogWindowBytes = 32 * kMiB;  // The most that a writer may have unacknowledged.

}  // namespace tidelock
