// An elastic buffer: frames in shared memory between one writer and one reader.
//
// Frames are numbered by the round in which they are read. The reader's count is the writer's credit, and a ring has
// room for `bound` frames beyond it. A link between machines is a ring on each side, and the sending side frees a slot
// only when the far reader has read it. That side has more slots than room, so it also has the latest frames that have
// been read: its history, for a reader that starts again. Nothing trims that, and nobody waits for it.
// Frames lie one after another with no gaps, here and on the wire.
#pragma once

#include "clock/beacon.hpp"
#include "core/buffer.hpp"
#include "core/fields.hpp"
#include "link/region.hpp"

namespace tidelock {

struct RingCounters {
  struct alignas(kCacheLine) End {
    std::atomic<Round> count;
    std::atomic<std::uint64_t> beacon;
    std::atomic<Round> wanted;        // This end's bell stays quiet while the other's count is below this.
    std::atomic<std::uint32_t> peak;  // The writer's.
  };
  End writer;
  End reader;
  alignas(kCacheLine) std::atomic<std::uint64_t> loan;  // See loans.hpp.
  std::atomic<Round> loan_start;                        // The frame in the borrowed buffer's first slot.
};

struct RingPlace {
  std::uint64_t counters_offset = 0;
  std::uint64_t slots_offset = 0;
  std::uint32_t slots = 0;
  std::uint32_t frame_bytes = 0;
  BellId writer = 0;
  BellId reader = 0;
  Reasons room_reason = kAnything;  // What the ring is to its writer's bell, and to its reader's.
  Reasons frames_reason = kAnything;
  std::uint32_t branch_bells = 0;  // If it is a branch's outlet, how many bells before its writer's may wait for room.
  bool borrows = false;            // It keeps its frames in a loan when it can.
  std::uint32_t history = 0;       // How many of the slots are beyond the bound.
  TL_FIELDS(counters_offset, slots_offset, slots, frame_bytes, writer, reader, room_reason, frames_reason, branch_bells,
            borrows, history)

  std::uint32_t bound() const { return slots - history; }
  std::size_t bytes() const { return std::size_t{slots} * frame_bytes; }
};

class Ring {
 public:
  Ring(Region& region, const RingPlace& place)
      : region_(&region),
        place_(place),
        counters_(&region.at<RingCounters>(place.counters_offset)),
        slots_(region.bytes().data() + place.slots_offset) {
    TL_ASSERT(place.slots_offset + place.bytes() <= region.bytes().size());
  }

  const RingPlace& place() const { return place_; }
  RingCounters& counters() const { return *counters_; }
  void keep_frames_at(std::uint64_t offset, Round first) {
    slots_ = region_->bytes().data() + offset;
    first_ = first;
  }
  std::byte* slot(Round frame) const { return slots_ + index(frame) * place_.frame_bytes; }
  Round slots_before_wrap(Round frame) const { return place_.slots - index(frame); }
  // The slots from `frame` on, up to `end` or to where the ring wraps.
  std::span<std::byte> run(Round frame, Round end) const {
    return {slot(frame), std::min(end - frame, slots_before_wrap(frame)) * place_.frame_bytes};
  }

  Round written() const { return counters_->writer.count.load(); }
  Round read() const { return counters_->reader.count.load(); }
  Round room_end() const { return read() + place_.bound(); }  // Frames below this may be written.
  std::uint32_t peak() const { return counters_->writer.peak.load(std::memory_order_relaxed); }
  // As a bystander sees it, who may be held up between the two counters.
  std::uint32_t occupancy() const {
    const Round end = written();
    return static_cast<std::uint32_t>(end - std::min(end, read()));
  }
  Beacon writer_beacon() const { return Beacon::unpack(counters_->writer.beacon.load(std::memory_order_relaxed)); }
  Beacon reader_beacon() const { return Beacon::unpack(counters_->reader.beacon.load(std::memory_order_relaxed)); }

  // Before either side has started. It is then empty.
  void start_at(Round frame) { counters_->reader.count = counters_->writer.count = frame; }

  void publish_written(Round end, Beacon beacon = {}) {
    const Round held = end - std::min(end, read());  // The reader is ahead of a writer that has started again.
    TL_ASSERT(held <= place_.bound());
    if (held > peak()) counters_->writer.peak.store(static_cast<std::uint32_t>(held), std::memory_order_relaxed);
    counters_->writer.beacon.store(beacon.pack(), std::memory_order_relaxed);
    counters_->writer.count = end;
  }
  void publish_read(Round end, Beacon beacon = {}) {
    counters_->reader.beacon.store(beacon.pack(), std::memory_order_relaxed);
    counters_->reader.count = end;
  }

  // Spares the relay the news of each frame or credit. As with its bell, it must look once more after lowering these.
  void wake_reader_at(Round written) { want(counters_->reader, written); }
  void wake_writer_at(Round read) { want(counters_->writer, read); }
  void notify_reader() {
    if (written() >= counters_->reader.wanted) region_->notify(place_.reader, place_.frames_reason);
  }
  void notify_writer() {
    for (BellId bell = place_.writer - place_.branch_bells; bell < place_.writer; ++bell) region_->notify(bell, kGate);
    if (read() >= counters_->writer.wanted) region_->notify(place_.writer, place_.room_reason);
  }

 private:
  static void want(RingCounters::End& end, Round count) {
    if (end.wanted.load(std::memory_order_relaxed) != count) end.wanted = count;
  }
  Round index(Round frame) const { return (frame - first_) % place_.slots; }

  Region* region_;
  RingPlace place_;
  RingCounters* counters_;
  std::byte* slots_;
  Round first_ = 0;
};

}  // namespace tidelock
