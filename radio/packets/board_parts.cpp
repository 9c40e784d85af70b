#include "radio/packets/board_parts.hpp"

#include <fmt/format.h>

#include <numeric>
#include <utility>

namespace tidelock::radio {
namespace {

constexpr std::size_t kMostSamples = 1 << 20;  // In a packet: more than 64 KiB could hold at a bit each.

bool lies_within(std::size_t first, std::size_t count, std::size_t own_first, std::size_t own_count) {
  return first >= own_first && count <= own_count && first - own_first <= own_count - count;
}

}  // namespace

bool BoardParts::admits(const Payload& payload, Position first_sample, Tally& tally) const {
  const auto refuse = [&](std::uint64_t Tally::*kind, std::string why) {
    tally.leave_out(kind, std::move(why));
    return false;
  };
  if (!lies_within(payload.first_input, payload.inputs, shape_.first_input, shape_.inputs) ||
      !lies_within(payload.first_band, payload.bands, shape_.first_band, shape_.bands)) {
    return refuse(
        &Tally::foreign,
        fmt::format("it has {} inputs from number {} and {} bands from number {}, and the feed has {} from {} "
                    "and {} from {}",
                    payload.inputs, payload.first_input, payload.bands, payload.first_band, shape_.inputs,
                    shape_.first_input, shape_.bands, shape_.first_band));
  }
  const std::size_t lanes = payload.inputs * payload.bands;
  if (lanes == 0 || payload.samples == 0 || payload.samples > kMostSamples / lanes)
    return refuse(&Tally::malformed, "it has no samples, or more than a packet can hold");
  if (std::abs(first_sample) >= kFar / static_cast<Position>(shape_.lanes() * sizeof(Sample)))
    return refuse(&Tally::malformed, "its time is too far from that of round 0");
  const auto block = static_cast<Position>(shape_.block);
  const Position step = std::gcd(static_cast<Position>(payload.samples), first_sample);
  if (step % block == 0) return true;
  return refuse(&Tally::malformed,
                fmt::format("it has {} samples from number {} on; write the graph with --packet-samples {}",
                            payload.samples, first_sample, step));
}

Buffer BoardParts::by_block(const Payload& payload, const Buffer& values) const {
  const Shape own = {.inputs = payload.inputs, .bands = payload.bands, .block = shape_.block};
  if (values.empty() || own.lanes() == 1 || payload.samples == own.block) return values;
  return Buffer::build(values.size(), [&](std::span<std::byte> bytes) {
    const auto* from = reinterpret_cast<const Sample*>(values.data());
    const std::span to(reinterpret_cast<Sample*>(bytes.data()), bytes.size() / sizeof(Sample));
    for (std::size_t lane = 0; lane < own.lanes(); ++lane)
      own.insert({from + lane * payload.samples, payload.samples}, lane, to);
  });
}

Samples BoardParts::cut(const Payload& payload, Position first_sample, Samples packet) {
  const Buffer values = by_block(payload, std::exchange(packet.values, {}));
  const std::size_t block_bytes = shape_.block * sizeof(Sample);
  const bool has_all_inputs = payload.inputs == shape_.inputs;
  const bool has_all_lanes = has_all_inputs && payload.bands == shape_.bands;
  const std::size_t blocks_a_part = has_all_lanes ? payload.samples / shape_.block : 1;
  const std::size_t bands_a_part = has_all_inputs ? payload.bands : 1;
  packet.size = static_cast<Position>(blocks_a_part * bands_a_part * payload.inputs * block_bytes);
  parts_.clear();
  for (std::size_t sample = 0, at = 0; sample < payload.samples; sample += blocks_a_part * shape_.block) {
    for (std::size_t band = 0; band < payload.bands; band += bands_a_part, at += packet.size) {
      const std::size_t lane =
          (payload.first_band + band - shape_.first_band) * shape_.inputs + payload.first_input - shape_.first_input;
      Samples& part = parts_.emplace_back(packet);
      part.is_first_part = at == 0;
      part.position =
          (first_sample + static_cast<Position>(sample)) * static_cast<Position>(shape_.lanes() * sizeof(Sample)) +
          static_cast<Position>(lane * block_bytes);
      if (!values.empty()) part.values = values.slice(at, packet.size);
    }
  }
  count_ = parts_.size();
  return next();
}

Samples BoardParts::next() {
  Samples part = std::move(parts_.front());
  parts_.pop_front();
  return part;
}

}  // namespace tidelock::radio
