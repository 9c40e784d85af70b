// Appends frames to a log, and keeps resending them to whichever machine is its head until they are acknowledged.
// Feeds and outputs are both written with it.
//
// A message costs a sync on every member and a dozen wake-ups on its way to the graph, however little it holds. So
// frames that come in a trickle are gathered for a few milliseconds, here at the source, and everything after sees
// fewer batches. All feeds cut theirs at the same moments of the wall clock, so that a machine wakes once for the ten
// shards that it holds, and its disk syncs them together. A clock that is wrong costs only that.
#pragma once

#include <deque>

#include "clock/periods.hpp"
#include "log/fetcher.hpp"

namespace tidelock {

inline constexpr Duration kShortestFeedPeriod = 16ms;

class LogWriter {
 public:
  LogWriter(LogAccess access, LogId log, Round first, std::size_t window_bytes, Sender sender = {});

  void follow(const ClockSettings& clock) { clock_ = clock; }

  Round end() const { return end_; }
  Round acked() const { return acked_; }
  // Whether the head has acknowledged everything, and that there is no gap before it.
  bool settled() const { return accepted_ && acked_ == end_; }
  bool finds_log_idle() const { return layout().tail.state == TailState::idle; }
  bool stands_by() const;  // It is a source on another machine than the head, and sends nothing.
  bool connected() const { return connection_ != nullptr && clock_lead_; }
  // Its head has missed its turn to repeat itself, or the plan has none. One that is merely slow does neither.
  bool has_lost_its_head() const;
  // How long it has waited for an acknowledgement.
  Duration waited() const { return settled() ? 0ms : access_.loop.now() - progress_at_; }
  // How many frames the next push may have.
  Round room() const;
  void push(Buffer frames) { push_parts({std::move(frames)}); }
  void push_parts(Buffers parts);  // Whole frames together, though not each by itself.
  // Has these rounds counted as flagged. Call it before they are pushed.
  void flag(const RoundSet& rounds) { flagged_.add(rounds); }
  // It has samples for that round, and cannot push them yet. Call it again and again; see Append.
  void claim(std::optional<Round> round);

  std::function<void(const Acked&)> on_acked;
  std::function<void(const Refused&)> on_refused;  // Nothing follows it.

 private:
  struct Batch {
    Rounds rounds;
    Buffers parts;
  };

  const LogLayout& layout() const { return access_.directory.logs[log_]; }
  Epoch acked_in() const;
  void note_told() const;
  Append append_of(Rounds rounds) const;
  void keep_connected();
  Duration time_to_gather() const;
  void send_in_time();
  void send_gathered();
  void transmit();
  void transmit(const Batch& batch);
  void receive(const Message& message);

  LogAccess access_;
  LogId log_;
  Sender sender_;
  std::size_t frame_bytes_;
  Round window_;
  ClockSettings clock_;
  Round acked_;
  Round end_;
  Round sent_;
  std::deque<Batch> unacked_;  // From `acked_` up to `sent_`.
  Buffers gathered_;           // From there up to `end_`.
  Round transmitted_ = 0;      // On this connection.
  Round first_new_ = 0;        // That its head had yet to commit, when it was made.
  RoundSet flagged_;
  std::optional<Round> claim_;
  Time claimed_at_{};
  Time sent_at_ = -kNever;
  std::optional<Duration> clock_lead_;  // Of the head, once it has answered on this connection.
  bool accepted_ = false;
  bool refused_ = false;
  std::size_t detours_ = 0;  // The followers take turns, since one of them may be cut off too.
  bool on_detour_ = false;
  ConnectionPtr connection_;
  Incarnation dialled_ = 0;
  Epoch epoch_ = 0;           // That the connection was made for.
  Epoch acked_in_ = 0;        // Of the last head that answered,
  Sequence acked_under_ = 0;  // and the recovery that its plan had been through.
  Time progress_at_;
  Time heard_at_;     // Or when the connection was made.
  Time answered_at_;  // Or when the epoch began.
  Ticker ticker_;
  Lifetime gathering_;
};

}  // namespace tidelock
