// Moves a backlog into a feed's log, beside any others who write to it: a second receiver of the same stream, or the
// attendant while it stands in for a silent antenna.
//
// They need no leader. The log keeps whatever reaches it first for a round, and tells a writer whose bytes differ. That
// writer goes on from the log's end. So when one dies the other has nothing to notice, and nothing to take over.
//
// But one that has just started, or has been cut off, must not put flags where another has the samples and is only
// behind. So before it flags an outage, it waits until the log has stopped gaining samples. Meanwhile it claims the
// first round after the outage, so that no flags can pass that.
#pragma once

#include "client/feed_client.hpp"
#include "log/reader.hpp"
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
  // Is called whenever parts of the backlog may be put away.
  Task on_scanned = [] {};

  Round acked() const { return acked_; }
  std::uint64_t conflicts() const { return conflicts_; }
  const std::string& notice() const { return notice_; }

 private:
  bool is_closed() const { return view_.plan().unproven || view_.plan().logs[log_].tail.state != TailState::open; }
  void open();
  std::optional<Round> first_held_back() const;
  std::optional<Round> round_to_claim();
  void send();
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
  Time heard_at_ = -kNever;  // When the backlog last grew.
  std::optional<Round> held_back_;
  Time unfinished_since_{};
  Round seasoned_ = 0;  // Ready since the last sending, so a rival of its packets has had time to come.
  EndFinder finder_;
  LogReader reader_;
  std::optional<FeedClient> client_;
  bool lacks_end_ = false;  // It has been refused, and must find where to go on from.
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
