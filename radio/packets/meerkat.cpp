#include "radio/packets/meerkat.hpp"

#include <fmt/format.h>
#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <cmath>
#include <cstring>

namespace tidelock::radio {
namespace {

enum DigitiserItem : std::uint32_t { kTimeStamp = 0x1600, kDigitiser = 0x3101, kStatus = 0x3102, kSamples = 0x3300 };

// Four samples in five bytes.
constexpr std::size_t kGroupBytes = 5;
constexpr std::size_t kGroupSamples = 4;

constexpr int value_of(std::uint32_t code) { return static_cast<int>(code ^ 512) - 512; }

// Calls `each` with the index and the code of every sample.
void unpack(ByteView packed, auto each) {
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(packed.data());
  for (std::size_t i = 0; i < packed.size() / kGroupBytes * kGroupSamples; i += kGroupSamples, bytes += kGroupBytes) {
    const std::uint32_t high = bytes[0] << 24 | bytes[1] << 16 | bytes[2] << 8 | bytes[3];
    const std::uint32_t low = (high & 3) << 8 | bytes[4];
    each(i, high >> 22), each(i + 1, high >> 12 & 1023), each(i + 2, high >> 2 & 1023), each(i + 3, low);
  }
}

#ifdef __x86_64__
// Eight samples' levels, as the depacketiser's table has them. It reads 16 bytes.
[[gnu::target("ssse3")]] __m128i eight_levels(const std::byte* packed, int shift) {
  const __m128i pairs = _mm_shuffle_epi8(_mm_loadu_si128(reinterpret_cast<const __m128i*>(packed)),
                                         _mm_setr_epi8(1, 0, 2, 1, 3, 2, 4, 3, 6, 5, 7, 6, 8, 7, 9, 8));
  const __m128i values = _mm_srai_epi16(_mm_mullo_epi16(pairs, _mm_setr_epi16(1, 4, 16, 64, 1, 4, 16, 64)), 6);
  const __m128i odd = _mm_and_si128(_mm_srai_epi16(values, shift), _mm_set1_epi16(shift > 0 ? 1 : 0));
  const __m128i under_half = _mm_set1_epi16(static_cast<std::int16_t>(((1 << shift) - 1) / 2));
  const __m128i levels = _mm_srai_epi16(_mm_add_epi16(_mm_add_epi16(values, under_half), odd), shift);
  const __m128i magnitudes = _mm_xor_si128(values, _mm_srai_epi16(values, 15));
  const __m128i flagged =
      _mm_or_si128(_mm_cmpeq_epi16(magnitudes, _mm_set1_epi16(511)), _mm_cmpgt_epi16(levels, _mm_set1_epi16(127)));
  // Packing makes a flag of whatever is below -127.
  return _mm_or_si128(_mm_andnot_si128(flagged, levels), _mm_slli_epi16(flagged, 15));
}

// Returns how many groups it has done, which leaves the last few.
[[gnu::target("ssse3")]] std::size_t narrow_in_vectors(ByteView packed, int shift, std::byte* to) {
  std::size_t group = 0;
  for (; (group + 2) * kGroupBytes + sizeof(__m128i) <= packed.size(); group += 4) {
    const std::byte* from = &packed[group * kGroupBytes];
    _mm_storeu_si128(reinterpret_cast<__m128i*>(to + group * kGroupSamples),
                     _mm_packs_epi16(eight_levels(from, shift), eight_levels(from + 2 * kGroupBytes, shift)));
  }
  return group;
}
#endif

Buffer widen(ByteView packed) {
  return Buffer::build(packed.size() / kGroupBytes * kGroupSamples * 2, [&](std::span<std::byte> to) {
    unpack(packed, [to = to.data()](std::size_t i, std::uint32_t code) {
      to[2 * i] = static_cast<std::byte>(code);
      to[2 * i + 1] = static_cast<std::byte>(value_of(code) >> 8);
    });
  });
}

}  // namespace

// Halves go to the even neighbour. Cutting bits off, or rounding halves up, would add a constant.
MeerkatDepacketiser::MeerkatDepacketiser(const MeerkatOptions& options) : options_(options) {
  for (std::uint32_t code = 0; code < levels_.size(); ++code) {
    const auto level = std::lrint(std::ldexp(value_of(code), -static_cast<int>(options.shift)));
    const bool is_clipped = code == 511 || code == 512;  // By the digitiser, which a byte would no longer show.
    levels_[code] = std::abs(level) <= 127 && !is_clipped ? static_cast<std::byte>(level) : kFlagByte;
  }
}

Buffer MeerkatDepacketiser::narrow(ByteView packed, Tally& tally) const {
  return Buffer::build(packed.size() / kGroupBytes * kGroupSamples, [&](std::span<std::byte> to) {
    std::size_t done = 0;
#ifdef __x86_64__
    if (__builtin_cpu_supports("ssse3")) done = narrow_in_vectors(packed, static_cast<int>(options_.shift), to.data());
#endif
    unpack(packed.subspan(done * kGroupBytes), [rest = to.data() + done * kGroupSamples, levels = levels_.data()](
                                                   std::size_t i, std::uint32_t code) { rest[i] = levels[code]; });
    if (std::memchr(to.data(), std::to_integer<int>(kFlagByte), to.size()) == nullptr) return;
    tally.saturated += std::ranges::count(to, kFlagByte);
    complete_flags(to);
  });
}

std::optional<Samples> MeerkatDepacketiser::take(const Datagram& datagram, Tally& tally) {
  const Heap* heap = assembler_.take(datagram, tally);
  // Descriptors say nothing new, and anybody could send the heap that means "stop".
  if (heap == nullptr || std::ranges::count(heap->items, kSamples, &SpeadItem::id) == 0) return {};
  const auto stamp = heap->immediate(kTimeStamp);
  const auto digitiser = heap->immediate(kDigitiser);
  const ByteView packed = heap->addressed(kSamples);
  if (!stamp || !digitiser || packed.empty() || packed.size() % kGroupBytes != 0) {
    return tally.leave_out(&Tally::malformed, "its heap is not a MeerKAT digitiser's");
  }
  if (*digitiser % 2 != options_.polarisation) {
    return tally.leave_out(&Tally::foreign, fmt::format("it is of --polarisation {}", *digitiser % 2));
  }
  if (leaves_out(*digitiser, tally)) return {};
  if (!options_.first_sample && options_.needs_first_sample) {
    throw BadInput(
        fmt::format("the feed has rounds already, so say where round 0 is, with --sync-time or --first-sample; "
                    "this stream begins at {}",
                    *stamp));
  }
  if (!options_.first_sample) options_.first_sample = *stamp;
  // Stamps have 48 bits, and wrap, so it is the nearest to the stream that has this stamp.
  const Position sample = near_ + (static_cast<Position>((*stamp - *options_.first_sample - near_) << 16) >> 16);
  if (sample % 2 != 0) return tally.leave_out(&Tally::malformed, "it is an odd number of samples from round 0");
  assembler_.note_wanted();
  Buffer values = options_.wide ? widen(packed) : narrow(packed, tally);
  const Position sample_bytes = options_.wide ? 2 : 1;
  const auto size = static_cast<Position>(values.size());
  return Samples{.position = sample * sample_bytes,
                 .size = size,
                 .values = std::move(values),
                 .origin = {datagram.sender, *digitiser, datagram.destination},
                 .wrap = sample_bytes << 48};
}

Buffer make_meerkat_packet(const MeerkatOptions& options, std::uint64_t digitiser, Position position, ByteView values) {
  std::vector<std::byte> packed(values.size() / kGroupSamples * kGroupBytes);
  for (std::size_t group = 0; group < values.size() / kGroupSamples; ++group) {
    std::uint64_t codes = 0;
    for (const std::byte value : values.subspan(group * kGroupSamples, kGroupSamples)) {
      codes = codes << 10 | (static_cast<std::int8_t>(value) << options.shift & 1023);
    }
    for (std::size_t i = kGroupBytes; i-- > 0; codes >>= 8)
      packed[group * kGroupBytes + i] = static_cast<std::byte>(codes);
  }
  const std::array<SpeadItem, 4> items = {{{kTimeStamp, true, options.first_sample.value_or(0) + position},
                                           {kDigitiser, true, digitiser},
                                           {kStatus, true, 0},
                                           {kSamples, false, 0}}};
  return make_spead_packet(1 + 2 * (position / values.size()) + options.polarisation, items, packed);
}

}  // namespace tidelock::radio
