#include "radio/packets/address.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tidelock::radio {

IpAddress IpAddress::of(ByteView four_or_sixteen) {
  IpAddress address;
  address.bytes[10] = address.bytes[11] = 0xFF;
  std::ranges::copy_backward(four_or_sixteen, std::as_writable_bytes(std::span(address.bytes)).end());
  return address;
}

bool IpAddress::is_ipv4() const { return *this == of(std::as_bytes(std::span(bytes).last(4))); }

bool IpAddress::is_any() const { return *this == IpAddress() || *this == of({}); }

bool IpAddress::is_loopback() const { return is_ipv4() ? bytes[12] == 127 : *this == IpAddress().next(); }

IpAddress IpAddress::next() const {
  IpAddress address = *this;
  for (auto byte = address.bytes.rbegin(); byte != address.bytes.rend() && ++*byte == 0;) ++byte;
  return address;
}

std::string IpAddress::text() const {
  if (is_ipv4()) return fmt::format("{}.{}.{}.{}", bytes[12], bytes[13], bytes[14], bytes[15]);
  std::array<int, 8> groups = {};
  for (std::size_t i = 0; i < groups.size(); ++i) groups[i] = bytes[2 * i] << 8 | bytes[2 * i + 1];
  return fmt::format("{:x}", fmt::join(groups, ":"));
}

std::string UdpAddress::text() const {
  return host.is_ipv4() ? fmt::format("{}:{}", host.text(), port) : fmt::format("[{}]:{}", host.text(), port);
}

}  // namespace tidelock::radio
