// All the links between this cell and one other, over one connection.
//
// Frames go one way and credits the other, and nobody waits for an answer. A frame stays in the sender's ring until it
// has been read at the far end, and then in its history. On each connection the reader says which frame it needs next,
// so either cell may have started from a cut that the other has long passed.
//
// Frames that shrink go through core/sample_coder.
//
// A message costs as much as tens of kilobytes, so after sending one the trunk gathers: it holds back what follows
// until there is enough for another. It never holds more than a quarter of what the far node has in hand, so every
// cycle of waits keeps most of its rounds in motion, nor for longer than those rounds should take. After a quiet spell,
// the first frame goes at once.
//
// A machine with many deep trunks pays for little but their packets. So there a trunk waits for all those rounds while
// they still come, or a run that is behind would send ever emptier messages. And it answers a message with its own, if
// that is half full, which then carries TCP's acknowledgement too. See journal/frames/where-the-time-goes.md.
//
// Hundreds of deep links may all have a backlog for one machine, and would queue seconds of it in the network, ahead of
// that machine's pings and its feed. So among many trunks, only 3/8 of a lead is on its way at a time. A new connection
// begins with a whole link's backlog, and sends that in far smaller steps: see
// journal/recovery/a-backlog-in-the-way.md.
#pragma once

#include "core/loop.hpp"
#include "link/relay_job.hpp"
#include "link/round_trip.hpp"

namespace tidelock {

// The first frame that a ring which began at `first` is sure to keep until it is next given credit.
inline Round history_start(const Ring& ring, Round first) {
  const Round read = ring.read();
  return std::max(first, read - std::min<Round>(read, ring.place().history));
}

class Trunk {
 public:
  struct Timing {
    double rounds_per_s = 0;  // That the run should go at.
    Duration longest_hold{};  // However deep the links are. It holds until the next beat in any case.
    Duration longest_silence = kKeepAlivePeriod;
    double first_share = 1;  // Of a full message, after a quiet spell. Trunks differ, so they do not send all at once.
    bool is_one_of_many = false;
    int period_factor = 1;  // Its messages are that much longer.
  };

  // `gauge`, if there is one, must outlast it.
  Trunk(Loop& loop, RegionPtr region, TrunkGauge* gauge = nullptr)
      : loop_(loop), region_(std::move(region)), gauge_(gauge) {}
  void add(const Crossing& crossing);
  void set_timing(const Timing& timing);  // Once it has its links.

  void attach(ConnectionPtr connection);
  bool connected() const { return connection_ != nullptr; }
  bool answered() const { return connected() && answered_; }
  Time heard_at() const { return heard_at_; }
  int silences = 0;  // For which it has been dialled again.

  // Sends the frames and credits that are new, and with `always` something even if there are none.
  void flush(bool always = false);
  // Sends something, if it has been silent for as long as it may.
  void keep_alive();
  // The same as flush(), unless it is gathering and has not got enough.
  void flush_if_enough();
  // Must follow on_gathering, a little later.
  void beat();
  Task on_gathering;

  // Barrier pacing: the round that this side has got to, and the last one that the other side named.
  void announce(Round round) { announced_ = round; }
  Round peer_announced() const { return peer_announced_; }
  Task on_announcement;

 private:
  static constexpr Round kNoWindow = UINT32_MAX;

  // For frames, `count` of them from `round` follow in the body. For a credit, `round` is the reader's, and it has
  // `count` more.
  struct Entry {
    LinkId link = 0;
    std::uint32_t count = 0;
    Round round = 0;
    std::uint64_t beacon = 0;
  };
  struct End {
    LinkId link = 0;
    Ring ring;
    bool outbound = false;
    Round lead = 0;
    Round most_held = 1;
    Round first = 0;
    Round told = 0;               // The frames or the credit that the other side has.
    Round enough = 0;             // The count at which to send more.
    std::optional<Round> credit;  // The far reader's round, once it has spoken on this connection.
    Round arrived = 0;            // What it had then.
    Round window = kNoWindow;     // The most that may be on its way.
    std::optional<Round> step;    // Less, until it has caught up on this connection.
    int unpacked_turns = 0;       // Before it tries again to pack its frames.

    Round window_end() const { return arrived + std::min(window, step.value_or(window)); }
    Round sendable_end() const { return std::min(*credit + ring.place().bound(), window_end()); }
    Round count() const {
      if (!outbound) return ring.read();
      return credit ? std::min(ring.written(), sendable_end()) : 0;
    }
    Round held() const { return std::max(count(), told) - told; }
  };
  enum class Gathering : std::uint8_t {
    no,
    since_before_beat,  // The next beat ends it, once its time is up.
    since_after_beat,
  };

  bool is_deep_among_many() const;
  bool time_is_up();
  bool has_an_answer() const;
  Round frames_to_gather(const End& end) const;
  Round backlog_step() const;
  void set_gathering(Gathering gathering);
  void queue_credit(End& end);
  void queue_all_credit();
  void queue_frames(End& end);
  bool queue_packed(End& end, ByteView slots);
  bool take_credit(End& end, const Entry& entry);  // Whether frames were waiting for it.
  void send_queued();
  void receive(const Message& message);
  void take_stamps(const Entry& entry);
  static std::size_t take_packed(Ring& ring, const Entry& entry, ByteView body);  // Says how much of it they took.
  static void take_frames(Ring& ring, const Entry& entry, ByteView bytes);

  Loop& loop_;
  RegionPtr region_;
  TrunkGauge* gauge_;
  RoundTrip round_trip_;
  Timing timing_;
  Time spoke_at_{};
  Time holds_since_{};
  Time holds_until_{};
  Round last_held_ = 0;  // At the last beat.
  Time grew_at_{};
  std::vector<End> ends_;        // By link.
  std::size_t round_bytes_ = 0;  // Outbound.
  bool gathers_ = false;
  Gathering gathering_ = Gathering::no;
  ConnectionPtr connection_;
  bool answered_ = false;
  Time heard_at_{};
  Round announced_ = 0;
  Round announcement_sent_ = 0;
  Round peer_announced_ = 0;
  std::vector<Entry> entries_;
  Buffers body_;
  std::size_t body_bytes_ = 0;
};

}  // namespace tidelock
