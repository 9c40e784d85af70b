// Puts one stream's packets where their stamps say, and decides when one that has not come is lost.
//
// Flags cannot be taken out of a log again, so the danger is a packet from the future: believe it, and all the true
// samples up to it are lost. Hence a gap is given up only when
//
//   - nothing from before its end has arrived for a while, which never happens to a stray while the stream is alive;
//   - if it is long, several packets agree on where it ends; and
//   - that much time has passed. If not, the stamps have jumped. They are then kept aside, and believed if they last.
//
// A packet that came long before those around it is a stray, or came by a faster path. Only a second copy can show
// which. So it is kept as a spare, and fills a gap if its neighbours, which came as soon, have proved true,
// or have become the stream.
//
// A capture's own times may have been set, or be those of several interfaces in turn. So its clock is the stream's:
// each packet takes as long as its samples did.
#pragma once

#include <map>

#include "radio/packets/backlog.hpp"

namespace tidelock::radio {

inline constexpr Duration kOutage = 500ms;     // A pause that long is no jitter.
inline constexpr Position kReachPackets = 64;  // That one may overtake.

struct SequencerOptions {
  double bytes_per_s = 0;
  Position end = kFar;
  Duration patience = 50ms;  // With a late packet.
  Duration hold = 10s;       // How much of the stream may be kept.
  Duration max_gap = 60s;    // The most that is flagged on the word of stamps alone.

  std::size_t hold_bytes() const { return static_cast<std::size_t>(std::min(bytes_per_s * to_seconds(hold), 1e18)); }
};

class Sequencer {
 public:
  Sequencer(const SequencerOptions& options, bool is_live, Backlog& backlog, Tally& tally);

  // The stream is likely to have been there at that time. So the first packets are believed if they agree with that to
  // within `max_gap`, however long the log has gone without.
  void expect(Position position, Time time) { expected_.push_back({position, time}); }
  // Position 0 was sampled then, by UTC. Packets that agree with that have not jumped, however late the others were.
  void set_origin(Time time) { utc_ = {0, time}; }
  // This and finish() throw BadInput if a capture goes on beyond `max_gap`. It can be given again, with a larger one.
  void add(Samples samples, Time arrival);
  // Other samples have come for that place. Those that came first are flagged, unless they are long settled.
  void withdraw(Position position);
  // No live packet that arrived before `now` is still to be added.
  void advance(Time now);
  // But for those that are being kept from it, of which the first arrived then.
  void await_packets_since(std::optional<Time> arrival) { awaited_since_ = arrival; }
  std::size_t hold_bytes() const { return options_.hold_bytes(); }
  bool wants(const Samples& samples) const { return samples.end() > first_ && samples.position < options_.end; }
  // The capture has ended. If that is below the round `open_below`, what only the next file or the user can settle is
  // left unfinished. With 0 there is no next file.
  void finish(Round open_below = 0);
  // Of all that it has been given, with what is waiting for those.
  Position unfinished_end() const { return std::max(unfinished_end_, backlog_.end()); }
  // How far the stream has got, even if that is before the first round that is wanted.
  Position reached() const { return has_begun() ? backlog_.end() : passed_; }
  // It has been given packets of rounds that the feed has, and has left out none of later rounds but for strays.
  bool has_only_repeats() const { return has_repeats_ && later_ <= tally_.invalid + tally_.early; }
  // The rounds for which a capture has packets that came too late, or much too soon, and that nothing else has filled.
  const RoundSet& out_of_order() const { return out_of_order_; }
  bool has_flagged_gaps() const { return !missing_.empty(); }
  bool holds_any_that_came_by(Time time) const;     // And has yet to judge.
  void lose_patience() { options_.patience = 0s; }  // With the packets that are late now.
  // When a live packet last came that may belong in the feed.
  Time heard_at() const { return heard_at_; }
  bool holds_back() const { return !done() && (is_witnessed(waiting_) || is_witnessed(jumped_)); }
  bool done() const { return backlog_.end() >= options_.end; }

 private:
  struct Waiting {
    Samples samples;
    Time arrival{};
    Time captured{};
    Time last_arrival{};  // Of the same samples.
    bool is_disputed = false;
  };
  // Where the stream was known to be, and when.
  struct Fix {
    Position position = 0;
    Time time{};
  };
  struct Queue {
    using Packets = std::multimap<Position, Waiting>;
    void put(Waiting packet);
    Waiting take(Packets::iterator packet);

    Packets packets;
    std::size_t bytes = 0;
  };

  bool has_begun() const { return tally_.taken + tally_.overflowed > 0; }
  void note_settled_part(const Samples& samples);
  void note_if_too_late(const Samples& samples);
  void note_out_of_order(Rounds bytes);
  void take_rate(const Samples& samples);
  void unwrap(Samples& samples, Time arrival) const;
  double seconds_of(Position bytes) const { return static_cast<double>(bytes) / options_.bytes_per_s; }
  double reach(const Samples& samples) const;
  bool is_far(const Samples& samples) const;
  bool is_witnessed(const Queue& queue) const;
  double lead(const Samples& samples, Time now, const Fix& fix) const;
  bool is_on_time(const Samples& samples, Time arrival) const;
  double seconds_ahead(const Samples& samples, Time now) const;
  bool has_jumped(const Samples& samples, Time arrival) const;
  bool is_late_for_the_jump(const Waiting& packet) const;
  bool is_within_max_gap(const Waiting& packet) const;
  std::string why_early(const Samples& samples) const;
  void note_fix(const Samples& samples, Time arrival);
  bool confirms_a_waiting_one(const Samples& samples, Time now);
  bool came_by_faster_path(const Waiting& packet) const;
  bool is_stray(const Waiting& packet) const;
  void admit(Waiting packet);
  bool awaits_next_file(const Waiting& first) const;
  void settle(Time now);
  bool settle_first(Time now);
  void release(const Waiting& packet);
  void use_spares_up_to(const Samples& next, Time arrival);
  std::size_t trial_bytes() const;
  bool has_jump_lasted(Time now) const;
  void believe_jump();
  void drop(Queue& queue, Queue::Packets::iterator stray, std::string why = "it is far ahead of the stream");
  void set_aside(Queue::Packets::iterator stray);
  void set_strays_aside();

  SequencerOptions options_;
  bool is_live_;
  Backlog& backlog_;
  Tally& tally_;
  Position first_;
  Position passed_ = 0;
  std::optional<Round> open_below_;  // Once a capture has ended.
  Position unfinished_end_ = 0;
  bool has_repeats_ = false;
  RoundSet missing_;  // Of a capture, by bytes.
  RoundSet early_;    // The same.
  RoundSet out_of_order_;
  Position early_size_ = 0;  // Of the last such packet.
  std::uint64_t later_ = 0;  // Packets that end after `first_`.
  Queue waiting_;            // One at most for each position.
  Queue spares_;
  std::optional<Fix> faster_path_;  // The first coming of the latest packet that came twice.
  Queue jumped_;
  std::size_t gone_on_bytes_ = 0;  // By the stream as it was, while those have been kept aside.
  std::optional<Fix> fix_;
  std::optional<Fix> utc_;
  std::vector<Fix> expected_;
  bool has_flowed_ = false;       // A packet has followed on from another, so those two are of the stream itself.
  Time heard_at_{};               // When the last packet came,
  Position newest_ = 0;           // and where it belongs.
  Duration silence_{};            // The longest since `fix_`.
  Time latest_ = -kNever;         // Arrival, among the packets that were released.
  std::optional<Time> captured_;  // Of the last of those.
  std::optional<Time> awaited_since_;
  Time swept_at_ = -kNever;
};

}  // namespace tidelock::radio
