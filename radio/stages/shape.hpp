// What a board's feed holds: several inputs in several bands.
//
// One input in one band is a lane. The feed is Sample[blocks][bands][inputs][block], where a block is as many samples
// as a packet has of each lane. So a packet's samples stay together, and the feed is put in order as any other is.
#pragma once

#include <algorithm>
#include <tidelock/stage.hpp>

#include "radio/stages/frames.hpp"

namespace tidelock::radio {

inline constexpr std::size_t kMaxBands = 1024;

struct Shape {
  std::size_t first_input = 0;
  std::size_t inputs = 1;
  std::size_t first_band = 0;
  std::size_t bands = 1;
  std::size_t block = 1;
  bool operator==(const Shape&) const = default;

  std::size_t lanes() const { return inputs * bands; }
  // These two are between a span of the feed that is whole blocks, and one lane's samples in it.
  void extract(std::span<const Sample> feed, std::size_t lane, std::span<Sample> own) const {
    for (std::size_t at = 0; at < own.size(); at += block)
      std::copy_n(&feed[at * lanes() + lane * block], block, &own[at]);
  }
  void insert(std::span<const Sample> own, std::size_t lane, std::span<Sample> feed) const {
    for (std::size_t at = 0; at < own.size(); at += block)
      std::copy_n(&own[at], block, &feed[at * lanes() + lane * block]);
  }
};

inline Shape shape_of(const Setup& split) {
  const std::size_t inputs = split.get("inputs");
  return {static_cast<std::size_t>(split.get("first_input")), inputs, static_cast<std::size_t>(split.get("first_band")),
          split.port_bytes.size() / inputs, static_cast<std::size_t>(split.get("block"))};
}

// Of a stage that works on one lane.
inline Parameter band_parameter() { return {"band", Kind::integer, 0, 0, kMaxBands - 1}; }

}  // namespace tidelock::radio
