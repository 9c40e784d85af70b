// The last four words of a full VDIF header. Their meaning depends on its extended data version, or EDV.
#pragma once

#include "radio/vdif/vdif_decoder.hpp"

namespace tidelock::radio {

class VdifExtension {
 public:
  VdifExtension(const VdifFormat& format, ByteView frame, const VdifChoice& choice);

  std::uint64_t sample_rate() const;                          // 0 unless it leaves no doubt.
  std::uint64_t rate_below(std::uint64_t sample_rate) const;  // That it could mean too, or 0.
  // How it contradicts what the samples are being taken for, or nothing. One thread of several may be an upper
  // sideband among lower ones, so that is left to the caller.
  std::string misfit(std::uint64_t sample_rate) const;
  bool marks_invalid(std::uint32_t channel) const;
  bool says_upper_sideband() const;
  static constexpr const char* kDeniesLowerSideband =
      "its extended header (EDV 3) says that it is an upper sideband; leave out --sideband lower, or if the header is "
      "wrong, give --ignore-extended";
  std::string advice() const;
  // A dump says so if its feed has the value -128, which any other frame's code 0 never becomes.
  bool is_verbatim() const;
  static void mark_verbatim(std::span<std::byte> frame);
  // Of an upper sideband, with so many values in a second. It writes nothing unless that is a whole number of kHz.
  static void state_rate(std::span<std::byte> frame, std::uint64_t values_per_s);

 private:
  std::uint32_t version() const { return words_[0] >> 24; }
  std::uint64_t stated_rate() const;
  std::uint32_t mask_bits() const { return words_[0] >> 16 & 0xFF; }

  const VdifFormat& format_;
  const VdifChoice& choice_;
  std::array<std::uint32_t, 4> words_ = {};
};

}  // namespace tidelock::radio
