// What is said on the log lane. A connection's first message decides what the connection is for, and `to` names the
// agent that is to have it; see core/run_router.hpp.
#pragma once

#include "log/layout.hpp"

namespace tidelock {

// Who a writer is, as far as the cluster cares.
struct Sender {
  // Of a source that an agent started. A head takes only the one that its own agent gave out last, which fences the
  // rest.
  std::uint64_t token = 0;
  HostId host = 0;      // Of any other, if it is to draw the head there.
  std::string machine;  // Not sent: where that source was started. It sends nothing while the head is elsewhere.
  TL_FIELDS(token, host)
};

// Writer to head. The body is whole frames, perhaps none. Each Append follows on from the last.
struct Append {
  static constexpr std::uint8_t kType = 1;
  RunId run = 0;
  LogId log = 0;
  Round first = 0;
  Round heard = 0;  // How much the writer knows to be acknowledged, and so will never send again.
  Epoch epoch = 0;  // The latest that it knows of. An earlier one's head may lack rounds, and would call them lost.
  Sender sender;
  RoundSet flagged;  // Those of its frames in which flags stand for samples that the writer never got.
  Incarnation to = 0;
  // The last answer's `sent_ms`, plus the time since it came. So the head sees how long frames queue on their way.
  std::optional<std::uint32_t> echo_ms;
  // A later round for which the writer has samples. Other writers' flags for it wait, while it keeps saying so.
  std::optional<Round> claim;
  bool has_more = false;  // The rest of its batch follows at once.
  TL_FIELDS(run, to, log, first, heard, epoch, sender, flagged, echo_ms, claim, has_more)
};

// Head to writer.
struct Acked {
  static constexpr std::uint8_t kType = 2;
  Round end = 0;              // All rounds below it are committed, and those that this writer sent have its bytes.
  Round read = 0;             // How far readers have got.
  std::string notice;         // Why nothing more can be acknowledged for now, if that is so.
  Epoch epoch = 0;            // The head's, which may be later than any that the writer's plan shows.
  Sequence fenced_at = 0;     // Of the head's plan.
  std::uint32_t sent_ms = 0;  // By the head's clock.
  TL_FIELDS(end, read, notice, epoch, fenced_at, sent_ms)
  bool operator==(const Acked&) const = default;
};

enum class Refusal : std::uint8_t {
  gap,        // The log ends at `round`, before the first frame sent.
  conflict,   // The log has other bytes for `round`.
  read_only,  // The writer's key does not allow it.
  trimmed,    // The feed now starts at `round`, so earlier frames cannot be compared with it.
  fenced,     // Another source has taken the writer's place.
};

// Head to writer, and final.
struct Refused {
  static constexpr std::uint8_t kType = 3;
  Refusal reason = Refusal::gap;
  Round round = 0;
  TL_FIELDS(reason, round)

  Round confirmed = 0;  // Not sent: how much the writer had been told was committed.
};

// Head to another member. The body is records.
struct Replicate {
  static constexpr std::uint8_t kType = 4;
  RunId run = 0;
  LogId log = 0;
  Epoch epoch = 0;
  Round first = 0;
  std::uint64_t probe = 0;  // The member repeats it, to show that it still follows this head.
  Incarnation to = 0;
  Round witness = 0;  // The member notes on its disk that rounds below this may be acknowledged though some lack them.
  std::uint32_t slot = 0;  // To which the records are narrowed, if they are; see log/record.hpp.
  TL_FIELDS(run, to, log, epoch, first, probe, witness, slot)
};

// That member to the head.
struct Replicated {
  static constexpr std::uint8_t kType = 5;
  Round end = 0;
  bool disk_full = false;
  bool has_plan = false;  // The plan on its disk has this epoch as the tail.
  std::uint64_t probe = 0;
  Round witnessed = 0;
  TL_FIELDS(end, disk_full, has_plan, probe, witnessed)
};

// Reader to holder; one at a time.
struct Fetch {
  static constexpr std::uint8_t kType = 6;
  RunId run = 0;
  LogId log = 0;
  Epoch epoch = 0;
  Rounds rounds;
  // Asks the head for committed rounds only, and to wait a while for some. Otherwise the reader vouches for `rounds`.
  bool follow = false;
  Shard shard = kWhole;
  bool urgent = false;  // Otherwise old rounds are read with what the holder's live runs leave over.
  Incarnation to = 0;
  bool is_near = false;  // It is on the holder's machine, where asking again costs less than joining batches.
  // The reader verifies every record, so the holder need not, until the reader has been sent one that is unsound.
  bool suspects_damage = false;
  TL_FIELDS(run, to, log, epoch, rounds, follow, shard, urgent, is_near, suspects_damage)
};

// Holder to reader. The body is records from the first round asked for; perhaps none.
struct Fetched {
  static constexpr std::uint8_t kType = 7;
  bool from_head = false;
  Round committed = 0;         // Only the head knows.
  Round next_held = kForever;  // The first round after the one asked for that this holder has.
  bool last = false;           // The log is idle, so any machine can answer for its head.
  TL_FIELDS(from_head, committed, next_held, last)
};

// Writer to another member, if the head does not answer it. All that follows is passed on to the head, and its answers
// back.
struct Detour {
  static constexpr std::uint8_t kType = 8;
  RunId run = 0;
  LogId log = 0;
  Incarnation to = 0;
  TL_FIELDS(run, to, log)
};

// Types 10 and 11 are in agent/sources/pull.hpp.

}  // namespace tidelock
