// Holds a stream's frame numbers against the sample rate that it is taken for, by measuring the length of each second.
//
// With a rate that is too high every frame fits, and each second's samples would be squeezed into its first part. With
// one that is too low, each second's first part would be stretched over the whole. Loss and damage also change a
// second's length, so one that they could explain says nothing, and it takes two that agree to disprove the rate.
#pragma once

#include <optional>

#include "core/types.hpp"
#include "radio/vdif/vdif_extension.hpp"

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
  // Any frame of the stream. A recording has no arrivals.
  void see(const VdifHeader& header, const VdifExtension& extension, std::uint64_t sample_rate, Time arrival = {});

  RateDoubt doubt() const;
  std::string misfit(bool has_ended) const;  // How they contradict `sample_rate`, or nothing.
  bool counts_on_far() const { return second_ && is_far_too_long(length()); }  // In the second that is under way.

  // Seconds have ended where they should, so what has gone wrong since says nothing against those.
  bool was_right_at_first() const { return was_right_; }
  // Of such a stream that has ended: the first frame of two seconds that did not fit.
  std::optional<VdifHeader> first_changed() const { return ended().changed_; }

 private:
  // All sizes and places are in samples.
  struct Second {
    void extend(const VdifHeader& frame, Time arrival);

    VdifHeader first;
    std::int64_t time = 0;
    Time began{};
    Time heard{};
    std::int64_t reached = 0;
    std::int64_t last_gap = 0;
    std::int64_t widest_gap = 0;
    std::int64_t unplaced = 0;  // Since it last got further, of frames whose numbers are of no use.
    bool counts_on = false;     // Some of those may be true numbers of a higher rate.
  };
  struct Suspicion {
    VdifHeader first;
    std::int64_t length = 0;
    bool is_certain = false;
  };

  std::int64_t length() const;
  bool is_far_too_long(std::int64_t length) const;
  bool is_of_a_lower_rate(const Second& next) const;
  void judge(const Second& next);
  void suspect();
  VdifRateCheck ended() const;

  std::int64_t rate_ = 0;
  std::int64_t lower_rate_ = 0;  // That the extended headers could also mean.
  bool is_stated_ = false;       // They can mean no other.
  std::optional<Second> second_;
  std::optional<Second> other_;  // One frame has had that stamp, which may be damaged.
  std::int64_t longest_ = 0;
  std::optional<Suspicion> suspicion_;  // Since a second last ended where it should.
  std::optional<VdifHeader> changed_;
  bool was_right_ = false;
};

}  // namespace tidelock::radio
