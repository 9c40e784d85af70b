// The header of a frame of the VLBI Data Interchange Format, release 1.1.1.
#pragma once

#include "core/buffer.hpp"
#include "radio/vdif/position.hpp"

namespace tidelock::radio {

// What stays the same in all the frames of a thread.
struct VdifFormat {
  std::uint32_t header_bytes = 0;
  std::uint32_t frame_bytes = 0;
  std::uint32_t version = 0;
  std::uint32_t channels = 0;
  std::uint32_t bits = 0;
  std::uint32_t parts = 0;  // Of a sample: 2 if it is complex.
  std::uint32_t station = 0;

  bool operator==(const VdifFormat&) const = default;
  std::uint64_t step_bits() const { return std::uint64_t{channels} * parts * bits; }  // One sample of every channel.
  std::uint64_t samples() const { return std::uint64_t{frame_bytes - header_bytes} * 8 / step_bits(); }
  std::uint64_t values() const { return samples() * parts; }  // Of one channel.
  std::string flaw() const;                                   // Empty if the payload can be decoded.
};

struct VdifHeader {
  static constexpr std::size_t kLegacyBytes = 16;  // All that is read of any header.
  static VdifHeader parse(ByteView bytes);
  static VdifHeader at(std::int64_t unix_time);  // Of that second's first frame. Throws BadInput.
  void write(std::span<std::byte> bytes) const;

  VdifFormat format;
  bool invalid = false;
  std::uint32_t thread = 0;
  std::uint32_t epoch = 0;    // In half-years from 2000.
  std::uint32_t seconds = 0;  // From the epoch, leap seconds included.
  std::uint32_t frame = 0;    // Within the second.

  // Elapsed seconds, leap seconds included, from a time given as seconds since 1970 without them.
  std::int64_t seconds_after(std::int64_t unix_time) const;
  std::int64_t unix_time() const;
  // Why it is no frame of a stream with that many samples a second, or nothing.
  std::string misfit(std::uint64_t sample_rate) const;
  // Where its first sample belongs in a feed that begins at `start`, and has a byte for each part of a sample.
  Position position(std::int64_t start, std::uint64_t sample_rate) const;
};

}  // namespace tidelock::radio
