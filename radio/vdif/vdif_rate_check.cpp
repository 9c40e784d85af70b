#include "radio/vdif/vdif_rate_check.hpp"

#include <fmt/format.h>

#include <cstdlib>
#include <utility>

namespace tidelock::radio {
namespace {

constexpr std::int64_t kFewFrames = 8;

std::int64_t size_of(const VdifHeader& frame) { return static_cast<std::int64_t>(frame.format.samples()); }
std::int64_t place_of(const VdifHeader& frame) { return frame.frame * size_of(frame); }

}  // namespace

void VdifRateCheck::see(const VdifHeader& header, const VdifExtension& extension, std::uint64_t sample_rate,
                        Time arrival) {
  rate_ = static_cast<std::int64_t>(sample_rate);
  const std::int64_t time = header.seconds_after(0);
  const std::int64_t end = place_of(header) + size_of(header);
  if (!header.invalid) {
    lower_rate_ = static_cast<std::int64_t>(extension.rate_below(sample_rate));
    is_stated_ = extension.sample_rate() != 0;
  }
  if (!second_ && (header.invalid || end > rate_)) return;
  if (!second_) second_ = {.first = header, .time = time, .began = arrival, .reached = place_of(header)};

  const bool goes_on = time == second_->time && end > second_->reached;
  const bool turns = time == second_->time + 1 && header.frame < kFewFrames;
  // The stamp of an invalid frame may be rubbish too.
  if (end > rate_ || (header.invalid && !goes_on && !turns)) {
    if (!header.invalid && !goes_on) return;
    second_->unplaced += size_of(header);
    second_->counts_on |= !header.invalid && end <= 2 * rate_;
    second_->heard = arrival;
    return;
  }
  if (goes_on) return other_.reset(), second_->extend(header, arrival);
  if (time == second_->time || time == second_->time - 1) return;  // It is late, or came by a slower path.

  const bool is_witnessed = other_ && other_->time == time;
  if (!is_witnessed) other_ = {.first = header, .time = time, .began = arrival};
  if (end > other_->reached) other_->extend(header, arrival);
  if (!turns && !is_witnessed) return;
  judge(*other_);
  second_ = std::exchange(other_, {});
}

void VdifRateCheck::Second::extend(const VdifHeader& frame, Time arrival) {
  last_gap = place_of(frame) - std::exchange(reached, place_of(frame) + size_of(frame));
  widest_gap = std::max(widest_gap, last_gap);
  unplaced = 0;
  counts_on = false;
  heard = arrival;
}

// Frames with wrong numbers take the places of those that are missing. Only a higher rate adds any.
std::int64_t VdifRateCheck::length() const {
  const std::int64_t length = second_->reached + second_->unplaced;
  return second_->counts_on ? length : std::min(length, rate_);
}

bool VdifRateCheck::is_far_too_long(std::int64_t length) const {
  return length - rate_ > std::min(kFewFrames * size_of(second_->first), rate_ / 10);
}

// Or it has only lost its end. That leaves a pause, or has the like elsewhere; and a recorder may always lose a few.
bool VdifRateCheck::is_of_a_lower_rate(const Second& next) const {
  const std::int64_t lacking = rate_ - length();
  const bool turns_there = next.time == second_->time + 1 && place_of(next.first) <= lacking / 10;
  const std::int64_t frame = size_of(second_->first);
  const std::int64_t few = std::min(rate_ / 10, is_stated_ ? rate_ : std::max(rate_ / 100, 2 * frame));
  if (!turns_there || length() == frame || lacking <= std::max(few, second_->widest_gap)) return false;
  const auto samples_in = [&](Duration time) { return to_seconds(time) * static_cast<double>(rate_); };
  const auto sent = static_cast<double>(length() - place_of(second_->first));
  const double silence = samples_in(next.began - second_->heard) - static_cast<double>(frame);
  // A digitiser may blank so little. Its numbers are then the same, so only frames that just fill the second can tell.
  if (lacking <= rate_ / 10) {
    const double due = sent * static_cast<double>(rate_) / static_cast<double>(length());
    const double error = std::abs(samples_in(next.began - second_->began) - due);
    return std::max(silence, error) < static_cast<double>(lacking) / 4;
  }
  const double took = samples_in(second_->heard - second_->began);
  const double half_of_lacking = static_cast<double>(lacking) / 2;
  const bool pauses = silence > half_of_lacking;
  if (longest_ - length() <= lacking / 10) return !pauses || took < sent / 2;
  // An earlier second went further, so the times must show that this one is whole. A recording has none, and is held to
  // its numbers as at its start, but for a few frames that chance may take twice running.
  const bool has_times = samples_in(next.began - second_->began) >= sent / 2;
  return has_times ? !pauses && took > sent + half_of_lacking : lacking >= kFewFrames * frame;
}

void VdifRateCheck::judge(const Second& next) {
  const std::int64_t samples = length();
  // After a late pulse the next second lacks just what this one has too much.
  const bool is_made_up_for = next.time - second_->time == samples / rate_ && place_of(next.first) == samples % rate_;
  if (samples > rate_ && !is_made_up_for) return suspect();
  if (second_->last_gap > kFewFrames * size_of(second_->first)) return;  // Its last number may be damaged.
  const bool is_near_the_end = samples >= rate_ - rate_ / 10;
  const std::int64_t suspected = suspicion_ ? suspicion_->length : rate_;
  if (is_of_a_lower_rate(next)) {
    suspect();
  } else if (is_near_the_end || (suspected < rate_ && samples > suspected + (rate_ - suspected) / 10)) {
    suspicion_.reset();
    was_right_ |= is_near_the_end;
  }
  longest_ = std::max(longest_, samples);
}

void VdifRateCheck::suspect() {
  const std::int64_t samples = length();
  const bool recurs =
      suspicion_ &&
      (samples > rate_ ? suspicion_->length > rate_ : std::abs(samples - suspicion_->length) <= (rate_ - samples) / 10);
  if (recurs && was_right_ && !changed_) changed_.emplace(suspicion_->first).frame = 0;
  suspicion_ = {second_->first, samples, recurs || is_far_too_long(samples) || doubt() == RateDoubt::disproved};
}

RateDoubt VdifRateCheck::doubt() const {
  if (suspicion_ && suspicion_->is_certain) return RateDoubt::disproved;
  if (was_right_) return RateDoubt::none;
  const bool fits_lower = second_ && std::max(longest_, second_->reached - second_->last_gap) <= lower_rate_;
  return fits_lower ? RateDoubt::stated_lower : RateDoubt::unproven;
}

// Any stream may stop short. But no second is left to speak for one that has never been right.
VdifRateCheck VdifRateCheck::ended() const {
  VdifRateCheck check = *this;
  if (!second_) return check;
  if (length() > rate_ || (!was_right_ && suspicion_ && suspicion_->length == length())) check.suspect();
  if (std::optional<Suspicion>& suspicion = check.suspicion_; suspicion && !was_right_)
    suspicion->is_certain |= suspicion->length > rate_ || suspicion->length == lower_rate_;
  return check;
}

std::string VdifRateCheck::misfit(bool has_ended) const {
  const std::optional<Suspicion> suspicion = has_ended ? ended().suspicion_ : suspicion_;
  if (!suspicion || !suspicion->is_certain) return {};
  return fmt::format("its frame numbers {}; change the graph's --bandwidth or --sample-rate",
                     suspicion->length > rate_ ? fmt::format("go on beyond {} samples in a second", rate_)
                                               : fmt::format("start again after {} samples in each second, not {}",
                                                             suspicion->length, rate_));
}

}  // namespace tidelock::radio
