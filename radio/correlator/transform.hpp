// Which channels a correlator makes, and from how many of its antennas' frames.
#pragma once

#include <optional>

#include "radio/stages/geometry.hpp"

namespace tidelock::radio {

struct Transform {
  std::size_t frame_bytes = 0;  // Of an antenna.
  std::size_t channels = 0;     // Across the whole band.
  std::size_t first_kept = 0;
  std::size_t kept = 0;

  std::size_t cell_rounds() const { return channels * sizeof(Cell) / frame_bytes; }
  std::size_t width() const { return divide_up(kept, cell_rounds()); }  // Cells that leave a filter bank in a round.
  bool is_zoom() const { return kept < channels; }
  double round_seconds(const Observation& observation) const {
    return static_cast<double>(frame_bytes) / sizeof(Sample) / observation.bandwidth_hz;
  }
  // An integration is a multiple of this many rounds.
  Round integration_step() const;
  Round nearest_integration(double rounds) const;
};

struct ZoomRange {
  double low_hz = 0;  // On the sky.
  double high_hz = 0;
};

// With a zoom, the channels are the narrowest of which that many still cover it. With no frame size, that is one cell
// of each channel, or 4 KB with a zoom or over 4,096 channels. Throws BadInput.
Transform choose_transform(std::size_t channels, std::size_t frame_bytes, const std::optional<ZoomRange>& zoom,
                           const Observation& observation, bool real);

}  // namespace tidelock::radio
