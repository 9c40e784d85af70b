// Holds a stream's frame numbers against the sample rate that it is taken for.
//
// With a rate that is too high every frame fits, and each second's samples would be squeezed into its first part. Only
// the number at which the frames start again from 0 shows that. With one that is too low, each second's first part
// would be stretched over the whole, and only the frames that count on beyond its end show that.
#pragma once

#include <optional>

#include "core/types.hpp"
#include "radio/vdif/vdif_header.hpp"

namespace tidelock::radio {

inline constexpr std::uint64_t kSecondsThatShowTheRate = 3;

enum class RateDoubt : std::uint8_t {
  none,
  unproven,      // No second has been seen to end where it should.
  stated_lower,  // They all fit a lower rate too, which their headers could mean.
  disproved,     // The last seconds did not fit. This one may.
};

class VdifRateCheck {
 public:
  // A valid frame. `lower_rate` is another rate that its extended header could mean, or 0. A recording has no arrivals.
  void see(const VdifHeader& header, std::uint64_t sample_rate, std::uint64_t lower_rate, Time arrival = {});

  RateDoubt doubt() const;
  std::string misfit(bool has_ended) const;  // How they contradict `sample_rate`, or nothing.

  // Seconds have ended where they should, so what has gone wrong since says nothing against those.
  bool was_right_at_first() const { return has_turned_ && (overrun_second_ || changed_second_); }
  // Of such a stream that has ended: the first frame of two seconds in a row that did not fit.
  std::optional<VdifHeader> first_changed() const;

 private:
  // The frames beyond a second's end since the last that fitted.
  struct Excess {
    std::int64_t second = 0;
    std::uint64_t frames = 0;
    std::uint64_t in_a_row = 0;
  };

  bool is_near_the_end(std::uint64_t samples) const { return samples >= sample_rate_ - sample_rate_ / 10; }
  bool has_left_room_for_excess(const VdifHeader& next) const;
  void count_excess();
  VdifRateCheck ended() const;
  void see_turn(const VdifHeader& last, Time arrival, Duration pause);

  std::uint64_t sample_rate_ = 0;
  std::uint64_t lower_rate_ = 0;
  std::uint64_t longest_second_ = 0;  // In samples.
  std::uint64_t seconds_that_long_ = 0;
  std::optional<std::int64_t> full_second_;     // It has come near its end, and no further.
  std::optional<std::int64_t> overrun_second_;  // Until a later one has ended where it should.
  std::optional<std::int64_t> excess_second_;   // The last with frames in a row beyond its end.
  std::uint64_t excess_frames_ = 0;
  bool has_turned_ = false;
  std::optional<VdifHeader> last_;
  std::optional<VdifHeader> last_fitting_;
  Excess excess_;
  Time arrival_{};  // Of `last_`.
  Time turned_at_{};
  std::uint64_t slow_second_ = 0;  // The last one's samples, if they were too few and yet took up all of its time.
  std::optional<std::int64_t> changed_second_;
};

}  // namespace tidelock::radio
