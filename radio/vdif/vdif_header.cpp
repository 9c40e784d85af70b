#include "radio/vdif/vdif_header.hpp"

#include <fmt/format.h>

#include <array>
#include <bit>
#include <chrono>
#include <cstring>

namespace tidelock::radio {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::int64_t start_of_epoch(std::uint32_t epoch) {
  using namespace std::chrono;
  const sys_days day = year(2000 + static_cast<int>(epoch / 2)) / (epoch % 2 == 0 ? January : July) / 1;
  return sys_seconds(day).time_since_epoch().count();
}

// Every leap second since 2000 came just before one of these epochs.
std::int64_t leap_seconds_before(std::int64_t unix_time) {
  constexpr std::array kStarts = {start_of_epoch(12), start_of_epoch(18), start_of_epoch(25), start_of_epoch(31),
                                  start_of_epoch(34)};
  return std::ranges::count_if(kStarts, [&](std::int64_t start) { return start <= unix_time; });
}

}  // namespace

std::string VdifFormat::flaw() const {
  if (version > 1) return fmt::format("version {} of VDIF is unknown", version);
  if (bits > 8 || !std::has_single_bit(bits)) return fmt::format("samples have {} bits, not 1, 2, 4 or 8", bits);
  if (samples() == 0 || samples() * step_bits() != std::uint64_t{frame_bytes - header_bytes} * 8) {
    return fmt::format("{} bytes are not whole samples of {} channels", frame_bytes - header_bytes, channels);
  }
  return {};
}

VdifHeader VdifHeader::parse(ByteView bytes) {
  TL_ASSERT(bytes.size() >= kLegacyBytes);
  const auto field = [&](std::size_t word, int low, int count) {
    std::uint32_t value = 0;
    std::memcpy(&value, &bytes[4 * word], sizeof value);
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

VdifHeader VdifHeader::at(std::int64_t unix_time) {
  if (unix_time < start_of_epoch(0)) throw BadInput("VDIF has no times before the year 2000");
  VdifHeader header;
  while (header.epoch < 63 && start_of_epoch(header.epoch + 1) <= unix_time) ++header.epoch;
  header.seconds = unix_time - start_of_epoch(header.epoch);
  return header;
}

void VdifHeader::write(std::span<std::byte> bytes) const {
  const std::array<std::uint32_t, 8> words = {
      std::uint32_t{invalid} << 31 | std::uint32_t{format.header_bytes == kLegacyBytes} << 30 | seconds,
      epoch << 24 | frame, format.version << 29 | std::countr_zero(format.channels) << 24 | format.frame_bytes / 8,
      (format.parts - 1) << 31 | (format.bits - 1) << 26 | thread << 16 | format.station};
  for (std::size_t i = 0; i < format.header_bytes; ++i) bytes[i] = static_cast<std::byte>(words[i / 4] >> 8 * (i % 4));
}

std::int64_t VdifHeader::seconds_after(std::int64_t unix_time) const {
  const std::int64_t start = start_of_epoch(epoch);
  return start + leap_seconds_before(start) + seconds - (unix_time + leap_seconds_before(unix_time));
}

std::int64_t VdifHeader::unix_time() const {
  const std::int64_t without_leaps = start_of_epoch(epoch) + seconds;
  return without_leaps + seconds_after(without_leaps);
}

std::string VdifHeader::misfit(std::uint64_t sample_rate) const {
  if (sample_rate % format.samples() == 0 && frame < sample_rate / format.samples()) return {};
  return fmt::format("it is frame {} of its second, with {} samples, which does not fit {} samples a second", frame,
                     format.samples(), sample_rate);
}

Position VdifHeader::position(std::int64_t start, std::uint64_t sample_rate) const {
  const auto second_bytes = static_cast<Position>(sample_rate * format.parts);
  const std::int64_t elapsed = std::clamp(seconds_after(start), -kFar / second_bytes, kFar / second_bytes);
  return elapsed * second_bytes + static_cast<Position>(frame * format.samples() * format.parts);
}

}  // namespace tidelock::radio
