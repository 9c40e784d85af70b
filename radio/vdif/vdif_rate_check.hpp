// Holds a stream's frame numbers against the sample rate that it is taken for.
//
// With a rate that is too high every frame fits, and each second's samples would be squeezed into its first part. Only
// the number at which the frames start again from 0 shows that.
#pragma once

#include <optional>

#include "radio/vdif/vdif_header.hpp"

namespace tidelock::radio {

class VdifRateCheck {
 public:
  // A valid frame that fits `sample_rate`. `lower_rate` is another that its extended header could mean, or 0.
  void see(const VdifHeader& header, std::uint64_t sample_rate, std::uint64_t lower_rate);

  bool could_be_lower() const;               // The frames so far fit `lower_rate` as well.
  std::string misfit(bool has_ended) const;  // How they contradict `sample_rate`, or nothing.

 private:
  std::uint64_t sample_rate_ = 0;
  std::uint64_t lower_rate_ = 0;
  std::uint64_t longest_second_ = 0;  // In samples.
  std::uint64_t seconds_that_long_ = 0;
  std::optional<VdifHeader> last_;
};

}  // namespace tidelock::radio
