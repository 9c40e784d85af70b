#include "radio/vdif/vdif_extension.hpp"

#include <fmt/format.h>

#include <bit>
#include <cstring>

namespace tidelock::radio {
namespace {

// ALMA's has a serial number and the hardware's status, which change nothing about the samples.
enum Version : std::uint32_t { kNict = 1, kAlma = 2, kVlba = 3, kMultiplexed = 4, kMark5b = 0xAB };

constexpr std::array<std::uint32_t, 4> kVerbatim = {0x54000000, 0x45444954, 0x4B434F4C};  // EDV 0x54, "TIDELOCK".

}  // namespace

VdifExtension::VdifExtension(const VdifFormat& format, ByteView frame, const VdifChoice& choice)
    : format_(format), choice_(choice) {
  TL_ASSERT(frame.size() >= format.header_bytes);
  if (format.header_bytes > VdifHeader::kLegacyBytes && !choice.ignore_extended)
    std::memcpy(words_.data(), &frame[VdifHeader::kLegacyBytes], sizeof words_);
}

std::uint64_t VdifExtension::stated_rate() const {
  if (version() != kNict && version() != kVlba) return 0;
  return std::uint64_t{words_[0] & 0x7FFFFF} * ((words_[0] >> 23 & 1) != 0 ? 1'000'000 : 1000);
}

// The VLBA states the rate of complex samples. With NICT's version, writers differ on whether real ones count twice.
std::uint64_t VdifExtension::sample_rate() const {
  return version() == kNict && format_.parts == 1 ? 0 : stated_rate() * 2 / format_.parts;
}

std::uint64_t VdifExtension::rate_below(std::uint64_t sample_rate) const {
  return this->sample_rate() == 0 && stated_rate() < sample_rate ? stated_rate() : 0;
}

std::string VdifExtension::misfit(std::uint64_t sample_rate) const {
  const auto says = [&](const std::string& what) {
    return fmt::format("its extended header (EDV {}) says that {}", version(), what);
  };
  const std::uint64_t most = stated_rate() * 2 / format_.parts;
  const std::uint64_t least = this->sample_rate() != 0 ? most : stated_rate();
  if (most != 0 && sample_rate != least && sample_rate != most) {
    return says(
        fmt::format("the sample rate is {}{} a second, not {}; change the correlator's --bandwidth, or with no "
                    "correlator --sample-rate; if the header is wrong, give --ignore-extended",
                    least == most ? "" : fmt::format("{} or ", least), most, sample_rate));
  }
  if (version() == kVlba && !says_upper_sideband() && !choice_.lower_sideband)
    return says(
        "it is a lower sideband; give --sideband lower to turn it over, or if the header is wrong, --sideband upper");
  if (version() == kMultiplexed && (mask_bits() == 0 || mask_bits() > std::min(64U, format_.channels)))
    return says(fmt::format("{} bits tell which of {} channels are valid, which makes no sense", mask_bits(),
                            format_.channels));
  if (version() == kMark5b) return says("its samples are coded as Mark 5B's, which cannot be read");
  return {};
}

bool VdifExtension::says_upper_sideband() const { return version() == kVlba && (words_[3] >> 16 & 1) != 0; }

// A bit stands for a run of channels. Those that no bit covers only pad their number to a power of two.
bool VdifExtension::marks_invalid(std::uint32_t channel) const {
  if (version() != kMultiplexed || mask_bits() == 0 || mask_bits() > std::min(64U, format_.channels)) return false;
  const std::uint32_t bit = channel / (format_.channels / std::bit_ceil(mask_bits()));
  return channel < format_.channels && (bit >= mask_bits() || (words_[2 + bit / 32] >> bit % 32 & 1) == 0);
}

bool VdifExtension::is_verbatim() const {
  return words_ == kVerbatim && format_.bits == 8 && format_.channels == 1 && !choice_.twos_complement &&
         choice_.lower_sideband != true && !choice_.band_edge;
}

void VdifExtension::mark_verbatim(std::span<std::byte> frame) {
  std::memcpy(&frame[VdifHeader::kLegacyBytes], kVerbatim.data(), sizeof kVerbatim);
}

void VdifExtension::state_rate(std::span<std::byte> frame, std::uint64_t values_per_s) {
  const bool in_mhz = values_per_s % 2'000'000 == 0;
  const std::uint64_t unit = in_mhz ? 2'000'000 : 2000;
  if (values_per_s % unit != 0 || values_per_s / unit >= 1 << 23) return;
  const std::array<std::uint32_t, 4> words = {
      kVlba << 24 | std::uint32_t{in_mhz} << 23 | static_cast<std::uint32_t>(values_per_s / unit), 0xACABFEED, 0,
      1 << 16};
  std::memcpy(&frame[VdifHeader::kLegacyBytes], words.data(), sizeof words);
}

std::string VdifExtension::advice() const {
  if (version() <= kMultiplexed || words_ == kVerbatim) return {};
  return fmt::format("the extended header (EDV {}) is of an unknown version, and is not read", version());
}

}  // namespace tidelock::radio
