// Keeps packets from the sequencer while only later ones can show whether they belong in the feed. A log takes back
// neither samples nor flags, so such packets are neither taken nor dropped. They wait, and go on as they came.
//
// There are two such doubts. After two streams have been heard, a packet's rival may be yet to come, or the stamps may
// merely have stepped back. And until the frame numbers have passed a second's end, the sample rate may be wrong.
#pragma once

#include "radio/packets/selector.hpp"
#include "radio/packets/sequencer.hpp"

namespace tidelock::radio {

class Quarantine {
 public:
  Quarantine(bool is_live, const Selector& selector, Sequencer& sequencer, Backlog& backlog, Tally& tally)
      : is_live_(is_live), selector_(selector), sequencer_(sequencer), backlog_(backlog), tally_(tally) {}

  // Nothing has borne the rate out. Otherwise packets wait for that only if their own headers may mean a lower one.
  void doubt_the_rate() { tolerated_ = RateDoubt::none; }
  // What the selector has just made of a datagram.
  void add(std::optional<Samples> samples, Time arrival);
  // No more packets are to be had for now. A stream that has fallen silent will show nothing more.
  void advance(Time now);
  // Nor will a capture that has ended. None of that waits for a rival, since one with two streams is refused.
  void finish() { release_unrated(); }
  bool holds_any_that_came_by(Time time) const { return !oldest().empty() && oldest().front().arrival <= time; }
  // How far the stream has got, with those that wait only for the rate.
  Position reached() const { return std::max(backlog_.end(), unrated_.empty() ? -kFar : unrated_end_); }
  // The first round for which it has had samples for a while.
  std::optional<Round> first_round() const;

 private:
  struct Packet {
    std::optional<Position> disputed;
    std::optional<Samples> samples;
    Time arrival{};
  };

  const std::vector<Packet>& oldest() const { return unrated_.empty() ? unrivalled_ : unrated_; }
  void check_rate(Packet packet);
  void release_unrivalled();
  void drop_unrivalled();
  void release_unrated();
  void pass_on(Packet packet);

  bool is_live_;
  const Selector& selector_;
  Sequencer& sequencer_;
  Backlog& backlog_;
  Tally& tally_;
  std::vector<Packet> unrivalled_;  // Since the last contradiction.
  std::vector<Packet> unrated_;     // They came before those.
  std::uint64_t unrated_bytes_ = 0;
  Position unrated_end_ = 0;  // But for strays.
  RateDoubt tolerated_ = RateDoubt::unproven;
  std::optional<Time> waiting_since_;
  std::optional<Time> silent_since_;
  Time now_{};
};

}  // namespace tidelock::radio
