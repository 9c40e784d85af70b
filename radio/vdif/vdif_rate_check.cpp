#include "radio/vdif/vdif_rate_check.hpp"

#include <fmt/format.h>

#include <utility>

namespace tidelock::radio {
namespace {

std::uint64_t samples_through(const VdifHeader& header) { return (header.frame + 1) * header.format.samples(); }

}  // namespace

void VdifRateCheck::see(const VdifHeader& header, std::uint64_t sample_rate, std::uint64_t lower_rate) {
  sample_rate_ = sample_rate;
  lower_rate_ = lower_rate;
  const std::optional<VdifHeader> last = std::exchange(last_, header);
  if (!last) return;
  // Only two frames in a row say anything, since one number may be damaged.
  if (header.seconds == last->seconds && header.frame == last->frame + 1 && samples_through(header) > longest_second_) {
    longest_second_ = samples_through(header);
    seconds_that_long_ = 0;
  }
  if (header.seconds == last->seconds + 1 && header.frame == 0 && samples_through(*last) == longest_second_)
    ++seconds_that_long_;
}

bool VdifRateCheck::could_be_lower() const { return lower_rate_ != 0 && longest_second_ <= lower_rate_; }

// One second may be cut short by an outage. And a recorder may lose the last few frames of each.
std::string VdifRateCheck::misfit(bool has_ended) const {
  const std::uint64_t enough = has_ended && longest_second_ == lower_rate_ ? 1 : 2;
  if (seconds_that_long_ < enough || longest_second_ >= sample_rate_ - sample_rate_ / 10) return {};
  return fmt::format(
      "its frame numbers start again after {} samples in each second, not {}; change the graph's --bandwidth or "
      "--sample-rate",
      longest_second_, sample_rate_);
}

}  // namespace tidelock::radio
