// One machine that may have a feed's samples, as the collector knows it: what it holds, and what it has denied.
//
// A stream denies a byte if it has settled past it, or was closed or still silent after later samples were known.
// One that was behind the others may only have halted, and must have been silent for half of `hold`.
// "Not yet" is no denial. A machine that does not answer, or a stream that does not move, is awaited for `hold`. It is
// then excused until it does. A machine with a backlog is awaited for as long as that, and one that is up and says that
// it is still reading is not away.
//
// A volunteer is judged as a machine is. It is a receiver that no plan lists, and so it makes the connection itself.
#pragma once

#include "agent/sources/feed_streams.hpp"

namespace tidelock {

class Supplier {
 public:
  struct Stream : StreamNews {
    Round reached = 0;  // Packets have come up to this byte.
    Round denied = 0;
    ByteSet useless;  // It could not read these, or they contradict another stream's.
    Duration unchanged_for{};
    Duration held_back_for{};  // The part of that in which it heard, as a receiver does that has just begun.
    Round chased = 0;          // The furthest sample that was known when it had last got to the one before,
    Duration chased_for{};     // and for how long it has since been hearing earlier ones.
    // While it is silent: the furthest sample that was known when it had been so for that long.
    std::optional<std::pair<Round, std::uint32_t>> silent_after;

    ByteSet offers(const ByteSet& lacking) const { return useless.missing(held.within(lacking)); }
  };
  // Takes the samples of an answer, and returns those of their bytes that it rejects.
  using Take = std::function<ByteSet(StreamId, const std::vector<SampleSpan>&)>;

  // With `own` it is this machine, and with kNoMachine a volunteer. `on_answer` never runs inside a call.
  Supplier(LogAccess access, MachineId machine, FeedStreams* own, const Duration& hold, Take take, Task on_answer);
  Supplier(const Supplier&) = delete;

  bool is_own() const { return own_ != nullptr; }
  bool is_volunteer() const { return machine_ == kNoMachine; }
  void attach(ConnectionPtr connection, const Volunteering& volunteering);
  const Sender& sender() const { return sender_; }
  bool is_capture() const { return !is_live_; }
  bool is_live_volunteer() const { return is_volunteer() && is_live_; }
  bool has_left() const;  // A volunteer that need not be awaited.
  // Its best stream's, or `closed` if it has been awaited in vain.
  Reception reception() const;

  bool is_busy() const { return question_.has_value(); }
  bool is_reading() const { return read_.has_value(); }                // It cannot be asked for other samples.
  bool is_stalled() const { return read_ && read_->lasted >= hold_; }  // Others are to be asked for the same.
  Time asked_at() const { return asked_at_; }
  ByteSpan coming() const;  // What it is reading, unless it is stalled or its answer is overdue.
  const std::map<StreamId, Stream>& streams() const { return streams_; }
  const FeedList& list() const { return list_; }

  // `heard_end` is the end of the furthest samples that are known now.
  void ask(Pull pull, Round heard_end);
  void note_sound(const ByteSet& bytes);
  void wait(Duration time);  // Only time in which the feed is open counts.
  void check_connection();
  void note_set_aside(bool is_so) { is_set_aside_ = is_so; }  // It counts as down, and yet may answer.
  void note_backlog(Duration time) { backlog_ = time; }

  bool is_excused() const { return unanswered_for_ >= std::max(hold_, backlog_); }
  bool is_awaited() const;
  bool is_in_touch() const { return connection_ != nullptr; }
  Round denied_end() const;  // It will get no more below this byte, or is excused.
  // Whether it has said what it holds from this byte on, or is excused.
  bool is_known_from(Round byte) const { return known_from_ <= byte || is_excused(); }
  Round first_offered(const ByteSet& lacking) const;
  // The shortest silence of its streams: kNever if none listens, and 0 if any may be hearing.
  Duration silent_for() const;

 private:
  // It lasts until its samples have come, through any number of questions and connections.
  struct Read {
    std::uint64_t name = 0;
    StreamId stream = 0;
    ByteSpan wanted;
    ByteSet offered;  // Before it began.
    Duration lasted{};
  };
  struct Question {
    Round from = 0;
    Round heard_end = 0;
    Round sound_end = 0;
  };

  bool is_given_up(const Stream& stream) const { return stream.unchanged_for >= hold_ + stream.held_back_for; }
  bool connect();
  void listen();
  void hang_up();
  void receive(const Message& message);
  void take(const Pulled& pulled, const std::vector<SampleSpan>& samples);
  void finish_read(const std::vector<SampleSpan>& samples);
  void update(Stream& stream, const StreamNews& news, Round heard_end) const;

  LogAccess access_;
  MachineId machine_;
  FeedStreams* own_;
  const Duration& hold_;
  Take take_;
  Task on_answer_;
  ConnectionPtr connection_;
  Sender sender_;
  bool is_live_ = true;
  bool is_set_aside_ = false;
  Incarnation dialled_ = 0;
  std::optional<Question> question_;
  std::optional<Read> read_;
  Duration backlog_{};
  Time asked_at_ = -kNever;
  Time heard_at_{};  // Or when it was asked.
  Duration unanswered_for_{};
  std::optional<Round> answered_after_;  // The `heard_end` of the last question that it answered.
  Round known_from_ = 0;
  std::map<StreamId, Stream> streams_;
  FeedList list_;
  ByteSet untold_;  // See Pull::sound.
  Lifetime life_;
};

}  // namespace tidelock
