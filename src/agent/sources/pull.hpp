// What a feed's collector and a listed machine say to each other, on the log lane. One question is asked at a time.
#pragma once

#include "core/streams.hpp"
#include "core/wire.hpp"
#include "log/messages.hpp"

namespace tidelock {

inline constexpr std::size_t kPullBytes = 8 * kMiB;  // The most that is asked for at once, unless one frame is larger.
inline constexpr std::size_t kMostPulledRuns = kMostExactRuns;

using VolunteerId = std::uint64_t;                  // Outlasts a process, if its samples do.
inline constexpr std::size_t kMostVolunteers = 64;  // Of one feed.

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

// Of Pull::sound. What is forgotten has to be compared with the log, so this allows for the gaps of a whole catch-up.
inline void forget_oldest_runs(ByteSet& bytes) {
  constexpr std::size_t kKeptRuns = 32 * kMostPulledRuns;
  const std::vector<ByteSpan>& runs = bytes.runs();
  if (runs.size() > 2 * kKeptRuns) bytes.remove({0, runs[runs.size() - kKeptRuns].first});
}

// See StreamNews::held.
inline ByteSet held_from(const ByteSet& held, Round first) {
  return outline_of(held, first).bytes.within(ByteSpan{first, kForever});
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
  ByteSpan wanted;                      // Of that stream; perhaps nothing.
  std::vector<VolunteerId> volunteers;  // For a volunteer: those that a later head is to await.
  std::string notice;                   // See Acked.
  bool only_reads = false;              // It is not the head's, and says nothing of the log.
  std::uint64_t read = 0;  // Names the reading of `wanted`, which may outlast this question; see lasting_reads.hpp.
  bool is_heard = false;   // A receiver that is open for this feed has samples, and hears.
  TL_FIELDS(run, to, feed, epoch, committed, sound, from, stream, wanted, volunteers, notice, only_reads, read,
            is_heard)
};

// A receiver that no plan lists opens its connection to the head with this. The head then pulls, as from a machine.
struct Volunteering {
  static constexpr std::uint8_t kType = 12;
  RunId run = 0;
  Incarnation to = 0;
  LogId feed = 0;
  VolunteerId id = 0;
  bool is_live = true;  // Otherwise it reads a capture, and is not awaited once it has gone.
  Sender sender;
  std::vector<VolunteerId> others;  // As the last head named them.
  TL_FIELDS(run, to, feed, id, is_live, sender, others)
};

// See StreamState.
struct StreamNews {
  StreamId stream = 0;
  Reception reception = Reception::closed;
  ByteSet held;  // If there are very many runs, the last stands for all the rest, gaps included.
  Round settled = 0;
  std::uint32_t silent_ms = 0;
  std::uint32_t hold_ms = 0;
  Round exact_end = kForever;  // Of `held`, if that is known.
  bool is_open = true;         // For this feed.
  TL_FIELDS(stream, reception, held, settled, silent_ms, hold_ms, exact_end, is_open)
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
  bool is_reading = false;  // What is wanted has yet to come from the disk, so none of it is given or denied.
  TL_FIELDS(streams, given, list, is_reading)
};

using AnswerPull = std::function<void(const Pulled&, const std::vector<SampleSpan>&)>;

inline void check_pull(const Pull& pull, const Directory& directory) {
  well_formed(pull.run == directory.run && pull.feed < directory.logs.size(), "a pull of no feed");
  well_formed(pull.wanted.count() <= std::max<std::size_t>(kPullBytes, directory.logs[pull.feed].frame_bytes),
              "a pull of too much");
}

inline void send_pulled(Connection& connection, Pulled pulled, const std::vector<SampleSpan>& samples) {
  Buffers body;
  for (const SampleSpan& span : samples) {
    pulled.given.add({span.first, span.first + span.values.size()});
    body.push_back(span.values);
  }
  send(connection, pulled, std::move(body));
}

// Throws Malformed unless they are among those that were wanted.
inline std::vector<SampleSpan> samples_of(const Pulled& pulled, const Buffer& body, ByteSpan wanted) {
  well_formed(pulled.given.count() == body.size() && pulled.given.within(wanted) == pulled.given,
              "samples that were not asked for");
  std::vector<SampleSpan> samples;
  std::size_t offset = 0;
  for (const ByteSpan span : pulled.given.runs()) {
    samples.push_back({span.first, body.slice(offset, span.count())});
    offset += span.count();
  }
  return samples;
}

inline void add_flags(Buffers& parts, std::size_t bytes) {
  static const Buffer kFlags(std::string(kLogBatchBytes, '\x80'));
  while (bytes > 0) bytes -= parts.emplace_back(kFlags.slice(0, bytes)).size();
}

}  // namespace tidelock
