#include "radio/packets/own_packets.hpp"

#include <fmt/format.h>

#include <cfloat>
#include <cmath>

namespace tidelock::radio {

// No double is the rate of a band that is oversampled by 32/27, and its error would add up over the seconds.
OwnDepacketiser::OwnDepacketiser(const PacketFormat& format, const Shape& shape, std::int64_t start,
                                 double samples_per_s)
    : format_(format), parts_(shape), start_(start), samples_per_s_(samples_per_s), samples_(samples_per_s) {
  constexpr int kMostSeconds = 4096;
  constexpr long double kRounding = 4 * DBL_EPSILON;
  for (int seconds = 1; seconds <= kMostSeconds; ++seconds) {
    const long double samples = samples_ * seconds;
    if (std::abs(samples - std::round(samples)) > kRounding * samples) continue;
    samples_ = std::round(samples);
    seconds_ = seconds;
    break;
  }
}

std::optional<Samples> OwnDepacketiser::take(const Datagram& datagram, Tally& tally) {
  const std::optional<Payload> payload = format_.read(datagram.payload);
  if (!payload) return tally.leave_out(&Tally::malformed, "the format's plugin does not accept it");
  if (leaves_out(payload->station, tally)) return {};
  // This has 64 bits of precision, so it counts samples exactly.
  const long double since_start = (static_cast<long double>(payload->second) - start_) * samples_ / seconds_ +
                                  static_cast<long double>(payload->first_sample);
  const auto first_sample = static_cast<Position>(std::clamp<long double>(since_start, -kFar, kFar));
  if (!parts_.admits(*payload, first_sample, tally)) return {};
  if (static_cast<long double>(first_sample) != since_start) {
    return tally.leave_out(
        &Tally::malformed,
        fmt::format("at {} samples a second, none of its stream's is taken just when round 0 begins; "
                    "give the graph another --start, or all the digits of its --bandwidth",
                    samples_per_s_));
  }
  Samples packet{.origin = {datagram.sender, payload->station, datagram.destination}};
  if (payload->is_valid) {
    const std::size_t count = payload->bands * payload->inputs * payload->samples;
    packet.values = Buffer::build(count * sizeof(Sample), [&](std::span<std::byte> values) {
      format_.decode(datagram.payload, *payload, {reinterpret_cast<Sample*>(values.data()), count});
    });
  }
  return parts_.cut(*payload, first_sample, std::move(packet));
}

}  // namespace tidelock::radio
