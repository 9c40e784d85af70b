// What a filter bank's parameters come to, for the stage and for those who read its graph.
#pragma once

#include "radio/stages/cells.hpp"
#include "radio/stages/correction.hpp"
#include "radio/stages/schedule.hpp"
#include "radio/stages/shape.hpp"

namespace tidelock::radio {

inline std::size_t transform_channels(const Setup& setup) {
  return setup.input_bytes[0] / sizeof(Cell) * cell_rounds(setup);
}

inline std::size_t band_of(const Setup& setup) { return value_or<std::int64_t>(setup, "band", 0); }
inline bool is_channelised(const Setup& setup) { return value_or(setup, "channelised", false); }

inline std::size_t gain_channels(const Setup& setup) {
  const std::size_t given = value_or<std::int64_t>(setup, "gain_channels", 0);
  require(given == 0 || std::has_single_bit(given), "make gain_channels a power of two");
  return given != 0 ? given : transform_channels(setup);
}

inline OrderGrid order_grid(const Setup& setup) {
  return given_order_grid(setup).value_or(
      OrderGrid{gain_channels(setup), scan_step(setup), static_cast<Round>(setup.get("integration"))});
}

inline std::vector<Correction> bandpass_of(const Setup& setup) {
  std::vector<Correction> corrections;
  const auto& ranges = setup.get<std::vector<double>>("bandpass");
  const std::size_t channels = (band_of(setup) + 1) * gain_channels(setup);
  for (std::size_t i = 0; i < ranges.size(); i += 4) {
    require(i + 4 <= ranges.size() && ranges[i] >= 0 && ranges[i] <= ranges[i + 1] &&
                ranges[i + 1] < static_cast<double>(channels),
            "give each range of the bandpass a first channel, a last channel, a gain and a phase");
    corrections.push_back({.fields = Correction::kChannels,
                           .gain = ranges[i + 2],
                           .phase_deg = ranges[i + 3],
                           .first_channel = static_cast<std::uint64_t>(ranges[i]),
                           .last_channel = static_cast<std::uint64_t>(ranges[i + 1])});
  }
  return corrections;
}

inline std::vector<Correction> initial_corrections(const Setup& setup) {
  std::vector<Correction> corrections = {{.fields = Correction::kGain | Correction::kPhase | Correction::kDelay,
                                          .gain = setup.get<double>("gain"),
                                          .phase_deg = setup.get<double>("phase"),
                                          .delay_s = setup.get<double>("delay"),
                                          .delay_rate = value_or(setup, "delay_rate", 0.0)}};
  std::ranges::copy(bandpass_of(setup), std::back_inserter(corrections));
  require(std::ranges::all_of(corrections, &Correction::in_range),
          "keep gain within 0 to 1e6, phase within 360 degrees, delay within 1 s and delay_rate within 0.001");
  return corrections;
}

// They then cannot share a table with the graph's own gains.
inline bool has_foreign_orders(const Setup& setup) { return order_grid(setup).channels != gain_channels(setup); }

inline std::uint16_t fixed_fields(const Setup& setup) { return value_or<std::int64_t>(setup, "fixed", 0); }

// Gives `calibration` the graph's own values. What it returns has the gains by channel that lie beneath foreign orders.
inline Calibration start_calibration(const Setup& setup, Calibration& calibration, Phasor unset = {}) {
  Calibration beneath(0, gain_channels(setup), unset, band_of(setup));
  const bool is_foreign = has_foreign_orders(setup);
  for (const Correction& correction : initial_corrections(setup))
    (correction.fields == Correction::kChannels && is_foreign ? beneath : calibration).apply(correction);
  calibration.fix(fixed_fields(setup));
  return beneath;
}

// The channels that a filter bank keeps.
struct Zoom {
  std::size_t first = 0;
  std::size_t count = 0;
};

inline Parameter zoom_parameter() { return {"zoom", Kind::integers, std::vector<std::int64_t>{}, 0, kMaxTransform}; }

inline Zoom zoom_of(const Setup& setup) {
  const std::size_t channels = transform_channels(setup);
  const auto given = value_or(setup, "zoom", std::vector<std::int64_t>{});
  require(given.empty() || given.size() == 2, "give zoom as [first channel, count]");
  const Zoom zoom =
      given.empty() ? Zoom{0, channels} : Zoom{static_cast<std::size_t>(given[0]), static_cast<std::size_t>(given[1])};
  require(zoom.count >= 1 && zoom.count <= kMaxChannels && zoom.first + zoom.count <= channels,
          "give a zoom of 1 to 32768 channels, within the band");
  return zoom;
}

// The number by which corrections know it.
inline std::int64_t known_as(const Setup& setup) {
  const auto given = value_or<std::int64_t>(setup, "known_as", -1);
  return given >= 0 ? given : setup.get("input");
}

}  // namespace tidelock::radio
