#include "radio/packets/own_packets.hpp"

#include <fmt/format.h>

#include <cmath>

namespace tidelock::radio {

std::optional<Samples> OwnDepacketiser::take(const Datagram& datagram, Tally& tally) {
  const std::optional<Payload> payload = format_.read(datagram.payload);
  if (!payload) return tally.leave_out(&Tally::malformed, "the format's plugin does not accept it");
  if (leaves_out(payload->station, tally)) return {};
  // This has 64 bits of precision, so it counts samples exactly.
  const long double since_start = (static_cast<long double>(payload->second) - start_) * samples_per_s_ +
                                  static_cast<long double>(payload->first_sample);
  const auto first_sample = static_cast<Position>(std::clamp<long double>(since_start, -kFar, kFar));
  if (!parts_.admits(*payload, first_sample, tally)) return {};
  if (static_cast<long double>(first_sample) != since_start) {
    return tally.leave_out(
        &Tally::malformed,
        fmt::format("at {} samples a second, none of its stream's is taken just when round 0 begins; "
                    "give the graph another --start",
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
