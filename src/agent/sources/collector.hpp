// Logs a feed from the streams that receivers keep. It reads this machine's, asks the other listed machines for what
// those lack, and tells all of them how much is committed.
//
// It alone decides that a byte is lost. It flags one only if later samples exist, or the antenna is silent
// (silence.hpp), and every machine has denied having it or has been awaited in vain (supplier.hpp).
//
// A `receive` that was started by hand, or that reads a capture, volunteers, and is then asked as a machine is. Each is
// told of the others, so that a new head learns from the first whom else to await.
//
// Another writer may be at the same log: `feed`, `operate`, or the stand-in if the feed has no receiver left. The
// log keeps what reaches it first. So this goes on from the log's end, flags nothing while the other is adding rounds,
// and claims the round of its next samples, so that the other's flags stop there.
#pragma once

#include "agent/sources/silence.hpp"
#include "agent/sources/supplier.hpp"
#include "log/writer.hpp"

namespace tidelock {

struct CollectorOptions {
  Sender sender;
  double rate = 0;         // Rounds that are sampled each second, or 0 if that is not known.
  Duration hold = 10s;     // For a machine or a receiver that is away, unless a receiver's command says.
  Duration max_gap = 60s;  // The most that is flagged on the word of some receivers' stamps alone.
  Duration flag_silent{};  // See Silence.
};

class Collector {
 public:
  Collector(LogAccess access, LogId feed, FeedStreams& own, CollectorOptions options);

  void follow(const FeedList& list);
  void welcome(ConnectionPtr connection, const Volunteering& volunteering);
  void dismiss_sources_but(std::uint64_t token);  // Of the volunteers; see Sender.
  bool has_volunteers() const { return suppliers_.rbegin()->first >= kFirstVolunteer; }
  Reception reception_of_volunteers() const;  // The best, of the live ones.
  void note_set_aside(const std::set<MachineId>& machines);
  void note_backlogs(const std::map<MachineId, std::uint32_t>& seconds);
  void follow(const ClockSettings& clock);
  void end_at(Round end) { end_ = end; }
  void note_sampled(Round round) { sampled_ = round; }  // By a clock. A gap up to there is believed, however long.
  void note_array(Round round, bool is_last) { silence_.note_array(round, is_last, access_.loop.now()); }

  Round acked() const { return acked_; }
  bool is_flagging_silence() const { return silence_.is_flagging(); }

  // For a refusal that going on from the log's end does not mend. It tries again unless this throws.
  std::function<void(const Refused&)> on_refused = [](const Refused&) {};

 private:
  using SupplierId = std::uint64_t;  // A MachineId, or a VolunteerId with its top bit set.
  using Origin = std::pair<SupplierId, StreamId>;
  static constexpr SupplierId kFirstVolunteer = SupplierId{1} << 63;

  const LogLayout& layout() const { return access_.directory.logs[feed_]; }
  std::size_t frame_bytes() const { return layout().frame_bytes; }
  Round byte_of(Round round) const { return first_byte_of(round, frame_bytes()); }
  Supplier& add_supplier(SupplierId id);
  void dismiss(const std::function<bool(const Supplier&)>& is_dismissed);
  void follow_volunteers();
  void look_for_old_flags();
  void tick();
  void follow_hold();
  void find_end();
  void go_on_from(Round round);
  void open();
  void note_acked(const Acked& acked);
  void note_refused(const Refused& refused);
  void advance();
  void note_heard();
  Round believed_end() const;
  Round own_end() const;
  void fetch();
  void ask(Supplier& supplier, StreamId stream = 0, ByteSpan wanted = {});
  ByteSet take(Origin origin, const std::vector<SampleSpan>& samples);
  Buffers parts_of(ByteSpan span) const;
  Round flag_end();
  void flag_halves(ByteSpan span);
  void push();
  void claim();

  LogAccess access_;
  LogId feed_;
  FeedStreams& own_;
  CollectorOptions options_;
  FeedList list_;
  ClockSettings clock_;
  std::map<SupplierId, Supplier> suppliers_;  // This machine is always among them.
  Silence silence_;
  Round end_ = kForever;
  Round sampled_ = 0;

  Round acked_;
  Round next_;                       // The first round that has not been pushed.
  std::map<Round, Buffer> samples_;  // From there on, by their first bytes,
  ByteSet got_;                      // which are these.
  Origin last_origin_;
  ByteSet pushed_;                  // The true samples that await an acknowledgement.
  std::optional<Round> heard_end_;  // The byte up to which some stream has got.
  std::optional<LogWriter> writer_;
  std::optional<Round> claim_;
  bool has_opened_ = false;
  bool lacks_end_;  // It was refused, or began amid an epoch, and must find where to go on from.
  std::string notice_;

  LogReader last_round_;
  LogReader finder_;
  bool is_finding_ = false;
  Time found_at_ = -kNever;
  Time other_wrote_at_ = -kNever;
  Time heard_at_;
  Duration unheard_for_{};  // While the feed was open.
  Time ticked_at_;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
