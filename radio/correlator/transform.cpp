#include "radio/correlator/transform.hpp"

#include <algorithm>
#include <cmath>

#include "radio/correlator/lines.hpp"
#include "radio/stages/cells.hpp"
#include "radio/stages/kernels/kernels.hpp"

namespace tidelock::radio {
namespace {

void zoom_in(Transform& transform, ZoomRange zoom, const Observation& observation, bool real) {
  const double foot_hz = observation.frequency_hz - (real ? 0 : observation.bandwidth_hz / 2);
  const double top_hz = foot_hz + observation.bandwidth_hz;
  insist(zoom.low_hz < zoom.high_hz, "give the zoom's lower frequency first, and then a higher one");
  insist(zoom.low_hz >= foot_hz && zoom.high_hz <= top_hz,
         fmt::format("the zoom is outside the band, which is from {} to {} Hz", foot_hz, top_hz));
  // The first and the last of so many channels across the band that the zoom touches.
  const auto touched = [&](std::size_t channels) {
    const auto count = static_cast<double>(channels);
    const auto nearest = [&](double hz) {
      return std::min<std::size_t>(std::llround((hz - foot_hz) / observation.bandwidth_hz * count), channels - 1);
    };
    return std::pair(nearest(zoom.low_hz), nearest(zoom.high_hz));
  };
  const double share = (zoom.high_hz - zoom.low_hz) / observation.bandwidth_hz * (1 - 1e-9);
  const auto covers = [&](std::size_t channels) {
    return share * static_cast<double>(channels) <= static_cast<double>(transform.kept);
  };
  while (transform.channels < kMaxTransform && covers(2 * transform.channels)) transform.channels *= 2;
  const auto [first, last] = touched(transform.channels);
  const std::size_t half = transform.kept / 2;
  transform.first_kept = std::clamp((first + last + 1) / 2, half, transform.channels - half) - half;
}

}  // namespace

Round Transform::integration_step() const { return std::max(kBatchRounds, cell_rounds()); }

Round Transform::nearest_integration(double rounds) const {
  return std::max<Round>(1, std::llround(rounds / static_cast<double>(integration_step()))) * integration_step();
}

Transform choose_transform(std::size_t channels, std::size_t frame_bytes, const std::optional<ZoomRange>& zoom,
                           const Observation& observation, bool real) {
  insist(std::has_single_bit(channels) && channels >= 4 && channels <= kMaxChannels,
         fmt::format("give 4, 8, 16, ... or {} channels", kMaxChannels));
  if (frame_bytes == 0) frame_bytes = zoom || channels > kMaxFrameChannels ? 4096 : channels * sizeof(Cell);
  const std::size_t least = frame_bytes / sizeof(Cell);
  insist(std::has_single_bit(frame_bytes) && least >= 4 && least <= kMaxFrameChannels,
         fmt::format("give a frame of 128, 256, 512, ... or {} bytes", kMaxFrameChannels * sizeof(Cell)));
  Transform transform = {frame_bytes, channels, 0, channels};
  if (zoom) zoom_in(transform, *zoom, observation, real);
  insist(transform.channels >= least,
         fmt::format("frames of {} bytes make at least {} channels across the band; give {} or more", frame_bytes,
                     least, channels * least / transform.channels));
  return transform;
}

}  // namespace tidelock::radio
