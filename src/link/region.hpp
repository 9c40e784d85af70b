// The memory that one machine's nodes, agent and relay share as one cell: a header, a bell for each of them,
// and the rings. Nothing in it is ever reused. A restart makes a new region, so a process that was frozen through one
// can only scribble on memory that nobody reads any more.
#pragma once

#include <atomic>
#include <memory>

#include "core/error.hpp"
#include "core/types.hpp"

namespace tidelock {

inline constexpr std::size_t kCacheLine = 64;

using BellId = std::uint32_t;
inline constexpr BellId kAgentBell = 0;
inline constexpr BellId kRelayBell = 1;
inline constexpr BellId kFirstNodeBell = 2;

struct Bells {
  BellId begin = 0;
  BellId end = 0;
};

// What a sleeper is waiting for, a bit for each thing. It is woken when the last of them has happened, since a node
// that has only some of its frames can do nothing but go back to sleep.
using Reasons = std::uint32_t;
inline constexpr Reasons kAwake = 0;
inline constexpr Reasons kAnything = ~kAwake;
inline constexpr Reasons kClock = 1;
inline constexpr Reasons kGate = 2;  // The barrier, a branch's outlet, or the ceiling.
// The agent waits for one of these. An output's frames are kAnything to it, and so wake it from both.
inline constexpr Reasons kOnlyOutput = 1;
inline constexpr Reasons kRoomForInput = 2;
// For a node's inputs and ports, counted together. Rings that share a bit may wake it early, which is harmless.
constexpr Reasons reason_for_ring(std::size_t index) { return 4U << index % 30; }

// What the scheduler knows of a node.
struct Seat {
  std::atomic<std::int32_t> pid;
  std::atomic<std::uint32_t> called;  // 1 once it may start its next turn.
  std::atomic<std::uint32_t> core;    // Of that turn, or its last.
  std::atomic<bool> pinned;
  std::atomic<bool> waits_its_turn;  // When roused, it does not preempt what is running on its core.
  std::atomic<BellId> branch_begin;  // The bells of its branch, or just its own.
  std::atomic<BellId> branch_end;

  bool taken() const { return pid != 0; }  // Never, on a machine with no scheduler.
};

struct SchedulerPlace {
  std::uint64_t offset = 0;
  std::uint32_t first_core = 0;  // Among the machine's.
  std::uint32_t cores = 0;       // 0 if there is no scheduler.
  BellId bells = 0;
};

struct LoanPlace {
  std::uint64_t ledger_offset = 0;
  std::uint64_t buffers_offset = 0;
  std::uint64_t buffer_bytes = 0;
};

struct alignas(kCacheLine) Bell {
  std::atomic<Reasons> waiting_for;
  std::atomic<Round> round;  // A node's, under barrier pacing.
  Seat seat;

  // True for the one caller that strikes off the last reason, and so has to end the sleep.
  bool strike_off(Reasons happened) {
    if ((waiting_for.load() & happened) == 0) return false;
    const Reasons before = waiting_for.fetch_and(~happened);
    return before != kAwake && (before & ~happened) == kAwake;
  }
};

struct alignas(kCacheLine) RegionHeader {
  std::atomic<bool> superseded;
  std::atomic<std::int64_t> schedule_origin_ns;  // On this machine's clock.
  std::atomic<Round> gate;                       // Under barrier pacing, rounds below it may run.
  std::atomic<Round> ceiling;                    // A cut that a re-run may not pass for now.
  SchedulerPlace scheduler;
  LoanPlace loans;
};

// Starts zeroed.
class SharedMemory {
 public:
  virtual ~SharedMemory() = default;
  virtual std::span<std::byte> bytes() const = 0;

  template <class T>
  T& at(std::size_t offset) const {
    TL_ASSERT(offset + sizeof(T) <= bytes().size());
    return *reinterpret_cast<T*>(bytes().data() + offset);
  }
};

class Region : public SharedMemory {
 public:
  static constexpr std::size_t offset_of(BellId bell) { return sizeof(RegionHeader) + bell * sizeof(Bell); }
  RegionHeader& header() const { return at<RegionHeader>(0); }
  Bell& bell(BellId id) const { return at<Bell>(offset_of(id)); }

  // A sleeper sets its reasons and then looks once more; a waker makes its change and then calls this. Both use
  // sequentially consistent operations, so at least one of them sees what the other did.
  void notify(BellId id, Reasons happened) {
    if (bell(id).strike_off(happened)) wake(id);
  }

  // Keeps a frozen node from holding up the scheduler. The agent calls this many times a second.
  virtual void tend() = 0;
  // Tells the nodes to let go.
  virtual void supersede(BellId bells) = 0;

 protected:
  virtual void wake(BellId id) = 0;
};

using RegionPtr = std::shared_ptr<Region>;

}  // namespace tidelock
