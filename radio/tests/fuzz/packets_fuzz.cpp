// No packets, in any order and at any times, crash a receiver, fill its memory, or move its feed faster than time
// passes, but for a jump that lasts.
#include <fuzzer/FuzzedDataProvider.h>

#include "radio/packets/link_layer.hpp"
#include "radio/packets/meerkat.hpp"
#include "radio/packets/receiver.hpp"
#include "radio/packets/vdif_packets.hpp"

using namespace tidelock;
using namespace tidelock::radio;

namespace {

constexpr std::int64_t kStart = 946684800;
constexpr Position kSecondBytes = 1024;
constexpr std::size_t kRoundBytes = 48;

// Chance would seldom make a packet that gets past the parser, so most begin sound and are then damaged.
std::vector<std::byte> draw_packet(FuzzedDataProvider& draw, bool spead) {
  const auto byte = [&] { return draw.ConsumeIntegral<std::uint8_t>(); };
  if (byte() % 8 == 7) return draw.ConsumeBytes<std::byte>(byte());
  const std::vector<std::byte> values(8 << byte() % 3, std::byte{byte()});
  const Position position = draw.ConsumeIntegral<std::uint16_t>() * std::ssize(values);
  VdifHeader first = VdifHeader::at(kStart);
  first.format.parts = 1;
  const Buffer sound =
      spead ? make_meerkat_packet({}, 0, position, values) : make_vdif_packet(first, kSecondBytes, position, values);
  std::vector<std::byte> packet(sound.view().begin(), sound.view().end());
  for (int changes = byte() % 4; changes > 0; --changes) packet[byte() % packet.size()] = std::byte{byte()};
  return packet;
}

std::unique_ptr<Depacketiser> draw_format(bool spead, bool either) {
  if (spead) return std::make_unique<MeerkatDepacketiser>(MeerkatOptions{.first_sample = 0, .wide = either});
  return std::make_unique<VdifDepacketiser>(VdifOptions{.choice = {.twos_complement = either, .trusts_coding = either},
                                                        .sample_rate = kSecondBytes,
                                                        .start = kStart,
                                                        .trusts_rate = either});
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider draw(data, size);
  const bool spead = draw.ConsumeBool();
  const SequencerOptions sequence{
      .bytes_per_s = kSecondBytes, .end = draw.ConsumeBool() ? kFar : 4800, .hold = 4s, .max_gap = 2s};
  Round next = draw.ConsumeIntegralInRange(0, 3);
  const bool either = draw.ConsumeBool();
  // Those that have waited for proof go into the backlog at once: at most eight seconds of the smallest packets.
  const std::size_t most_at_once = spead || either ? 8 : kSecondBytes;
  Receiver receiver({kRoundBytes, next, sequence, {.senders = {IpAddress().next()}}}, draw_format(spead, either));
  Backlog& backlog = receiver.backlog();
  Time now{};
  std::size_t waiting_bytes = 0;  // Given since the quarantine was last empty,
  std::size_t waited_bytes = 0;   // and those of the backlog's that may have waited there.
  double most_bytes = 3 * kSecondBytes;
  while (draw.remaining_bytes() > 0) {
    const Duration pause = draw.ConsumeIntegral<std::uint8_t>() * 10ms;
    const std::size_t bytes_before = backlog.bytes();
    receiver.sequencer().advance(now += pause);
    const std::vector<std::byte> packet = draw_packet(draw, spead);
    receiver.take({packet, now, IpAddress().next()});
    for (const LinkLayer layer : {LinkLayer::ethernet, LinkLayer::cooked, LinkLayer::cooked_2, LinkLayer::none}) {
      if (const auto inner = datagram_in(layer, packet, receiver.tally()))
        receiver.take({inner->payload, now, IpAddress().next()});
    }
    // A byte of a packet is at most 8 of the feed, and a packet may overtake 64 others. A jump takes four at least.
    most_bytes += 1.01 * kSecondBytes * to_seconds(pause) + 65 * 8 * packet.size() +
                  kSecondBytes * to_seconds(sequence.max_gap) / 4;
    TL_ASSERT(backlog.end() <= std::min<double>(most_bytes, sequence.end));
    // Only a packet that has waited for proof, or that crosses the hold, is given room beyond it.
    const bool is_waiting = receiver.quarantine().holds_any_that_came_by(now);
    const bool crosses =
        bytes_before < sequence.hold_bytes() && backlog.bytes() + 8 * packet.size() > sequence.hold_bytes();
    if (is_waiting || waiting_bytes > 0 || crosses) waiting_bytes += 8 * packet.size();
    if (!is_waiting) waited_bytes += std::exchange(waiting_bytes, 0);
    TL_ASSERT(backlog.bytes() <=
              sequence.hold_bytes() + std::min(8 * 256 + waiting_bytes + waited_bytes, most_at_once * 256));
    if (pause % 30ms != 0ms) continue;
    TL_ASSERT(backlog.frames(next, backlog.ready() - next).size() % kRoundBytes == 0);
    backlog.forget_before(next = backlog.ready());
    waited_bytes = std::min(waited_bytes, backlog.bytes());
  }
  receiver.sequencer().finish();
  return 0;
}
