#include "radio/packets/link_layer.hpp"

namespace tidelock::radio {
namespace {

enum EtherType : std::uint64_t { kIpv4 = 0x0800, kIpv6 = 0x86DD, kVlan = 0x8100, kOuterVlan = 0x88A8 };
constexpr std::uint64_t kUdp = 17;
constexpr std::uint64_t kIpv6Fragment = 44;
constexpr std::size_t kUdpHeaderBytes = 8;

ByteView after(ByteView bytes, std::size_t count) { return bytes.subspan(std::min(count, bytes.size())); }

ByteView ip_packet_in(LinkLayer layer, ByteView packet) {
  if (layer == LinkLayer::none) return packet;
  std::size_t type_at = layer == LinkLayer::ethernet ? 12 : layer == LinkLayer::cooked ? 14 : 0;
  std::size_t header_bytes = layer == LinkLayer::cooked_2 ? 20 : type_at + 2;
  for (; header_bytes <= packet.size(); type_at = header_bytes + 2, header_bytes += 4) {
    const std::uint64_t type = big_endian(packet, type_at, 2);
    if (type == kIpv4 || type == kIpv6) return packet.subspan(header_bytes);
    if (type != kVlan && type != kOuterVlan) break;
  }
  return {};
}

}  // namespace

std::optional<Datagram> datagram_in(LinkLayer layer, ByteView packet, Tally& tally, const OnCut& on_cut) {
  const ByteView ip = ip_packet_in(layer, packet);
  const std::uint64_t first = ip.empty() ? 0 : big_endian(ip, 0, 1);
  Datagram datagram;
  ByteView udp;
  bool is_fragment = first >> 4 == 6 && ip.size() >= 48 && big_endian(ip, 6, 1) == kIpv6Fragment;
  bool is_start = !is_fragment || big_endian(ip, 42, 2) >> 3 == 0;
  if (first >> 4 == 4 && ip.size() >= 20 && big_endian(ip, 9, 1) == kUdp) {
    is_fragment = (big_endian(ip, 6, 2) & 0x3FFF) != 0;
    is_start = (big_endian(ip, 6, 2) & 0x1FFF) == 0;
    datagram.sender = IpAddress::of(ip.subspan(12, 4));
    datagram.destination.host = IpAddress::of(ip.subspan(16, 4));
    udp = after(ip, 4 * (first & 15));
  } else if (first >> 4 == 6 && ip.size() >= 40 && big_endian(ip, is_fragment ? 40 : 6, 1) == kUdp) {
    datagram.sender = IpAddress::of(ip.subspan(8, 16));
    datagram.destination.host = IpAddress::of(ip.subspan(24, 16));
    udp = after(ip, is_fragment ? 48 : 40);
  } else {
    return {};
  }
  const std::size_t length = udp.size() >= kUdpHeaderBytes ? big_endian(udp, 4, 2) : 0;
  if (udp.size() >= kUdpHeaderBytes) datagram.destination.port = big_endian(udp, 2, 2);
  datagram.payload = after(udp.first(std::min(length, udp.size())), kUdpHeaderBytes);
  if (is_fragment || length < kUdpHeaderBytes || length > udp.size()) {
    if (on_cut && is_start) on_cut(datagram, length - std::min(length, kUdpHeaderBytes));
    return tally.leave_out(&Tally::malformed,
                           is_fragment ? "it is a fragment of a datagram; capture where the MTU is large enough"
                                       : "it is cut short; capture with a larger snapshot length");
  }
  return datagram;
}

}  // namespace tidelock::radio
