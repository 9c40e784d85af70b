// A digitiser's UDP packets, before and after they are understood.
#pragma once

#include <memory>
#include <optional>

#include "core/buffer.hpp"
#include "core/types.hpp"
#include "radio/packets/address.hpp"
#include "radio/vdif/position.hpp"
#include "radio/vdif/rate_proofs.hpp"

namespace tidelock::radio {

struct Datagram {
  ByteView payload;
  Time arrival{};  // At the network card, and not when it was read.
  IpAddress sender;
  UdpAddress destination;
};

// What tells streams apart.
struct Origin {
  IpAddress sender;
  std::uint64_t station = 0;
  UdpAddress destination;
  auto operator<=>(const Origin&) const = default;
};

// One packet's, or one heap's, as bytes of the feed.
struct Samples {
  Position position = 0;
  Position size = 0;
  Buffer values;  // Empty if the digitiser says that they are invalid.
  Origin origin;
  std::uint64_t bytes_per_s = 0;  // If the packets have a say in that.
  Position wrap = 0;              // If the stamps wrap, it may lie any number of these further on.
  std::int64_t second = 0;        // As its format's RateProofs know these two.
  std::uint32_t thread = 0;
  bool is_first_part = true;  // Of its packet.

  Position end() const { return position + size; }
};

// What became of the packets so far. A SPEAD heap counts as one. The first seven counts are of a board's parts.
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
  virtual std::unique_ptr<Depacketiser> copy() const = 0;
  virtual std::optional<Samples> take(const Datagram& datagram, Tally& tally) = 0;
  // A board's packet may belong in several places of the feed. take() then gives only the first part.
  virtual bool has_more_parts() const { return false; }
  virtual Samples next_part() { return {}; }
  virtual std::size_t parts_of_a_packet() const { return 1; }  // Of the last one.
  virtual std::size_t lanes() const { return 1; }
  virtual void note_position(Position /*of_the_stream*/) {}  // For stamps that wrap.
  virtual std::string advice() const { return {}; }
  virtual const RateProofs* rate_proofs() const { return nullptr; }  // If its headers may leave the sample rate open.
  // Some options, such as the coding, can be held only against several packets. The second says which is wrong, if any.
  virtual bool awaits_more() const { return false; }
  virtual std::string_view misfit() const { return {}; }
  virtual bool has_begun_more() const { return false; }  // It has part of something later than all that it gave.
  void keep_to(std::optional<std::uint64_t> station) { station_ = station; }

 protected:
  // Asked before anything is learnt from a packet, such as the time of round 0.
  bool leaves_out(std::uint64_t station, Tally& tally) const {
    if (station == station_.value_or(station)) return false;
    tally.leave_out(&Tally::foreign, "it is of --station " + std::to_string(station));
    return true;
  }

 private:
  std::optional<std::uint64_t> station_;
};

inline std::uint64_t big_endian(ByteView bytes, std::size_t offset, std::size_t count) {
  TL_ASSERT(offset + count <= bytes.size());
  std::uint64_t value = 0;
  for (const std::byte byte : bytes.subspan(offset, count)) value = value << 8 | std::to_integer<std::uint64_t>(byte);
  return value;
}

}  // namespace tidelock::radio
