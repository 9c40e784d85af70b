// The memory that one machine's nodes, agent and relay share for one generation: a header, a bell for each of them,
// and the rings. Nothing in it is ever reused. A rewind makes a new region, so a process that was frozen through one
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

// What a sleeper is waiting for, so that nothing else wakes it. Other values name one end of one ring.
using Reason = std::uint32_t;
inline constexpr Reason kAwake = 0;
inline constexpr Reason kAnything = 1;
inline constexpr Reason kClock = 2;
inline constexpr Reason kGate = 3;

struct alignas(kCacheLine) Bell {
  std::atomic<Reason> waiting_for;
  std::atomic<Round> round;  // A node's, under barrier pacing.
};

struct alignas(kCacheLine) RegionHeader {
  std::atomic<bool> superseded;
  std::atomic<std::int64_t> schedule_origin_ns;  // On this machine's clock.
  std::atomic<Round> gate;                       // Under barrier pacing, rounds below it may run.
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

  // A sleeper sets its reason and then looks once more; a waker makes its change and then calls this. Both use
  // sequentially consistent operations, so at least one of them sees what the other did.
  void notify(BellId id, Reason reason) {
    std::atomic<Reason>& waiting_for = bell(id).waiting_for;
    const Reason wanted = waiting_for.load();
    if (wanted == kAwake || (wanted != reason && wanted != kAnything && reason != kAnything)) return;
    if (waiting_for.exchange(kAwake) != kAwake) wake(id);
  }

 protected:
  virtual void wake(BellId id) = 0;
};

using RegionPtr = std::shared_ptr<Region>;

}  // namespace tidelock
