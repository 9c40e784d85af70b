// The part of a feed that is settled and not yet logged. It keeps only true samples: whatever it lacks is flagged.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "core/round_set.hpp"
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
  using Stretches = std::vector<Stretch>;

  Backlog(std::size_t round_bytes, Round first, std::size_t most_bytes, Position outage_bytes);

  std::size_t round_bytes() const { return round_bytes_; }
  std::size_t bytes() const { return bytes_; }  // In memory.
  Position begin() const { return begin_; }
  Position end() const { return end_; }
  Round ready() const { return end_ / round_bytes_; }  // Rounds below this are whole.
  bool has_round() const { return end_ - begin_ >= static_cast<Position>(round_bytes_); }

  // The latest round that is known to have had a sample that is not a flag, whether or not it was kept.
  std::optional<Round> last_sound_round() const { return last_sound_round_; }

  // The first outage that ends after `round`: a gap of `outage_bytes` or more, or the one before the first packet.
  std::optional<Rounds> outage_after(Round round) const;

  std::optional<Round> first_with_samples(Round from) const;

  bool is_half_full() const { return bytes_ + away_bytes_ >= most_bytes_ / 2; }

  // What it has now, up to so much, does not count against its limit. The room is taken back as that is logged.
  void make_room(std::size_t bytes) { extra_bytes_ = std::min(bytes, bytes_); }
  void add_room(std::size_t bytes) { extra_bytes_ += bytes; }  // The same, for what it is about to be given.
  void set_outage_bytes(Position bytes) { outage_bytes_ = bytes; }
  void flag_up_to(Position position);
  // False if it is full, and has flagged them instead.
  [[nodiscard]] bool append(Buffer values);
  // Flags the samples that were appended there, if fewer than so many packets have followed them.
  bool withdraw(Position position, Position packets);
  Buffers parts(Round first, Round count) const;  // Of those frames, with no copy.
  Buffer frames(Round first, Round count) const { return Buffer::join(parts(first, count)); }
  RoundSet flagged(Rounds rounds) const;  // Those of them that lack any samples.
  RoundSet lacking(Rounds rounds) const;  // The same by bytes, from the start of those rounds.
  Round first_kept() const { return begin_ / round_bytes_; }
  void forget_before(Round round);
  // Gives `take` the samples before `end`, and forgets as many bytes as that says it took. Returns how far it got.
  Position hand_over(Position end, const std::function<std::size_t(const Stretch&)>& take);
  // The same as forget_before(), for rounds that others have logged.
  void pass_over(Round round);

  // For its spool; spans are by bytes. What is away counts as samples, and must be back before its frames are asked
  // for.
  std::size_t away_bytes() const { return away_bytes_; }
  Round first_away(Round from) const;  // Or kForever.
  // The first in that span, until they have so many bytes or come to an outage. So many of the newest are left out.
  Stretches settled(Rounds span, std::size_t bytes, Position but_last) const;
  void put_away(Rounds span);
  void append_away(Rounds span);
  void bring_back(Rounds span, const Stretches& stretches);  // With none, that is an outage.

  // Is given the samples that are left out since others have logged their rounds.
  std::function<void(Position, Buffer)> on_passed_over = [](Position, const Buffer&) {};

 private:
  bool is_full() const { return bytes_ - std::min(bytes_, extra_bytes_) >= most_bytes_; }

  std::size_t round_bytes_;
  std::size_t most_bytes_;
  Position outage_bytes_;
  std::deque<Stretch> stretches_;
  std::deque<Rounds> outages_;
  std::size_t bytes_ = 0;
  std::size_t extra_bytes_ = 0;
  std::map<Round, Rounds> away_;  // By their ends.
  std::size_t away_bytes_ = 0;
  Position first_;
  Position begin_;
  Position end_;
  std::optional<Round> last_sound_round_;
};

}  // namespace tidelock::radio
