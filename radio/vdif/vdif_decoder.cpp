#include "radio/vdif/vdif_decoder.hpp"

#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <cstring>

#include "radio/vdif/position.hpp"

namespace tidelock::radio {
namespace {

static_assert(std::endian::native == std::endian::little);
constexpr std::size_t kLeastJudged = 1024;  // Values, for clipping.

bool are_too_many(std::size_t outermost, std::size_t values) {
  constexpr double kOneIn = 16;
  const double allowed = static_cast<double>(values) / kOneIn;
  return static_cast<double>(outermost) > allowed + 3 * std::sqrt(allowed) + 4;
}

int level_of(int code, std::uint32_t bits, bool symmetric) {
  const int odd = 2 * code + 1 - (1 << bits);
  switch (bits) {
    case 1: return 16 * odd;
    case 2: return 8 * odd;
    case 4: return kHalfStep * (symmetric ? odd : odd - 1);
    default: return std::max(code - 128, -127);
  }
}

// To negate every other value conjugates complex samples, and mirrors the band of real ones.
void turn_over(Position position, std::span<std::byte> values) {
  const bool begins_odd = position % 2 != 0;
  if (begins_odd) values[0] = static_cast<std::byte>(-std::to_integer<int>(values[0]));
  for (std::size_t i = begins_odd ? 1 : 0; i + 1 < values.size(); i += 2) {
    std::uint16_t pair = 0;
    std::memcpy(&pair, &values[i], sizeof pair);
    pair = (pair & 0xFF) - (pair & 0xFF00);
    std::memcpy(&values[i], &pair, sizeof pair);
  }
}

// By negating every other complex sample.
void shift_by_half_the_band(Position position, std::span<std::byte> values) {
  for (std::byte& value : values) {
    if ((position++ & 2) != 0) value = static_cast<std::byte>(-std::to_integer<int>(value));
  }
}

template <std::size_t kSampleBytes>
void pick(ByteView payload, std::size_t channels, std::size_t channel, std::span<std::byte> own) {
  for (std::size_t at = 0; at < own.size(); at += kSampleBytes)
    std::memcpy(&own[at], &payload[at * channels + channel * kSampleBytes], kSampleBytes);
}

// These two give level_of() by sums on bytes, which take a vector at a time where a table would take one.
void expand_8_bits(ByteView payload, const VdifChoice& choice, std::byte* values) {
  const std::uint8_t sign = choice.twos_complement ? 0x80 : 0;
  for (const std::byte byte : payload)
    *values++ = static_cast<std::byte>(std::max<std::uint8_t>(std::to_integer<std::uint8_t>(byte) ^ sign, 1) ^ 0x80);
}

void expand_4_bits(ByteView payload, const VdifChoice& choice, std::byte* values) {
  const std::byte signs{static_cast<std::uint8_t>(choice.twos_complement ? 0x88 : 0)};
  const int lowest = level_of(0, 4, choice.symmetric);
  for (const std::byte byte : payload) {
    const auto codes = std::to_integer<std::uint8_t>(byte ^ signs);
    *values++ = static_cast<std::byte>(lowest + 2 * kHalfStep * (codes & 15));
    *values++ = static_cast<std::byte>(lowest + 2 * kHalfStep * (codes >> 4));
  }
}

}  // namespace

std::string VdifDecoder::misfit(const VdifFormat& format) const {
  if (choice_.channel >= format.channels) return fmt::format("it has only channels 0 to {}", format.channels - 1);
  if (choice_.band_edge && format.parts == 1) return "its samples are real; leave out --band-edge";
  if (format.bits == 1 && !choice_.twos_complement && !choice_.trusts_coding)
    return "samples of 1 bit do not show their coding; give --trust-coding for VDIF's own, or --twos-complement";
  if (!choice_.real || *choice_.real == (format.parts == 1)) return {};
  return format.parts == 1 ? "its samples are real; write the graph with --real"
                           : "its samples are complex; write the graph without --real";
}

void VdifDecoder::tabulate(std::uint32_t bits) {
  bits_ = bits;
  const std::uint32_t sign = choice_.twos_complement ? 1U << (bits - 1) : 0;
  for (std::uint32_t byte = 0; byte < levels_.size(); ++byte) {
    for (std::uint32_t i = 0; i < 8 / bits; ++i) {
      const auto code = static_cast<int>((byte >> i * bits & ((1U << bits) - 1)) ^ sign);
      levels_[byte][i] = static_cast<std::byte>(level_of(code, bits, choice_.symmetric));
    }
  }
}

template <std::size_t kPerByte>
void VdifDecoder::expand(ByteView payload, std::byte* values) const {
  for (const std::byte byte : payload) {
    std::memcpy(values, levels_[std::to_integer<std::size_t>(byte)].data(), kPerByte);
    values += kPerByte;
  }
}

// The filter bank knows a clipped value by its being 127, which the outermost of 16 codes are not. Noise at the usual
// level has those once in 50 to 100 values. The margin is for chance. A frame that has few values of this channel
// cannot be judged alone, so those before it are counted too.
bool VdifDecoder::is_overloaded(std::span<const std::byte> values, Clipping& recent) const {
  const auto lowest = static_cast<std::byte>(level_of(0, bits_, choice_.symmetric));
  const auto highest = static_cast<std::byte>(level_of(15, bits_, choice_.symmetric));
  std::uint32_t outermost = 0;
  for (const std::byte value : values) outermost += static_cast<std::uint32_t>(value == lowest || value == highest);
  recent.frames.emplace_back(values.size(), outermost);
  recent.values += values.size();
  recent.outermost += outermost;
  for (; recent.values - recent.frames.front().first >= kLeastJudged; recent.frames.pop_front()) {
    recent.values -= recent.frames.front().first;
    recent.outermost -= recent.frames.front().second;
  }
  return are_too_many(outermost, values.size()) || are_too_many(recent.outermost, recent.values);
}

bool VdifDecoder::decode(const VdifFormat& format, ByteView payload, Position position, std::span<std::byte> values,
                         Clipping& recent) {
  TL_ASSERT(values.size() == format.values() && payload.size() * 8 == format.samples() * format.step_bits());
  if (format.bits != bits_) tabulate(format.bits);
  const std::size_t sample_bits = std::size_t{format.parts} * bits_;
  const bool has_whole_bytes = sample_bits % 8 == 0;
  if (format.channels > 1 && has_whole_bytes) {
    own_codes_.resize(payload.size() / format.channels);
    sample_bits == 8 ? pick<1>(payload, format.channels, choice_.channel, own_codes_)
                     : pick<2>(payload, format.channels, choice_.channel, own_codes_);
    payload = own_codes_;
  }
  switch (format.channels == 1 || has_whole_bytes ? bits_ : 0) {
    case 1: expand<8>(payload, values.data()); break;
    case 2: expand<4>(payload, values.data()); break;
    case 4: expand_4_bits(payload, choice_, values.data()); break;
    case 8: expand_8_bits(payload, choice_, values.data()); break;
    default:
      for (std::size_t part = 0; part < format.parts; ++part) {
        std::uint64_t bit = (std::uint64_t{choice_.channel} * format.parts + part) * bits_;
        for (std::size_t i = part; i < values.size(); i += format.parts, bit += format.step_bits()) {
          values[i] = levels_[std::to_integer<std::size_t>(payload[bit / 8]) >> bit % 8][0];
        }
      }
  }
  const bool is_clipped = bits_ == 4 && is_overloaded(values, recent);
  if (!choice_.trusts_coding) coding_.see(values, bits_, is_clipped);
  if (is_clipped) return std::ranges::fill(values, kFlagByte), false;
  if (choice_.lower_sideband == true) turn_over(position, values);
  if (choice_.band_edge) shift_by_half_the_band(position, values);
  return true;
}

}  // namespace tidelock::radio
