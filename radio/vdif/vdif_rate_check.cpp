#include "radio/vdif/vdif_rate_check.hpp"

#include <fmt/format.h>

#include <utility>

namespace tidelock::radio {
namespace {

constexpr std::uint64_t kShortSeconds = 2;  // One may be cut short by an outage.
constexpr std::uint64_t kStrayFrames = 8;

std::uint64_t samples_through(const VdifHeader& header) { return (header.frame + 1) * header.format.samples(); }

}  // namespace

void VdifRateCheck::see(const VdifHeader& header, std::uint64_t sample_rate, std::uint64_t lower_rate) {
  sample_rate_ = sample_rate;
  lower_rate_ = lower_rate;
  const std::optional<VdifHeader> last = std::exchange(last_, header);
  const std::int64_t second = header.unix_time();
  // Only two frames in a row say anything, since one number may be damaged.
  const bool follows_on = last && header.seconds == last->seconds && header.frame == last->frame + 1;
  if (samples_through(header) > sample_rate) {
    if (follows_on) see_excess(second, header.format.samples());
    return;
  }
  if (full_second_ && second > *full_second_) has_turned_ = true, overrun_second_.reset();
  if (is_near_the_end(samples_through(header)) && second != overrun_second_) full_second_ = second;
  if (!last) return;
  if (follows_on && samples_through(header) > longest_second_) {
    longest_second_ = samples_through(header);
    seconds_that_long_ = 0;
  }
  if (header.seconds == last->seconds + 1 && header.frame == 0 && samples_through(*last) == longest_second_)
    ++seconds_that_long_;
}

// At a higher rate every second runs up to the supposed end, and counts on from there. A stuck bit need not wait for
// the end, and a late pulse adds a few frames to one second.
void VdifRateCheck::see_excess(std::int64_t second, std::uint64_t frame_samples) {
  if (has_turned_ && !overrun_second_ && second != full_second_) return;
  if (second != excess_second_) excess_frames_ = 0;
  const bool recurs = std::exchange(excess_second_, second) == second - 1;
  ++excess_frames_;
  if (recurs || excess_frames_ > kStrayFrames || excess_frames_ * frame_samples > sample_rate_ / 10)
    overrun_second_ = second, full_second_.reset();
}

// A recorder may lose the last few frames of each second.
RateDoubt VdifRateCheck::doubt() const {
  if (overrun_second_) return RateDoubt::disproved;
  if (is_near_the_end(longest_second_)) return has_turned_ ? RateDoubt::none : RateDoubt::unproven;
  if (seconds_that_long_ >= kShortSeconds) return RateDoubt::disproved;
  return lower_rate_ != 0 && longest_second_ <= lower_rate_ ? RateDoubt::stated_lower : RateDoubt::unproven;
}

std::string VdifRateCheck::misfit(bool has_ended) const {
  if (overrun_second_) {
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
