// Moves a backlog into a feed's log, beside any others who write to it: a second receiver of the same stream, or the
// attendant while it stands in for a silent antenna.
//
// They need no leader. The log keeps whatever reaches it first for a round, and tells a writer whose bytes differ. That
// writer goes on from the log's end. So when one dies the other has nothing to notice, and nothing to take over.
//
// But one that has just started, or has been cut off, must not put flags where another has the samples and is only
// behind. So before it flags an outage, it waits until the log has stopped gaining samples. Meanwhile it claims the
// first round after the outage, so that no flags can pass that.
//
// One that the cluster keeps as a standby writes nothing, and only drops what the log has. When the head comes to its
// machine, it goes on from the log's end. And the one at the head leaves time for that before it flags an outage,
// or a gap of its own while it is losing packets. For a lone gap it asks the standby; see mender.hpp. A former head may
// only have paused, and is waited for as long as its receiver can hold samples. No such wait uses up this one's hold.
#pragma once

#include "client/feed_client.hpp"
#include "log/reader.hpp"
#include "radio/packets/mender.hpp"
#include "radio/packets/receiver.hpp"

namespace tidelock::radio {

// Asks how many rounds a feed has, for as long as that takes.
class EndFinder {
 public:
  EndFinder(ClusterView& view, LogId log) : view_(view), reader_(view.access(), log) {}
  void find(std::function<void(Round)> done);

 private:
  ClusterView& view_;
  LogReader reader_;
  Lifetime life_;
};

class Forwarder {
 public:
  // Throws BadInput, from the loop, if the log can never take what it has.
  Forwarder(ClusterView& view, LogId log, Receiver& receiver, bool is_attended);

  // The receiver was begun at a round that the log may have passed. Nothing is sent until the end is known.
  void await_end(std::function<void(Round)> on_found) { on_found_ = std::move(on_found), lacks_end_ = true; }
  // Is called whenever all gaps in the backlog have been noted, so that parts of it may be put away.
  Task on_scanned = [] {};

  Round acked() const { return acked_; }
  std::uint64_t conflicts() const { return conflicts_; }
  const std::string& notice() const { return notice_; }
  Warmth warmth() const;
  Rounds held() const;  // The first unbroken rounds that it has for the log.

 private:
  struct Gap {
    Rounds rounds;
    Time seen_at{};
    bool is_asked_for = false;
  };

  Round first_awaited_gap() const;
  bool is_closed() const { return view_.plan().unproven || view_.plan().logs[log_].tail.state != TailState::open; }
  bool has_others() const { return view_.plan().listed.contains(log_); }
  void watch_cluster();
  void watch_old_gaps();
  bool awaits_store() const;
  void open();
  void watch_backlog();
  bool awaits_standby(Rounds outage) const;
  std::optional<Round> first_held_back() const;
  std::optional<Round> round_to_claim();
  void send();
  void stand_by();
  void catch_up();
  bool is_behind_log() const;
  void show_life(Round log_end);
  void claim_after_flags(Round log_end);
  void consider_flagging(Rounds outage, Round log_end, bool log_is_still);
  void concede_if_only_flags(Rounds outage, Rounds logged, Round step);
  Round rounds_in(Duration time) const;
  void note_acked(Round end);
  std::optional<Rounds> next_outage() const { return backlog_.outage_after(std::max(client_->end(), conceded_)); }

  ClusterView& view_;
  LogId log_;
  bool is_attended_;  // An attendant flags this antenna while it is silent.
  SequencerOptions sequence_;
  const Sequencer& sequencer_;
  const Quarantine& quarantine_;
  Backlog& backlog_;
  Round acked_;
  Position heard_end_;
  Time heard_at_ = -kNever;  // When the backlog last grew,
  Duration heard_after_{};   // and how long it had not.
  Round ready_ = 0;          // As of `ready_at_`,
  Round ready_earlier_ = 0;  // and the time before.
  Time ready_at_{};
  std::optional<Round> held_back_;
  Time unfinished_since_{};
  Round seasoned_ = 0;                  // Ready since the last sending, so a rival of its packets has had time to come.
  std::map<Round, Time> outages_seen_;  // By their ends: since when this has had them to flag.
  std::deque<Gap> gaps_;                // All that are not yet logged, however short,
  Round scanned_ = 0;                   // up to this round.
  Time waiting_since_ = kNever;         // For a standby.
  Time stood_by_at_ = -kNever;
  Time was_open_at_ = -kNever;
  Round waited_end_ = 0;         // Rounds below this were due while the feed waited. Those who have them may be cold.
  Time held_up_since_ = kNever;  // By a gap among those.
  Round held_up_at_ = 0;
  int unanswered_ = 0;
  Time store_was_silent_at_ = -kNever;
  Time other_was_down_at_ = -kNever;
  EndFinder finder_;
  LogReader reader_;
  Mender mender_;
  std::optional<FeedClient> client_;
  bool lacks_end_ = false;  // It has been refused or has stood by, and must find where to go on from.
  bool finding_ = false;
  Time found_at_{};
  Duration answered_after_{};
  Time grew_at_{};
  Round found_ = 0;
  std::function<void(Round)> on_found_;
  Round first_found_ = 0;  // By that. What lies before it was no outage.
  int flags_seen_ = 0;
  Round showed_life_at_ = 0;
  std::optional<Round> awaited_round_;  // Where flags are to stop, until a stream that is late has got there.
  Round conceded_ = 0;                  // No other writer has samples for the outages below this.
  std::uint64_t conflicts_ = 0;
  std::string notice_;
  Ticker ticker_;
};

}  // namespace tidelock::radio
