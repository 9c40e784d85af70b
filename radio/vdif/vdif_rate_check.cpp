#include "radio/vdif/vdif_rate_check.hpp"

#include <fmt/format.h>

#include <utility>

namespace tidelock::radio {
namespace {

constexpr std::uint64_t kShortSeconds = 2;  // One may be cut short by an outage.
constexpr std::uint64_t kStrayFrames = 8;

std::uint64_t samples_through(const VdifHeader& header) { return (header.frame + 1) * header.format.samples(); }

}  // namespace

void VdifRateCheck::see(const VdifHeader& header, std::uint64_t sample_rate, std::uint64_t lower_rate, Time arrival) {
  sample_rate_ = sample_rate;
  lower_rate_ = lower_rate;
  const std::optional<VdifHeader> last = std::exchange(last_, header);
  const Duration pause = arrival - std::exchange(arrival_, arrival);
  const std::int64_t second = header.unix_time();
  // Only two frames in a row say anything, since one number may be damaged.
  const bool follows_on = last && header.seconds == last->seconds && header.frame == last->frame + 1;
  if (samples_through(header) > sample_rate) {
    ++excess_.frames;
    if (follows_on) excess_.second = second, ++excess_.in_a_row;
    return;
  }
  if (excess_.in_a_row > 0 && !has_left_room_for_excess(header)) count_excess();
  excess_ = {};
  last_fitting_ = header;
  if (full_second_ && second > *full_second_) has_turned_ = true, overrun_second_.reset();
  if (is_near_the_end(samples_through(header)) && second != excess_second_) full_second_ = second;
  if (!last) return;
  if (follows_on && samples_through(header) > longest_second_) {
    longest_second_ = samples_through(header);
    seconds_that_long_ = 0;
  }
  if (header.seconds == last->seconds + 1 && header.frame == 0) see_turn(*last, arrival, pause);
}

// A stuck bit or a late pulse gives wrong numbers to frames that have a place. A higher rate adds frames.
bool VdifRateCheck::has_left_room_for_excess(const VdifHeader& next) const {
  const bool goes_on = next.unix_time() == excess_.second;
  if (!last_fitting_) return goes_on;
  const Position bytes =
      next.position(excess_.second, sample_rate_) - last_fitting_->position(excess_.second, sample_rate_);
  const Position room = bytes / static_cast<Position>(next.format.values()) - 1;
  return goes_on ? std::cmp_greater_equal(room, excess_.frames) : std::cmp_equal(room, excess_.frames);
}

// At a higher rate every second runs up to the supposed end, and counts on from there. One that does so by a few frames
// does not disprove the rate, but neither does it bear it out.
void VdifRateCheck::count_excess() {
  const auto are_few = [&](std::uint64_t frames) {
    return frames <= kStrayFrames && frames * last_->format.samples() <= sample_rate_ / 10;
  };
  const auto [second, frames, in_a_row] = std::exchange(excess_, {});
  const bool is_at_the_end = second == full_second_ || second == excess_second_;
  if (!is_at_the_end && !overrun_second_ && (has_turned_ || are_few(in_a_row))) return;
  if (second != excess_second_) excess_frames_ = 0;
  const bool recurs = std::exchange(excess_second_, second) == second - 1;
  excess_frames_ += in_a_row;
  full_second_.reset();
  if (recurs || !are_few(excess_frames_)) overrun_second_ = second;
  if (recurs && has_turned_) changed_second_ = changed_second_.value_or(second - 1);
}

// Once the rate has been borne out, short seconds are more likely to have lost their ends. But that leaves a pause.
void VdifRateCheck::see_turn(const VdifHeader& last, Time arrival, Duration pause) {
  const std::uint64_t samples = samples_through(last);
  if (samples == longest_second_) ++seconds_that_long_;
  const double lacking_s = 1 - static_cast<double>(samples) / static_cast<double>(sample_rate_);
  const double took_s = to_seconds(arrival - pause - std::exchange(turned_at_, arrival));
  const bool is_slow =
      has_turned_ && !is_near_the_end(samples) && to_seconds(pause) < lacking_s / 2 && took_s > 1 - lacking_s / 2;
  if (std::exchange(slow_second_, is_slow ? samples : 0) != samples || !is_slow) return;
  longest_second_ = samples;
  seconds_that_long_ = kShortSeconds;
  changed_second_ = changed_second_.value_or(last.unix_time() - 1);
}

// A recorder may lose the last few frames of each second.
RateDoubt VdifRateCheck::doubt() const {
  if (overrun_second_) return RateDoubt::disproved;
  if (is_near_the_end(longest_second_)) return has_turned_ ? RateDoubt::none : RateDoubt::unproven;
  if (seconds_that_long_ >= kShortSeconds) return RateDoubt::disproved;
  return lower_rate_ != 0 && longest_second_ <= lower_rate_ ? RateDoubt::stated_lower : RateDoubt::unproven;
}

VdifRateCheck VdifRateCheck::ended() const {
  VdifRateCheck check = *this;
  if (excess_.in_a_row > 0) check.count_excess();
  if (!has_turned_) check.overrun_second_ = check.excess_second_;  // No second is left to speak for the rate.
  return check;
}

std::optional<VdifHeader> VdifRateCheck::first_changed() const {
  const std::optional<std::int64_t> second = ended().changed_second_;
  if (!second) return {};
  VdifHeader frame = VdifHeader::at(*second);
  frame.format = last_->format;
  return frame;
}

std::string VdifRateCheck::misfit(bool has_ended) const {
  if (has_ended ? ended().overrun_second_ : overrun_second_) {
    return fmt::format(
        "its frame numbers go on beyond {} samples in a second; change the graph's --bandwidth or --sample-rate",
        sample_rate_);
  }
  const std::uint64_t enough = has_ended && longest_second_ == lower_rate_ ? 1 : kShortSeconds;
  if (seconds_that_long_ < enough || is_near_the_end(longest_second_)) return {};
  return fmt::format(
      "its frame numbers start again after {} samples in each second, not {}; change the graph's --bandwidth or "
      "--sample-rate",
      longest_second_, sample_rate_);
}

}  // namespace tidelock::radio
