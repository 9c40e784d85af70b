// The heaps of a MeerKAT digitiser: real samples of 10 bits, stamped with a count of samples since it was synchronised.
#pragma once

#include "radio/packets/spead.hpp"

namespace tidelock::radio {

struct MeerkatOptions {
  std::uint32_t polarisation = 0;
  std::optional<std::uint64_t> first_sample;  // The time stamp of round 0. By default, that of the first heap.
  std::uint32_t shift = 2;                    // The low bits that are rounded off, to fit a byte.
  bool wide = false;                          // Keep all the bits instead, in a little-endian 16.
  bool needs_first_sample = false;            // The feed has rounds, so the first heap may not be its first.
};

class MeerkatDepacketiser final : public Depacketiser {
 public:
  explicit MeerkatDepacketiser(const MeerkatOptions& options);
  std::unique_ptr<Depacketiser> copy() const override { return std::make_unique<MeerkatDepacketiser>(options_); }
  std::optional<Samples> take(const Datagram& datagram, Tally& tally) override;
  void note_position(Position position) override { near_ = position / (options_.wide ? 2 : 1); }
  bool has_begun_more() const override { return assembler_.has_begun_more(); }

 private:
  Buffer narrow(ByteView packed, Tally& tally) const;

  MeerkatOptions options_;
  Position near_ = 0;  // In samples.
  HeapAssembler assembler_;
  std::array<std::byte, 1024> levels_ = {};  // By code. A flag where it is too large for a byte.
};

// What a digitiser would send for these bytes of a feed, of which there are a multiple of 4.
Buffer make_meerkat_packet(const MeerkatOptions& options, std::uint64_t digitiser, Position position, ByteView values);

}  // namespace tidelock::radio
