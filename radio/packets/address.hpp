// Where a datagram comes from, and where it goes.
#pragma once

#include <array>
#include <string>

#include "core/buffer.hpp"

namespace tidelock::radio {

// An IPv6 address, or an IPv4 one in its IPv6 form.
struct IpAddress {
  static IpAddress of(ByteView four_or_sixteen);
  bool is_ipv4() const;
  bool is_any() const;  // 0.0.0.0 or ::
  bool is_loopback() const;
  bool is_group() const { return is_ipv4() ? bytes[12] >> 4 == 14 : bytes[0] == 0xFF; }
  IpAddress next() const;
  std::string text() const;
  auto operator<=>(const IpAddress&) const = default;

  std::array<std::uint8_t, 16> bytes = {};
};

struct UdpAddress {
  IpAddress host;  // Or a group.
  std::uint16_t port = 0;

  // A host or a port of 0 stands for any.
  bool covers(const UdpAddress& other) const {
    return (host == other.host || host.is_any()) && (port == other.port || port == 0);
  }
  std::string text() const;
  auto operator<=>(const UdpAddress&) const = default;
};

}  // namespace tidelock::radio
