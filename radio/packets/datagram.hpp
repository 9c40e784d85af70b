// A digitiser's UDP packets, before and after they are understood.
#pragma once

#include <array>
#include <optional>

#include "core/buffer.hpp"
#include "core/types.hpp"
#include "radio/vdif/position.hpp"

namespace tidelock::radio {

// An IPv6 address, or an IPv4 one in its IPv6 form.
struct IpAddress {
  static IpAddress of(ByteView four_or_sixteen) {
    IpAddress address;
    address.bytes[10] = address.bytes[11] = std::byte{0xFF};
    std::ranges::copy_backward(four_or_sixteen, address.bytes.end());
    return address;
  }
  auto operator<=>(const IpAddress&) const = default;

  std::array<std::byte, 16> bytes = {};
};

struct Datagram {
  ByteView payload;
  Time arrival{};  // At the network card, and not when it was read.
  IpAddress sender;
  std::uint16_t port = 0;  // That it was sent to,
  IpAddress destination;   // and the group or host.
};

// What all the packets of one digitiser have in common.
struct Signature {
  IpAddress sender;
  std::uint64_t station = 0;
  Position size = 0;
  std::uint64_t bytes_per_s = 0;  // If the packets have a say in that.
  IpAddress destination;          // These two may be all that tells one digitiser's streams apart.
  std::uint16_t port = 0;
  auto operator<=>(const Signature&) const = default;
};

// One packet's, or one heap's, as bytes of the feed.
struct Samples {
  Position position = 0;
  Signature signature;
  Buffer values;      // Empty if the digitiser says that they are invalid.
  Position wrap = 0;  // If the stamps wrap, it may lie any number of these further on.
  // Its station names one stream, which may be dealt out to several addresses. So any will do, unless seen to differ.
  bool may_be_dealt = false;

  Position size() const { return signature.size; }
  Position end() const { return position + size(); }
};

// What became of the packets so far. A SPEAD heap counts as one.
struct Tally {
  std::uint64_t taken = 0;
  std::uint64_t missing = 0;     // Never came, or came too late. These three are flagged.
  std::uint64_t invalid = 0;     // By the digitiser's own word.
  std::uint64_t overflowed = 0;  // The receiver could hold no more.
  std::uint64_t stale = 0;       // Repeated, or too late.
  std::uint64_t early = 0;       // Too far ahead to be believed.
  std::uint64_t before = 0;      // The first round wanted.
  std::uint64_t foreign = 0;     // Sound, but of another stream.
  std::uint64_t malformed = 0;
  std::uint64_t saturated = 0;  // Samples, which are flagged too.
  std::string complaint;        // Why the latest packet was left out, unless it was merely late or repeated.

  std::nullopt_t leave_out(std::uint64_t Tally::*kind, std::string why) {
    ++(this->*kind);
    complaint = std::move(why);
    return std::nullopt;
  }
  bool operator==(const Tally&) const = default;
};

// Understands one format. It must take any bytes at all, and accounts for those that give no samples.
class Depacketiser {
 public:
  virtual ~Depacketiser() = default;
  virtual std::optional<Samples> take(const Datagram& datagram, Tally& tally) = 0;
  virtual void note_position(Position /*of_the_stream*/) {}  // For stamps that wrap.
  virtual std::string advice() const { return {}; }
};

inline std::uint64_t big_endian(ByteView bytes, std::size_t offset, std::size_t count) {
  TL_ASSERT(offset + count <= bytes.size());
  std::uint64_t value = 0;
  for (const std::byte byte : bytes.subspan(offset, count)) value = value << 8 | std::to_integer<std::uint64_t>(byte);
  return value;
}

}  // namespace tidelock::radio
