// What all processes of the prototype share. It is laid out before any of them is forked, so pointers hold everywhere.
#pragma once

#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <array>
#include <climits>

#include "graph/cut.hpp"
#include "link/region.hpp"
#include "linux/os/fd.hpp"

namespace tidelock::prototype {

// Zeroed, shared with every later child, and never freed.
template <class T>
std::span<T> shared(std::size_t count) {
  constexpr std::size_t kArenaBytes = 64 * 1024 * kMiB;  // Only what is touched takes memory.
  static auto* const arena = static_cast<std::byte*>(
      mmap(nullptr, kArenaBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  static std::size_t used = 0;
  std::byte* const start = arena + used;
  used += (count * sizeof(T) + kCacheLine - 1) / kCacheLine * kCacheLine;
  TL_ASSERT(arena != MAP_FAILED && used <= kArenaBytes);
  return {reinterpret_cast<T*>(start), count};
}

inline void futex(std::atomic<std::uint32_t>& word, int operation, std::uint32_t value) {
  syscall(SYS_futex, &word, operation, value, nullptr, nullptr, 0);
}

// A node or a relay, as others see it.
struct Actor {
  Bell bell;
  int event_fd;  // One that owns sockets sleeps on this and on them. With 0, it sleeps on its bell.
  std::atomic<std::uint32_t> halted;
  std::atomic<bool> parked;
  std::atomic<Round> round;
  std::atomic<Round> cut;  // The last that it took, or the one to go back to.

  void notify(Reasons happened) {
    if (!bell.strike_off(happened)) return;
    event_fd != 0 ? void(eventfd_write(event_fd, 1)) : futex(bell.waiting_for, FUTEX_WAKE, 1);
  }
  void sleep_on_bell() {
    for (Reasons left; (left = bell.waiting_for) != kAwake;) futex(bell.waiting_for, FUTEX_WAIT, left);
  }
  // Stands still while the launcher rewinds the rings. Says whether it did.
  bool park_if_halted() {
    if (halted == 0) return false;
    parked = true;
    while (halted != 0) futex(halted, FUTEX_WAIT, 1);
    return true;
  }
};

// Frames are numbered by the round in which they are read. Slots beyond the bound are history.
struct Ring {
  alignas(kCacheLine) std::atomic<Round> written;
  alignas(kCacheLine) std::atomic<Round> read;
  std::atomic<Round> keep_from;  // With history: where the reader's machine would go back to.
  alignas(kCacheLine) std::byte* data;
  Round slots, bound;
  std::size_t frame_bytes, stride;
  Actor *writer, *reader;
  Reasons room_reason, frames_reason;

  std::byte* slot(Round frame) const { return data + frame % slots * stride; }
  Round unwrapped(Round frame) const { return slots - frame % slots; }
  Round room_end() const { return slots == bound ? read + bound : std::min(read + bound, keep_from + slots); }
  void publish_written(Round end) { written = end, reader->notify(frames_reason); }
  void publish_read(Round end) { read = end, writer->notify(room_reason); }
};

// A node's part of a checkpoint: the frames that its ports hold, then its stage's state.
struct Piece {
  std::atomic<Round> cut;
  std::span<std::byte> frames;
  std::span<std::byte> state;
};

struct World {
  static constexpr std::size_t kPiecesKept = 4;

  Graph graph;
  CutShape shape;
  Round cut_every = 0;
  std::vector<MachineId> where;
  std::span<Actor> nodes;
  std::span<Actor> relays;
  std::vector<Ring*> sending;    // By link: the ring on its writer's machine,
  std::vector<Ring*> receiving;  // and on its reader's, which may be the same.
  std::span<std::array<Piece, kPiecesKept>> pieces;
  std::vector<std::uint32_t> checksums;              // Of the right output frames: by round, then output.
  std::span<std::atomic<Round>> checked;             // By output.
  std::atomic<std::uint32_t>* generation = nullptr;  // Counts the rewinds of everyone.

  Piece& piece(NodeId node, Round cut) const { return pieces[node][cut / cut_every % kPiecesKept]; }

  // Calls copy(slot, place in the piece, bytes) for each frame that the node's ports hold at the cut.
  void for_held_frames(NodeId node, Round cut, auto copy) const {
    std::byte* next = piece(node, cut).frames.data();
    for (const LinkId id : graph.nodes[node].links) {
      const LinkSpec& link = graph.links[id];
      const Round end = shape.round_at(node, cut) + link.delay;
      for (Round frame = end - shape.frames_held(link); frame < end; ++frame, next += link.frame_bytes) {
        copy(sending[id]->slot(frame), next, link.frame_bytes);
      }
    }
  }
};

}  // namespace tidelock::prototype
