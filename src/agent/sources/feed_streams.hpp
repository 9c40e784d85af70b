// The streams that one machine keeps for one feed. There is one, and a second while the command is being changed.
//
// It answers the collector from them, and moves their bookmarks. A bookmark passes a byte only if the log has the same
// byte: by the collector's word, or else by reading the log. Any other sample that the log has passed is kept.
#pragma once

#include "agent/sources/lasting_reads.hpp"
#include "cluster/receiver_report.hpp"
#include "log/reader.hpp"

namespace tidelock {

class FeedStreams {
 public:
  // It takes up the bookmarks that the feed has. Destroying it closes no stream, and removes no bookmark.
  FeedStreams(LogAccess access, Streams& streams, LogId feed);

  // Keeps a receiver running for the rounds before `end`. An earlier job's is closed once this one has heard, or at
  // once if the two cannot both listen. Both calls are idempotent.
  void listen(const StreamJob& job, Round end, bool can_share_its_port);
  void stop_listening();
  // Bookmarks the samples that this machine has of that job for another run, if this feed lacks them. The stream counts
  // as closing until one of this feed's own receivers hears, so this feed also gets what comes while those start.
  void take_up(const StreamJob& job, Round end);
  void follow(FeedList list) { list_ = std::move(list); }

  // If nothing is wanted, `done` runs inside the call.
  void answer(const Pull& pull, AnswerPull done);
  bool empty() const { return entries_.empty(); }
  ReceiverReport report() const;

 private:
  enum class Use : std::uint8_t {
    open,
    closing,  // Its receiver may be writing its last samples.
    ended,    // The bookmark has an end. The stream may go on for another run.
  };
  struct Entry {
    Bookmark mark;
    Use use = Use::open;
    Time closed_at{};
    bool has_begun = false;         // Its bookmark has passed a sample.
    bool awaits_successor = false;  // It was taken up, and no receiver that this feed opened is known to hear.
  };
  // Of the true samples that the log has lately taken, how many the present stream lacked.
  struct Losses {
    Time since{};
    std::uint64_t logged = 0;
    std::uint64_t lacked = 0;
    bool were_many = false;  // In the period before.
  };

  const LogLayout& layout() const { return access_.directory.logs[feed_]; }
  Round logged_end() const;
  Pulled news_from(Round byte) const;
  void close(StreamId stream, Entry& entry);
  void look();
  void pass(StreamId stream, Entry& entry);
  void count_losses(Entry& entry, const StreamState& state, ByteSpan passed);
  void check(StreamId stream, const ByteSet& doubtful);
  void compare(StreamId stream, const ByteSet& doubtful, const Frames& logged, const std::vector<SampleSpan>& samples);

  LogAccess access_;
  Streams& streams_;
  LogId feed_;
  std::map<StreamId, Entry> entries_;
  std::optional<StreamId> present_;
  FeedList list_;
  std::optional<Round> committed_;  // By the collector's word.
  ByteSet sound_;
  LastingReads reads_{access_.loop, streams_};
  LogReader reader_;
  bool is_checking_ = false;
  Losses losses_;
  Reception reception_ = Reception::closed;
  int pid_ = 0;  // Of a receiver that has that reception, and is to go on.
  Time changed_at_;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
