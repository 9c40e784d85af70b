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

using Epoch = std::uint32_t;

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
};

// The last segment, whose end is not yet agreed.
struct Tail {
  Epoch epoch = 0;
  Round first = 0;
  Pair pair;
  TailState state = TailState::open;
  Rounds copy;  // While copying.
  Pair next;
  TL_FIELDS(epoch, first, pair, state, copy, next)
  bool operator==(const Tail&) const = default;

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
  std::string title() const;  // "feed dish3"
};

enum class RunState : std::uint8_t { idle, starting, running, done, stopped, failed };

inline constexpr std::string_view kWhenFull =
    "so many failures have split the logs that the plan is full, and nothing more is acknowledged; export the run and "
    "start another, or submit it again with --retain";

// All that it takes to find a log. Its owner updates it in place, and those who refer to it look again now and then.
struct Directory {
  RunId run = 0;
  RunState state = RunState::idle;
  std::vector<Machine> machines;
  std::vector<LogLayout> logs;
  bool full = false;  // There is no room to list more segments, so no log takes frames.
  bool operator==(const Directory&) const = default;

  bool ended() const { return state == RunState::done || state == RunState::stopped || state == RunState::failed; }
  Holder holder(MachineId id) const { return {id, machines[id].incarnation, machines[id].disk}; }
  MachineId find_machine(const std::string& name) const;        // kNoMachine if there is none.
  LogId find_log(const std::string& name, bool is_feed) const;  // Throws BadInput.
  bool has_other(const Machine& machine) const;                 // Of that name.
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
