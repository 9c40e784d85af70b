#include "radio/vdif/vdif_writer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <numeric>
#include <utility>

#include "radio/vdif/vdif_extension.hpp"

namespace tidelock::radio {
namespace {

constexpr std::uint32_t kHeaderBytes = 32;
constexpr std::uint64_t kWordBytes = 8;  // A frame's length is counted in these.
constexpr std::uint64_t kLongestPayloadBytes = 8192;
constexpr std::uint64_t kMostFramesInASecond = 1 << 24;

bool has_flags(ByteView values) {
  return std::memchr(values.data(), std::to_integer<int>(kFlagByte), values.size()) != nullptr;
}

}  // namespace

VdifWriter::VdifWriter(VdifHeader first, std::uint64_t second_bytes, std::uint64_t round_bytes)
    : first_(first),
      second_bytes_(second_bytes),
      payload_bytes_(std::gcd(std::gcd(round_bytes, second_bytes), kLongestPayloadBytes)) {
  if (!is_possible(payload_bytes_)) {
    throw BadInput(
        fmt::format("no VDIF frame fits both a round of {} bytes and a second of {}", round_bytes, second_bytes));
  }
  first_.format.header_bytes = kHeaderBytes;
  first_.format.channels = 1;
  first_.format.bits = 8;
}

bool VdifWriter::is_possible(std::uint64_t payload_bytes) const {
  return payload_bytes % kWordBytes == 0 && second_bytes_ / payload_bytes <= kMostFramesInASecond;
}

std::uint64_t VdifWriter::payload_for(ByteView values) const {
  const auto is_gap = [&](std::size_t at) {
    return std::ranges::count(values.subspan(at, kWordBytes), kFlagByte) == 8;
  };
  std::uint64_t bytes = payload_bytes_;
  for (std::size_t at = kWordBytes; at < values.size(); at += kWordBytes) {
    if (is_gap(at) != is_gap(at - kWordBytes) && is_possible(std::gcd(bytes, at))) bytes = std::gcd(bytes, at);
  }
  return bytes;
}

bool VdifWriter::write(std::uint64_t round, ByteView values, std::vector<std::byte>& file) {
  const bool is_whole = !has_flags(values);
  if (const std::uint64_t bytes = is_whole ? payload_bytes_ : payload_for(values); bytes < payload_bytes_) {
    payload_bytes_ = bytes;
    return false;
  }
  const auto first = static_cast<std::uint64_t>(position_of_round(round, values.size()));
  for (std::size_t at = 0; at < values.size(); at += payload_bytes_) {
    const ByteView payload = values.subspan(at, payload_bytes_);
    const std::size_t flags = is_whole ? 0 : std::ranges::count(payload, kFlagByte);
    VdifHeader header = first_;
    header.format.frame_bytes = kHeaderBytes + payload_bytes_;
    header.seconds += (first + at) / second_bytes_;
    header.frame = (first + at) % second_bytes_ / payload_bytes_;
    header.invalid = flags == payload_bytes_;
    if (flags > 0 && !header.invalid && !std::exchange(is_verbatim_, true)) return false;
    file.resize(file.size() + header.format.frame_bytes);
    const std::span frame = std::span(file).last(header.format.frame_bytes);
    header.write(frame);
    if (is_verbatim_) VdifExtension::mark_verbatim(frame);
    std::ranges::transform(payload, &frame[kHeaderBytes], [](std::byte value) { return value ^ std::byte{0x80}; });
  }
  return true;
}

}  // namespace tidelock::radio
