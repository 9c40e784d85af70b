#include "radio/vdif/vdif_header.hpp"

#include <fmt/format.h>

#include <array>
#include <bit>
#include <chrono>

namespace tidelock::radio {
namespace {

std::int64_t start_of_epoch(std::uint32_t epoch) {
  using namespace std::chrono;
  const sys_days day = year(2000 + static_cast<int>(epoch / 2)) / (epoch % 2 == 0 ? January : July) / 1;
  return sys_seconds(day).time_since_epoch().count();
}

// Every leap second since 2000 came just before one of these epochs.
std::int64_t leap_seconds_before(std::int64_t unix_time) {
  constexpr std::array<std::uint32_t, 5> kEpochs = {12, 18, 25, 31, 34};
  return std::ranges::count_if(kEpochs, [&](std::uint32_t epoch) { return start_of_epoch(epoch) <= unix_time; });
}

std::byte level_of(int code, std::uint32_t bits) {
  const int odd = 2 * code + 1 - (1 << bits);
  switch (bits) {
    case 1: return static_cast<std::byte>(16 * odd);
    case 2: return static_cast<std::byte>(8 * odd);
    case 4: return static_cast<std::byte>(3 * odd);
    default: return static_cast<std::byte>(std::max(code - 128, -127));
  }
}

}  // namespace

std::string VdifFormat::flaw() const {
  if (version > 1) return fmt::format("version {} of VDIF is unknown", version);
  if (bits > 8 || !std::has_single_bit(bits)) return fmt::format("samples have {} bits, not 1, 2, 4 or 8", bits);
  if (samples() == 0 || samples() * step_bits() != std::uint64_t{frame_bytes - header_bytes} * 8 ||
      samples() * parts % 2 != 0) {
    return fmt::format("{} bytes are not whole samples of {} channels", frame_bytes - header_bytes, channels);
  }
  return {};
}

VdifHeader VdifHeader::parse(ByteView bytes) {
  TL_ASSERT(bytes.size() >= kLegacyBytes);
  const auto field = [&](std::size_t word, int low, int count) {
    std::uint32_t value = 0;
    for (std::size_t i = 0; i < 4; ++i) value |= std::to_integer<std::uint32_t>(bytes[4 * word + i]) << (8 * i);
    return value >> low & ((1U << count) - 1);
  };
  return {.format = {.header_bytes = field(0, 30, 1) != 0 ? 16U : 32U,
                     .frame_bytes = 8 * field(2, 0, 24),
                     .version = field(2, 29, 3),
                     .channels = 1U << field(2, 24, 5),
                     .bits = 1 + field(3, 26, 5),
                     .parts = 1 + field(3, 31, 1),
                     .station = field(3, 0, 16)},
          .invalid = field(0, 31, 1) != 0,
          .thread = field(3, 16, 10),
          .epoch = field(1, 24, 6),
          .seconds = field(0, 0, 30),
          .frame = field(1, 0, 24)};
}

std::int64_t VdifHeader::seconds_after(std::int64_t unix_time) const {
  const std::int64_t start = start_of_epoch(epoch);
  return start + leap_seconds_before(start) + seconds - (unix_time + leap_seconds_before(unix_time));
}

std::int64_t VdifHeader::unix_time() const {
  const std::int64_t without_leaps = start_of_epoch(epoch) + seconds;
  return without_leaps + seconds_after(without_leaps);
}

std::vector<std::byte> decode_vdif(const VdifFormat& format, ByteView payload, std::uint32_t channel,
                                   bool twos_complement) {
  const std::uint32_t bits = format.bits;
  const std::uint32_t mask = (1U << bits) - 1;
  std::array<std::byte, 256> levels = {};
  const std::uint32_t sign = twos_complement ? 1U << (bits - 1) : 0;
  for (std::uint32_t code = 0; code <= mask; ++code) levels[code ^ sign] = level_of(static_cast<int>(code), bits);

  std::vector<std::byte> values(format.samples() * format.parts);
  const std::uint64_t step = format.step_bits();
  const std::size_t parts = format.parts;
  for (std::size_t part = 0; part < parts; ++part) {
    std::uint64_t bit = (channel * parts + part) * bits;
    for (std::size_t i = part; i < values.size(); i += parts, bit += step) {
      values[i] = levels[std::to_integer<std::uint32_t>(payload[bit / 8]) >> bit % 8 & mask];
    }
  }
  return values;
}

}  // namespace tidelock::radio
