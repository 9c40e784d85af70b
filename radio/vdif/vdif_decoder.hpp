// From a VDIF payload to one channel's values, a byte for each part of each sample.
//
// Levels are scaled so that noise, sampled with the usual thresholds, comes out near kNominalRms: -16, 16 for 1 bit;
// -24, -8, 8, 24 for 2; steps of 6 for 4. 8 bits become -127 to 127.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "radio/vdif/coding_check.hpp"
#include "radio/vdif/vdif_header.hpp"

namespace tidelock::radio {

// What to take from a stream, and what its headers do not say about it.
struct VdifChoice {
  std::uint32_t thread = 0;
  std::uint32_t channel = 0;
  bool twos_complement = false;        // Against the standard, but some recorders write it.
  bool symmetric = false;              // With 4 bits, zero lies between two codes.
  std::optional<bool> real;            // What the samples must be.
  std::optional<bool> lower_sideband;  // Its spectrum is turned over. If this is not said, a header must not say so.
  bool ignore_extended = false;
  bool band_edge = false;      // Of complex samples: zero frequency is at the edge of the band, and not its middle.
  bool trusts_coding = false;  // However the samples look.
};

// Of one stream's last frames.
struct Clipping {
  std::deque<std::pair<std::size_t, std::size_t>> frames;  // The values of each, and the outermost of them.
  std::size_t values = 0;
  std::size_t outermost = 0;
};

class VdifDecoder {
 public:
  explicit VdifDecoder(const VdifChoice& choice) : choice_(choice), coding_(choice.twos_complement, choice.symmetric) {}

  // Why a format that has no flaw is not what was chosen, or nothing.
  std::string misfit(const VdifFormat& format) const;
  // False if the digitiser has clipped so many that all are flagged instead. `position` is that of the first value.
  [[nodiscard]] bool decode(const VdifFormat& format, ByteView payload, Position position, std::span<std::byte> values,
                            Clipping& recent);
  void choose_channel(std::uint32_t channel) { choice_.channel = channel; }
  void choose_sideband(bool is_lower) { choice_.lower_sideband = is_lower; }
  const CodingCheck& coding() const { return coding_; }

 private:
  void tabulate(std::uint32_t bits);
  bool is_overloaded(std::span<const std::byte> values, Clipping& recent) const;
  template <std::size_t kPerByte>
  void expand(ByteView payload, std::byte* values) const;

  VdifChoice choice_;
  std::uint32_t bits_ = 0;
  std::array<std::array<std::byte, 8>, 256> levels_ = {};  // Of the codes in a byte, for `bits_`.
  std::vector<std::byte> own_codes_;                       // Of the chosen channel.
  CodingCheck coding_;
};

}  // namespace tidelock::radio
