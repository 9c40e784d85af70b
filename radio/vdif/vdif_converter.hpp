// Turns one channel of one thread of a VDIF stream into an antenna's feed.
//
// A sample's time stamp decides its place in the feed, and whatever is invalid, damaged or missing there is flagged.
// What comes out depends on the bytes that go in, never on when or in what pieces they come, so a resend repeats it
// exactly. The exception is a thread that stands still: what it has brought cannot wait for ever.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "core/round_set.hpp"
#include "radio/stages/shape.hpp"
#include "radio/vdif/rate_proof.hpp"
#include "radio/vdif/rivalry.hpp"
#include "radio/vdif/vdif_extension.hpp"
#include "radio/vdif/vdif_framer.hpp"

namespace tidelock::radio {

struct VdifOptions {
  VdifChoice choice;
  std::uint64_t sample_rate = 0;      // Of one channel, each second. Most headers do not say.
  std::optional<std::int64_t> start;  // Of round 0, in seconds since 1970. By default, the first frame's second.
  std::uint64_t round_bytes = 4096;
  Round from = 0;
  std::optional<Round> until;  // Stop here, with flags if the stream ends sooner.
  bool needs_start = false;    // The feed has rounds, so this stream's first second may not be its first.
  // The run's end, if success is to mean that the feed has every sample. The next file may then have the rest of a
  // round.
  std::optional<Round> vouches_below;
  // Flags cannot be taken out of a log again, so a longer jump in time is taken for damage.
  std::uint32_t max_gap_s = 60;
  // Unless a live stream has come to where UTC is, or this says that others have logged the feed that far.
  std::function<bool(Position)> is_logged;
  // Others may flag a feed that has stood still for so long. So the frames behind a gap wait no longer than that,
  Duration flag_silent = kNever;
  std::function<bool()> is_spared;  // unless this says that nobody is about to. It is asked at each tick from then on.
  std::function<void(std::int64_t)> on_skipped;  // For each frame before `from`: the round in which it ends.
  bool is_live = false;      // Then frames before round 0 have a wrong date, and do not count as skipped.
  bool trusts_rate = false;  // Frame numbers are not held against it.
  Shape shape;               // Of the feed. Only packets can be a board's.
  double samples_per_s = 0;  // Complex ones, or pairs of real ones, if a correlator says. It need not be whole.
};

// The start that a stream's first valid frame implies. Throws BadInput if it had to be given.
std::int64_t start_by_default(const VdifOptions& options, const VdifHeader& first);

// For input that is logged up to `settled`, and then has a gap and one last frame that ends at `end`.
std::string doubt_about_last_stamp(Position settled, Position end, std::size_t round_bytes);

inline constexpr double kLongestOutageSeconds = 7 * 86400;  // That the wall clock alone can vouch for.

class VdifConverter {
 public:
  // A frame is given up for lost once this many later ones have come.
  static constexpr std::size_t kReorderFrames = 64;
  using Sink = std::function<void(ByteView)>;

  struct Counts {
    std::uint64_t frames = 0;   // Valid ones, of the thread.
    std::uint64_t invalid = 0;  // Of the thread.
    std::uint64_t dropped = 0;  // Repeated, or too late.
    std::uint64_t damaged = 0;  // Frames, or longer stretches, of any thread.
    std::uint64_t clipped = 0;  // Valid, but flagged since the digitiser was overloaded.
    std::uint64_t flagged_bytes = 0;
  };

  VdifConverter(const VdifOptions& options, Sink sink);
  VdifConverter(const VdifConverter&) = delete;

  // These throw BadInput, with a byte offset, if frames go on being damaged or of no use.
  void push(ByteView bytes);
  void pause();        // Nothing more is coming for now, so a frame that has just ended need not wait for the next.
  void finish();       // Fills up the last round with flags, unless it vouches.
  void vouch() const;  // After that. Throws if it vouches, and has left samples out.

  // Call it now and then. No frame waits for a rival beyond the second call, however slow or silent its thread is.
  void tick(Duration since_last);

  bool done() const { return next_ >= end_; }
  // Once it is done, only to see whether the input still has frames for a gap that was flagged.
  bool wants_more() const { return !done() || (options_.vouches_below && !missing_.empty() && !too_late_); }
  const Counts& counts() const { return counts_; }
  const std::string& first_damage() const { return first_damage_; }
  std::string advice() const { return advice_; }

 private:
  struct Held {
    std::vector<std::byte> values;
    std::size_t overtaken = 0;  // How many frames from before it have come after it.
    Position came_at = 0;       // Where the frame before it in the input ended.
  };
  using HeldFrames = std::map<Position, Held>;
  // A frame, or damage in its place.
  struct Unproven {
    std::uint64_t offset = 0;
    VdifHeader header;
    std::vector<std::byte> frame;
    std::string damage;
  };
  struct LeftOut {
    Position size = 0;
    Position came_at = 0;
  };

  std::string at_offset(const std::string& problem) const;
  [[noreturn]] void refuse(const std::string& problem) const { throw BadInput(at_offset(problem)); }
  void note_damage(const std::string& problem);
  void see(VdifHeader header, ByteView frame);
  void take_proven(const RateProof& proof, bool is_final);
  void take_in_a_pause();
  void refuse_rate(const VdifHeader& header, const std::string& misfit);
  void take(const VdifHeader& header, ByteView frame);
  std::string misfit(const VdifHeader& header, const VdifExtension& extension) const;
  std::string jump(const VdifHeader& header) const;
  Position position_of(const VdifHeader& header) const {
    return header.position(*options_.start, options_.sample_rate);
  }
  void emit(ByteView values);
  void hold(Position position, std::vector<std::byte> values);
  bool follows_on(const VdifHeader& header) const;
  bool is_after_an_outage(const VdifHeader& header, double gap_s) const;
  HeldFrames::iterator drop_stray(HeldFrames::iterator frame);
  void drop_last_strays();
  void give_up_gaps();
  void note_left_out(Position position, LeftOut frame);
  std::optional<Round> first_left_out() const;
  void release_first();
  void flag_up_to(Position position);
  void pass_on(std::size_t kept);
  void pass_on_after(const std::function<void()>& step, std::size_t kept);
  Position held_end() const;
  bool awaits_next_file() const;
  void place_the_rest();
  void note_if_too_late(Position end);
  void look_beyond_the_end(const VdifHeader& header);
  void refuse_absent_thread() const;

  VdifOptions options_;
  VdifDecoder decoder_;
  Clipping clipping_;
  RateProof rate_{false};
  std::deque<Unproven> unproven_;  // As they came.
  std::uint64_t offset_ = 0;       // Of the latest that was taken from those.
  bool has_met_thread_ = false;
  bool has_skipped_ = false;            // Any frames of the feed, from before `from`.
  std::optional<std::byte> half_pair_;  // It has not gone to the sink yet.
  Sink sink_;
  VdifFramer framer_;
  std::uint64_t damaged_in_a_row_ = 0;
  std::string lasting_damage_;  // The first of those.
  std::string first_damage_;
  std::string advice_;
  HeldFrames held_;
  std::map<Position, LeftOut> left_out_;  // For their stamps, and no other frame has filled their places.
  struct Placed {
    Position position = 0;
    Position end = 0;
    std::vector<std::byte> values;  // Empty for flags.
  };
  std::deque<Placed> placed_;  // The latest before `next_`, for which a rival may still come.
  Rivalry rivalry_;
  RoundSet missing_;               // By bytes: the latest gaps.
  std::optional<Round> too_late_;  // The first for which a frame came after its gap was flagged.
  Position samples_end_ = 0;
  Position next_at_tick_ = 0;
  Duration stood_for_{};  // Since `next_` last moved.
  int stuck_ticks_ = 0;   // Of that time, with frames waiting.
  Duration unproven_for_{};
  bool is_silent_ = false;  // No valid frame has come since the last tick.
  Position first_;
  Position next_;
  Position end_;
  Position input_at_;  // The end of the last frame that was put in order.
  std::uint64_t frames_of_others_ = 0;
  Counts counts_;
};

}  // namespace tidelock::radio
