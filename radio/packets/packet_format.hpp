// A site's own packet format, as a plugin. It is installed as <tidelock/radio/packet_format.hpp>.
//
// The plugin says what one packet holds, and keeps no state. Putting packets in order, flagging those that are lost,
// and receiving on two machines are done for it. docs/tutorial-packets.md has an example.
#pragma once

#include <optional>
#include <span>
#include <vector>

#if __has_include("radio/stages/frames.hpp")
#include "radio/stages/frames.hpp"
#else
#include <tidelock/radio/frames.hpp>
#endif

namespace tidelock::radio {

// Inputs and bands are counted through the whole array, from 0, as the correlator counts them.
struct Payload {
  std::uint64_t station = 0;  // What `receive --station` selects.
  std::size_t first_input = 0;
  std::size_t inputs = 1;
  std::size_t first_band = 0;
  std::size_t bands = 1;
  // Its first sample was taken so many samples after that second since 1970, which may be long ago.
  std::int64_t second = 0;
  std::uint64_t first_sample = 0;
  // Of each input in each band. A spectrum that was made already counts as one for each of its channels.
  std::size_t samples = 0;
  bool is_valid = true;  // Otherwise they are flagged.
};

class PacketFormat {
 public:
  virtual ~PacketFormat() = default;

  // Nothing if it is no whole packet of this format. It may be given any bytes at all.
  virtual std::optional<Payload> read(std::span<const std::byte> packet) const = 0;
  // Fills Sample[bands][inputs][samples] for a packet that read() has accepted. Keep each part within -127 to 127.
  virtual void decode(std::span<const std::byte> packet, const Payload& payload, std::span<Sample> samples) const = 0;
  // The reverse, for `tidelock digitise` alone. Empty if the format cannot have such a packet.
  virtual std::vector<std::byte> write(const Payload& /*payload*/, std::span<const Sample> /*samples*/) const {
    return {};
  }
};

}  // namespace tidelock::radio

// The number in the name changes whenever the types above do.
#define TIDELOCK_PACKET_FORMAT(Type)                                                                          \
  extern "C" [[gnu::visibility("default")]] const tidelock::radio::PacketFormat* tidelock_packet_format_1() { \
    static const Type kFormat;                                                                                \
    return &kFormat;                                                                                          \
  }
