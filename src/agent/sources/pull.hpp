// What a feed's collector and a listed machine say to each other, on the log lane. One question is asked at a time.
#pragma once

#include "core/streams.hpp"
#include "log/messages.hpp"

namespace tidelock {

inline constexpr std::size_t kPullBytes = 8 * kMiB;  // The most that is asked for at once, unless one frame is larger.
inline constexpr std::size_t kMostPulledRuns = 4096;

inline Round first_byte_of(Round round, std::size_t frame_bytes) {
  return round < kForever / frame_bytes ? round * frame_bytes : kForever;
}

// The rounds that those bytes are part of.
inline Rounds rounds_of(ByteSpan bytes, std::size_t frame_bytes) {
  return bytes.empty() ? Rounds{} : Rounds{bytes.first / frame_bytes, (bytes.end - 1) / frame_bytes + 1};
}

inline ByteSpan bytes_of(Rounds rounds, std::size_t frame_bytes) {
  return {first_byte_of(rounds.first, frame_bytes), first_byte_of(rounds.end, frame_bytes)};
}

inline ByteSpan hull_of(const ByteSet& bytes) {
  return bytes.empty() ? ByteSpan{} : ByteSpan{bytes.next(0), bytes.end()};
}

inline void forget_oldest_runs(ByteSet& bytes) {
  const std::vector<ByteSpan>& runs = bytes.runs();
  if (runs.size() > kMostPulledRuns) bytes.remove({0, runs[runs.size() - kMostPulledRuns].first});
}

struct Pull {
  static constexpr std::uint8_t kType = 10;
  RunId run = 0;
  Incarnation to = 0;
  LogId feed = 0;
  Epoch epoch = 0;
  Round committed = 0;
  ByteSet sound;   // Committed with true samples, since the last answer. Other bytes must be compared with the log.
  Round from = 0;  // The answer need not tell of earlier bytes.
  StreamId stream = 0;
  ByteSpan wanted;  // Of that stream; perhaps nothing.
  TL_FIELDS(run, to, feed, epoch, committed, sound, from, stream, wanted)
};

// See StreamState.
struct StreamNews {
  StreamId stream = 0;
  Reception reception = Reception::closed;
  ByteSet held;  // If there are very many runs, the last stands for all the rest, gaps included.
  Round settled = 0;
  std::uint32_t silent_ms = 0;
  std::uint32_t hold_ms = 0;
  TL_FIELDS(stream, reception, held, settled, silent_ms, hold_ms)
};

// The machines that a version of the plan lists for a feed.
struct FeedList {
  Sequence sequence = 0;
  std::vector<MachineId> machines;  // In order.
  TL_FIELDS(sequence, machines)
};

// The body is the samples that are `given`, in order.
struct Pulled {
  static constexpr std::uint8_t kType = 11;
  std::vector<StreamNews> streams;
  ByteSet given;
  FeedList list;
  TL_FIELDS(streams, given, list)
};

}  // namespace tidelock
