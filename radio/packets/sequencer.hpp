// Puts packets in order, and decides when one that has not come is lost.
//
// Flags cannot be taken out of a log again, so the danger is a packet from the future: believe it, and all the true
// samples up to it are lost. Hence a gap is given up only when
//
//   - nothing from before its end has arrived for a while, which never happens to a stray while the stream is alive;
//   - the digitiser could have got that far when the packet came, by the receiver's own clock; and
//   - if it is long, several packets agree on where it ends.
#pragma once

#include <map>

#include "radio/packets/backlog.hpp"
#include "radio/packets/rivals.hpp"

namespace tidelock::radio {

inline constexpr Duration kOutage = 500ms;  // No shorter than the wait that it costs, so that such waits cannot add up.

struct SequencerOptions {
  double bytes_per_s = 0;
  Position end = kFar;
  Duration patience = 50ms;  // With a late packet.
  Duration hold = 10s;       // How much of the stream may be kept.
  Duration max_gap = 60s;    // From the first round to the first packet.

  std::size_t hold_bytes() const { return static_cast<std::size_t>(std::min(bytes_per_s * to_seconds(hold), 1e18)); }
};

class Sequencer {
 public:
  Sequencer(const SequencerOptions& options, bool is_live, Backlog& backlog, Tally& tally);

  // The stream is likely to have been there at that time. So the first packets are believed if they agree with that to
  // within `max_gap`, however long the log has gone without.
  void expect(Position position, Time time) { expected_.push_back({position, time}); }
  // Position 0 was sampled then, by UTC. Packets that agree with that have not jumped, however late the others were.
  void set_origin(Time time) { utc_ = {0, time}; }
  // Of the samples that it has taken.
  std::optional<std::uint64_t> station() const {
    return signature_ ? std::optional(signature_->station) : std::nullopt;
  }
  void keep_to(std::uint64_t station) {
    station_ = station;
    std::erase_if(candidates_, [&](const Candidate& each) { return each.signature.station != station; });
  }
  const std::set<Rival>& rivals() const { return rivals_.proved(); }  // Of its stream, as it has seen for itself.
  bool follows(Rival rival) const {
    return signature_ && (rival == rival_by_sender(*signature_) || rival == rival_by_destination(*signature_));
  }
  void bar(Rival rival);  // Another receiver has found that it is not the feed's.
  const std::set<Rival>& barred() const { return barred_; }
  void add(Samples samples, Time arrival);
  // No packet that arrived before `now` is still to be added.
  void advance(Time now);
  // Nor will any other be. Waits for no late ones.
  void finish();
  // How far the stream has got, even if that is before the first round that is wanted.
  Position reached() const { return signature_ ? backlog_.end() : passed_; }
  // It has been given packets of rounds that the feed has, and has left out none of later rounds that may be the
  // feed's.
  bool has_only_repeats() const;
  // The first and the last of the samples that it has been given for those rounds, as far as they are not flags.
  std::optional<std::array<Position, 2>> repeated() const { return repeated_; }
  bool done() const { return backlog_.end() >= options_.end; }

 private:
  struct Waiting {
    Samples samples;
    Time arrival{};
  };
  // Where the stream was known to be, and when.
  struct Fix {
    Position position = 0;
    Time time{};
  };
  using Queue = std::map<Position, Waiting>;

  // One that has been sending while none has been chosen.
  struct Candidate {
    Signature signature;
    Time began_at{};
    Time heard_at{};
    std::ptrdiff_t packets = 0;
  };

  void note_passed_stream(const Samples& samples);
  void note_repeat(const Samples& samples);
  void take_rate(const Signature& signature);
  void unwrap(Samples& samples, Time arrival) const;
  void note_candidate(const Signature& signature, Time arrival);
  void forget_a_mere_burst(const Samples& samples, Time arrival);
  bool is_ambiguous() const;
  bool is_stray(const Samples& samples) const;
  double reach(const Samples& samples) const;
  double lead(const Samples& samples, Time now, const Fix& fix) const;
  bool is_on_time(const Samples& samples, Time arrival) const;
  bool has_jumped(const Samples& samples, Time arrival);
  std::string why_early(const Samples& samples) const;
  void note_fix(const Samples& samples, Time arrival);
  bool is_foreign(const Samples& samples) const;
  bool is_redirected(const Samples& samples) const {
    return signature_ && samples.signature != *signature_ && are_kin(samples.signature, *signature_);
  }
  double seconds_ahead(const Samples& samples, Time now) const;
  bool is_far(const Samples& samples) const;
  bool is_witnessed() const;
  bool awaits_other_streams(const Waiting& first, Time now) const;
  bool release_or_drop_first(Time now);
  void release_first();
  void release(const Samples& samples, Time arrival);
  void doubt(const Samples& samples, Time arrival);
  void settle_doubts(const Samples& believed, Time arrival);
  Queue::iterator drop(Queue::iterator stray, std::uint64_t Tally::*kind = &Tally::early,
                       std::string why = "it is far ahead of the stream");
  void drop_strays();

  SequencerOptions options_;
  bool is_live_;
  Backlog& backlog_;
  Tally& tally_;
  Position first_;
  Position passed_ = 0;
  std::optional<Signature> passing_;                    // Of the first packet before `first_`,
  bool passes_alone_ = true;                            // and of all since.
  std::map<Signature, std::ptrdiff_t> passed_streams_;  // Of a capture, with their counts of packets.
  bool is_undecidable_ = false;  // A capture that is to follow on has several. It can be given again, with a choice.
  bool has_repeats_ = false;
  std::optional<std::array<Position, 2>> repeated_;
  std::uint64_t later_ = 0;            // Packets that end after `first_`, and are not known to be foreign.
  std::ptrdiff_t early_starts_ = 0;    // Packets that were refused as early before any had flowed,
  Position first_early_start_ = kFar;  // and the first of them.
  Queue waiting_;
  std::size_t waiting_bytes_ = 0;
  std::optional<Fix> fix_;
  std::optional<Fix> utc_;
  double gained_s_ = 0;      // On the clock, lately.
  bool has_flowed_ = false;  // A packet has followed on from another, so those two are of the stream itself.
  std::vector<Fix> expected_;
  std::optional<Fix> refused_;          // The latest packet whose stamp had jumped.
  std::optional<Signature> signature_;  // Of the first samples that were taken.
  std::ptrdiff_t taken_ = 0;            // Packets that had it,
  std::ptrdiff_t others_ = 0;           // and that have had another since the last of those.
  bool has_had_company_ = false;        // Others came between them.
  std::optional<std::uint64_t> station_;
  Rivals rivals_;
  std::set<Rival> barred_;
  std::map<Position, Samples> doubted_;  // Refused for a jump, which may yet prove true.
  std::size_t doubted_bytes_ = 0;
  std::vector<Candidate> candidates_;
  Time refused_since_{};
  Time now_{};
  Time latest_ = -kNever;  // Arrival, among the packets that were released.
  Position newest_ = 0;    // Of the last to have come.
  Time swept_at_ = -kNever;
};

}  // namespace tidelock::radio
