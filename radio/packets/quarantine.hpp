// Keeps packets from the sequencer while only later ones can show whether they belong in the feed. A log takes back
// neither samples nor flags, so such packets are neither taken nor dropped. They wait, and go on as they came.
//
// After two streams have been heard, a packet's rival may be yet to come, or the stamps may merely have stepped back.
// A receiver's first packets may have a rival that trails them. And the format may have doubts of its own, such as a
// sample rate that the frame numbers have not yet proven.
#pragma once

#include <deque>

#include "radio/packets/selector.hpp"
#include "radio/packets/sequencer.hpp"

namespace tidelock::radio {

class Quarantine {
 public:
  Quarantine(bool is_live, bool awaits_a_rival, const Selector& selector, Sequencer& sequencer, Backlog& backlog,
             Tally& tally)
      : is_live_(is_live),
        is_opening_(awaits_a_rival),
        selector_(selector),
        sequencer_(sequencer),
        backlog_(backlog),
        tally_(tally) {}

  // What the selector has just made of a datagram. These three throw BadInput if a capture's packets are refused.
  void add(std::optional<Samples> samples, Time arrival);
  // No more packets are to be had for now. A stream that has fallen silent will show nothing more.
  void advance(Time now);
  // Nor will a capture that has ended. None of that waits for a rival, since one with two streams is refused.
  void finish() { release(Outlook::ended); }
  bool holds_any_that_came_by(Time time) const { return !oldest().empty() && oldest().front().arrival <= time; }
  // It holds packets that may yet be taken, so the antenna is late, and not silent.
  bool awaits_judgement() const;
  // How far the stream has got, with those that wait only for proof.
  Position reached() const { return std::max(backlog_.end(), unproven_.empty() ? -kFar : unproven_end_); }

 private:
  struct Packet {
    std::optional<Position> disputed;
    std::optional<Samples> samples;
    Time arrival{};
  };
  enum class Outlook : std::uint8_t { flowing, paused, ended };

  const std::deque<Packet>& oldest() const { return unproven_.empty() ? unrivalled_ : unproven_; }
  void await_proof(Packet packet);
  void release_unrivalled();
  void drop(std::deque<Packet>& packets);
  void release(Outlook outlook);
  void pass_on(Packet packet);
  void refuse(const Samples& samples, std::string_view misfit);

  bool is_live_;
  bool is_opening_;  // The first packets wait for a rival.
  const Selector& selector_;
  Sequencer& sequencer_;
  Backlog& backlog_;
  Tally& tally_;
  std::deque<Packet> unrivalled_;  // Since the last contradiction.
  std::deque<Packet> unproven_;    // They came before those.
  Position unproven_end_ = 0;      // But for strays.
  std::optional<Time> silent_since_;
};

}  // namespace tidelock::radio
