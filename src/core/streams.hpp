// The samples that one machine's receivers keep, as an agent is handed them.
//
// A receiver knows of no plan, log or etcd. It is started from a job in the machine's folder, outlives its agent, and
// keeps what it hears by its place in the feed. Places are counted in bytes from the start of round 0, since a packet
// need not fill a round. Callbacks run on the loop, never inside the call.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "core/buffer.hpp"
#include "core/machine.hpp"
#include "core/round_set.hpp"

namespace tidelock {

using StreamId = std::uint64_t;
using ByteSpan = Rounds;  // Of a feed.
using ByteSet = RoundSet;

inline ByteSpan hull_of(const ByteSet& bytes) {
  return bytes.empty() ? ByteSpan{} : ByteSpan{bytes.next(0), bytes.end()};
}

// A board with a dead input leaves a gap in each block, so a long wait has millions. No look copies them all.
inline constexpr std::size_t kMostExactRuns = 4096;

// A set that is exact from some byte on for so many runs. Further runs, and earlier ones, may be joined over their
// gaps.
struct Outline {
  ByteSet bytes;
  Round exact_end = kForever;
};
Outline outline_of(const ByteSet& bytes, Round from, std::size_t most_runs = kMostExactRuns);

// All that a receiver is told. Runs whose jobs are equal share one stream.
struct StreamJob {
  std::string command;  // With no placeholder left in it.
  std::uint32_t frame_bytes = 0;
  double rate = 0;                      // Rounds that are sampled each second, or 0 if only the command says.
  std::optional<std::int64_t> start;    // When round 0 was sampled, in seconds since 1970, if the graph says.
  std::optional<bool> real;             // Whether a sample is one byte or two, if the graph says.
  std::int64_t rehearsal_origin_s = 0;  // When round 0 was due, for stamps that do not follow UTC. No part of its name.
  bool operator==(const StreamJob&) const = default;
};

enum class Reception : std::uint8_t {
  closed,   // It has no job, and its process has gone. It will never have more.
  absent,   // It has a job, but has yet to start, has died or is frozen. So it can say nothing of the antenna.
  silent,   // It listens, has heard nothing of the stream lately, and holds nothing back.
  hearing,  // Packets of the stream have come lately, or some wait to be settled.
};

struct StreamState {
  Reception reception = Reception::closed;
  int pid = 0;
  ByteSet held;           // The true samples that read() can give, from memory or disk, as an Outline.
  Round settled = 0;      // It will add no byte below this, unless its stamps go back.
  Duration silent_for{};  // By the receiver's own clock.
  Duration hold{};  // For how long its command says that another machine is to be awaited; 0 if that is not known.
  std::uint64_t dropped_bytes = 0;  // Wanted, and given up for want of room.
  std::string trouble;              // How its last process ended, or what the present one complains of.
  Round exact_end = kForever;       // Of `held`.
  bool fails_to_start = false;      // It has no process, its last one failed, and it has never had a sample.
};

// What one feed of one run still needs of a stream. A byte is deleted only when no bookmark has it.
struct Bookmark {
  RunId run = 0;
  LogId feed = 0;
  ByteSpan wanted;  // Yet to be logged. A stop or a last round ends it.
  ByteSet kept;     // Passed by the log, which has flags there. They go only with the bookmark.
  bool operator==(const Bookmark&) const = default;
};

// One unbroken run of true samples.
struct SampleSpan {
  Round first = 0;
  Buffer values;
};

class Streams {
 public:
  virtual ~Streams() = default;

  virtual StreamId name_of(const StreamJob& job) const = 0;
  // Those that have a job, a bookmark or samples here, from whichever agent. It is cheap.
  virtual std::vector<StreamId> list() = 0;
  // From now on a receiver is kept running for it, through restarts of the agent and of the machine. Both are
  // idempotent and cheap. A stream stays open while any run's feed has it open.
  virtual void open(const StreamJob& job, RunId run, LogId feed) = 0;
  virtual void close(StreamId stream, RunId run, LogId feed) = 0;
  virtual StreamState look_from(StreamId stream, Round byte) = 0;  // Cheap enough for every few milliseconds.
  StreamState look(StreamId stream) { return look_from(stream, 0); }
  // What it has of that span, in order.
  virtual void read(StreamId stream, ByteSpan span, std::function<void(std::vector<SampleSpan>)> done) = 0;

  // Set a bookmark before the stream is opened. It may be moved often: after a power cut it may have gone back.
  virtual void mark(StreamId stream, const Bookmark& bookmark) = 0;
  virtual void unmark(StreamId stream, RunId run, LogId feed) = 0;
  virtual std::vector<Bookmark> bookmarks(StreamId stream) = 0;
  virtual void leave_room(std::uint64_t bytes) = 0;  // To receivers, the disk is full when so much is free.
};

}  // namespace tidelock
