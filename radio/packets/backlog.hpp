// What the sequencer has settled, until a ring, the head or `unpack` takes it. It keeps only true samples.
#pragma once

#include <deque>
#include <functional>

#include "core/streams.hpp"
#include "radio/packets/datagram.hpp"

namespace tidelock::radio {

class Backlog {
 public:
  struct Stretch {
    Position position = 0;
    Buffer values;
    Position end() const { return position + static_cast<Position>(values.size()); }
    Rounds span() const { return {static_cast<Round>(position), static_cast<Round>(end())}; }
  };

  Backlog(std::size_t round_bytes, Round first, std::size_t most_bytes);

  std::size_t round_bytes() const { return round_bytes_; }
  std::size_t bytes() const { return bytes_; }
  Position begin() const { return begin_; }
  Position end() const { return end_; }
  Round ready() const { return end_ / round_bytes_; }  // Rounds below this are whole.
  bool has_round() const { return end_ - begin_ >= static_cast<Position>(round_bytes_); }

  // What it is about to be given, up to so much, does not count against its limit. The room is taken back as that goes.
  void add_room(std::size_t bytes) { extra_bytes_ += bytes; }
  void flag_up_to(Position position) { end_ = std::max(end_, position); }
  // False if it is full, and has flagged them instead.
  [[nodiscard]] bool append(Buffer values);
  // Flags the samples that were appended there, if fewer than so many packets have followed them.
  bool withdraw(Position position, Position packets);
  ByteSet held() const;
  std::vector<SampleSpan> samples(ByteSpan bytes) const;  // What it has of those, with no copy.
  Buffer frames(Round first, Round count) const;          // With flags for what it lacks.
  void forget_before(Round round);
  // Gives `take` the samples before `end`, and forgets as many bytes as that says it took. Returns how far it got.
  Position hand_over(Position end, const std::function<std::size_t(const Stretch&)>& take);

  // Is given the samples that are left out since others have logged their rounds.
  std::function<void(Position, Buffer)> on_passed_over = [](Position, const Buffer&) {};

 private:
  bool is_full() const { return bytes_ - std::min(bytes_, extra_bytes_) >= most_bytes_; }

  std::size_t round_bytes_;
  std::size_t most_bytes_;
  std::deque<Stretch> stretches_;
  std::size_t bytes_ = 0;
  std::size_t extra_bytes_ = 0;
  Position begin_;
  Position end_;
};

}  // namespace tidelock::radio
