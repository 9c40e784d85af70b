// One writer's connection to a head. Frames for new rounds are appended; frames for rounds that the log has already are
// compared with it. That one rule makes resending harmless, keeps input write-once, and checks every replayed output.
// The exception is output that is being computed again, since there is nothing left to compare it with. Only
// built-in stages' output ever is.
#pragma once

#include <deque>

#include "core/fading_peak.hpp"
#include "log/head.hpp"
#include "log/reader.hpp"

namespace tidelock {

class AppendSession {
 public:
  // This machine's copy of a sealed segment, or null if it is not a holder.
  using OwnCopy = std::function<Replica*(Epoch)>;
  AppendSession(LogAccess access, LogId log, Head& head, const Round& furthest_read, ConnectionPtr connection,
                const Message& first, OwnCopy own_copy = {}, std::uint64_t source_token = 0);

  bool closed() const { return connection_ == nullptr; }
  bool is_writing() const { return !closed() && !refused_; }
  const Sender& sender() const { return sender_; }
  // The longest lately, with the queues at both ends.
  std::uint32_t round_trip_ms() const { return static_cast<std::uint32_t>(round_trip_ms_.at(access_.loop.now())); }
  // Unless it is that source, or no source at all, nothing more is taken from it.
  void fence_unless(std::uint64_t token);
  // Goes on with whatever waited for a commit.
  void advance();
  // Repeats the last acknowledgement, so that the writer can tell a slow head from a silent one.
  void keep_alive();

 private:
  // The writer has begun beyond the log's end. It is told so once the probe has been answered.
  struct Gap {
    Round end = 0;
    std::uint64_t probe = 0;
  };

  const LogLayout& layout() const { return access_.directory.logs[log_]; }
  std::uint32_t now_ms() const { return static_cast<std::uint32_t>(access_.loop.now() / 1ms); }
  void receive(const Message& message);
  bool settle_known_rounds();
  Round end_of_unclaimed() const;
  void restore();
  void compare(const Frames& logged);
  void consume(Round count);
  void acknowledge();
  void refuse(Refusal reason, Round round);

  LogAccess access_;
  LogId log_;
  Head& head_;
  const Round& furthest_read_;
  OwnCopy own_copy_;
  ConnectionPtr connection_;
  Sender sender_;
  RoundSet flagged_;
  RoundSet seams_;  // The rounds at which a message goes on with the batch of the one before.
  std::optional<Round> claim_;
  std::deque<Buffer> waiting_;  // Frames from `next_` up to `received_`.
  Round next_;
  Round received_;
  Round restored_end_ = 0;
  std::unique_ptr<LogReader> reader_;
  Time asked_at_{};
  std::optional<Acked> last_ack_;
  FadingPeak round_trip_ms_{500ms};
  std::optional<Gap> gap_;
  bool refused_ = false;
};

}  // namespace tidelock
