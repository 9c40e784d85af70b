#include "core/sample_coder.hpp"

#include <array>
#include <bit>
#include <cstring>

#include "core/sample_kernels.hpp"

namespace tidelock {
namespace sample_blocks {
namespace {

using Byte = SampleKernels::Byte;
using std::size_t;

constexpr size_t kBlock = 4096;
constexpr size_t kSlack = 2 * kSampleGroup;
using Values = std::array<Byte, kBlock + kSlack>;
constexpr size_t kMalformed = 0;  // No block is so short.

// A block's first byte. Below kMostPlanes it is a Rice code's number of planes.
constexpr int kMostPlanes = 6;
constexpr Byte kTable = 0x10;  // Plus the number of levels, less one.
constexpr Byte kGaps = 0xFD;
constexpr Byte kSame = 0xFE;
constexpr Byte kRaw = 0xFF;

constexpr Byte kFlag = 0x80;
constexpr int kMostSteps = 8;
constexpr size_t kFew = 8;
constexpr size_t kSampledEvery = 5 * kSampleGroup;

bool is_same(const Byte* samples, size_t size) {
  return samples[0] == samples[size - 1] && std::memcmp(samples, samples + 1, size - 1) == 0;
}

size_t put_raw(const Byte* samples, size_t size, Byte* to) {
  to[0] = kRaw;
  std::memcpy(to + 1, samples, size);
  return size + 1;
}

// The high bits of a Rice code are unary. Here all samples take their first step together, then those that are left
// their second, and so on, which vectors can do.
bool takes_step(int step, int planes, size_t left) {
  return left > kFew && step < kMostSteps && (step + 1) << planes <= 255;
}

// From the mean of some of the values. More than kMostPlanes above an rms of about 48, where it would save nothing.
int choose_planes(const Byte* values, size_t size) {
  unsigned sum = 0;
  unsigned count = 0;
  for (size_t at = 0; at < size; at += kSampledEvery, count += kSampleGroup) {
    for (size_t i = 0; i < kSampleGroup; ++i) sum += values[at + i];
  }
  const unsigned sixteenths = 16 * sum / std::max(count, 1U);
  if (sixteenths > 76 * 16) return kMostPlanes + 1;
  int planes = 0;
  while (planes < kMostPlanes && sixteenths + 8 > 36U << planes) ++planes;
  return planes;
}

// It overwrites the values.
size_t put_rice(const SampleKernels& kernels, Byte* values, size_t size, int planes, Byte* to) {
  to[0] = static_cast<Byte>(planes);
  kernels.put_planes(values, size, planes, to + 1);
  Byte* next = to + 1 + size / 8 * planes;
  alignas(64) Values other;
  Byte* kept = other.data();
  size_t left = size;
  for (int step = 0; takes_step(step, planes, left); ++step, std::swap(values, kept)) {
    std::memset(values + left, 0, kSampleGroup);
    const size_t count = left;
    left = kernels.split(values, count, static_cast<Byte>((step + 1) << planes), next, kept);
    next += (count + 7) / 8;
  }
  std::memcpy(next, values, left);
  return next + left - to;
}

size_t take_rice(const SampleKernels& kernels, std::span<const Byte> from, Byte* samples, size_t size) {
  const int planes = from[0];
  std::array<size_t, kMostSteps + 1> starts{1 + size / 8 * planes};
  std::array<size_t, kMostSteps + 1> counts{size};
  int steps = 0;
  for (; takes_step(steps, planes, counts[steps]); ++steps) {
    starts[steps + 1] = starts[steps] + (counts[steps] + 7) / 8;
    if (starts[steps + 1] > from.size()) return kMalformed;
    counts[steps + 1] = kernels.count_bits(&from[starts[steps]], counts[steps]);
  }
  const size_t end = starts[steps] + counts[steps];
  if (end > from.size()) return kMalformed;
  alignas(64) std::array<Values, 2> values;
  const Byte* kept = from.data() + starts[steps];
  for (int step = steps - 1; step >= 0; --step) {
    kernels.merge(&from[starts[step]], counts[step], static_cast<Byte>(step << planes), kept, values[step % 2].data());
    kept = values[step % 2].data();
  }
  kernels.add_planes(from.data() + 1, size, planes, values[0].data());
  kernels.unfold(values[0].data(), size, samples);
  return end;
}

int planes_for(size_t levels) { return static_cast<int>(std::bit_width(levels - 1)); }

// The levels are in the order in which they first come. kMalformed if there are more than `most`.
size_t put_table(const SampleKernels& kernels, const Byte* samples, size_t size, size_t most, Byte* to) {
  Byte* levels = to + 1;
  size_t count = 0;
  std::array<bool, 256> is_level{};
  alignas(64) Values values;
  for (size_t at = 0; at < size; at += kernels.find(samples + at, size - at, levels, count, &values[at])) {
    for (const Byte sample : std::span(samples + at, kSampleGroup)) {
      levels[count] = sample;
      count += is_level[sample] ? 0 : 1;
      is_level[sample] = true;
      if (count > most) return kMalformed;
    }
  }
  to[0] = static_cast<Byte>(kTable + count - 1);
  kernels.put_planes(values.data(), size, planes_for(count), levels + count);
  return 1 + count + size / 8 * planes_for(count);
}

size_t take_table(const SampleKernels& kernels, std::span<const Byte> from, Byte* samples, size_t size) {
  const size_t count = from[0] - kTable + 1;
  const size_t end = 1 + count + size / 8 * planes_for(count);
  if (end > from.size()) return kMalformed;
  std::array<Byte, kMostLevels> levels{};
  std::memcpy(levels.data(), &from[1], count);
  alignas(64) Values values{};
  kernels.add_planes(from.data() + 1 + count, size, planes_for(count), values.data());
  kernels.look_up(values.data(), size, levels.data(), samples);
  return end;
}

size_t put_gapless(const SampleKernels& kernels, const Byte* samples, size_t size, Byte* to) {
  if (is_same(samples, size)) {
    to[0] = kSame;
    to[1] = samples[0];
    return 2;
  }
  if (size % kSampleGroup != 0) return put_raw(samples, size, to);
  alignas(64) Values values;
  kernels.fold(samples, size, values.data());
  const int planes = choose_planes(values.data(), size);
  // A Rice code takes about two bits more than its planes.
  size_t bytes = put_table(kernels, samples, size, std::min(kMostLevels, size_t{4} << planes), to);
  if (bytes == kMalformed && planes <= kMostPlanes) bytes = put_rice(kernels, values.data(), size, planes, to);
  return bytes == kMalformed || bytes > size ? put_raw(samples, size, to) : bytes;
}

// kSlack bytes may be read beyond `from`.
size_t take_gapless(const SampleKernels& kernels, std::span<const Byte> from, Byte* samples, size_t size) {
  if (from.size() < 2) return kMalformed;
  if (from[0] == kSame) {
    std::memset(samples, from[1], size);
    return 2;
  }
  if (from[0] == kRaw && from.size() > size) {
    std::memcpy(samples, &from[1], size);
    return size + 1;
  }
  if (size % kSampleGroup != 0) return kMalformed;
  if (from[0] <= kMostPlanes) return take_rice(kernels, from, samples, size);
  return from[0] > kTable && from[0] < kTable + kMostLevels ? take_table(kernels, from, samples, size) : kMalformed;
}

// Groups of flags are left out, since they would cost a table another plane, and a Rice code two bytes for each.
size_t put_block(const SampleKernels& kernels, const Byte* samples, size_t size, Byte* to) {
  std::uint64_t gaps = 0;
  for (size_t at = 0; at + kSampleGroup <= size; at += kSampleGroup) {
    if (samples[at] == kFlag && is_same(samples + at, kSampleGroup)) gaps |= std::uint64_t{1} << at / kSampleGroup;
  }
  const size_t rest_size = size - kSampleGroup * std::popcount(gaps);
  if (gaps == 0 || rest_size == 0) return put_gapless(kernels, samples, size, to);
  alignas(64) Values rest;
  for (size_t group = 0, filled = 0; filled < rest_size; ++group) {
    if ((gaps >> group & 1) != 0) continue;
    std::memcpy(&rest[filled], samples + group * kSampleGroup, kSampleGroup);
    filled += kSampleGroup;
  }
  to[0] = kGaps;
  std::memcpy(to + 1, &gaps, sizeof gaps);
  return 1 + sizeof gaps + put_gapless(kernels, rest.data(), rest_size, to + 1 + sizeof gaps);
}

size_t take_block(const SampleKernels& kernels, std::span<const Byte> from, Byte* samples, size_t size) {
  std::uint64_t gaps = 0;
  if (from.size() <= 1 + sizeof gaps || from[0] != kGaps) return take_gapless(kernels, from, samples, size);
  std::memcpy(&gaps, &from[1], sizeof gaps);
  const size_t groups = size / kSampleGroup;
  size_t rest = groups - std::popcount(gaps);
  if (size % kSampleGroup != 0 || static_cast<size_t>(std::bit_width(gaps)) > groups || rest == 0) return kMalformed;
  const size_t bytes = take_gapless(kernels, from.subspan(1 + sizeof gaps), samples, rest * kSampleGroup);
  if (bytes == kMalformed) return kMalformed;
  for (size_t group = groups; group-- > 0;) {
    if ((gaps >> group & 1) != 0) {
      std::memset(samples + group * kSampleGroup, kFlag, kSampleGroup);
    } else {
      std::memmove(samples + group * kSampleGroup, samples + --rest * kSampleGroup, kSampleGroup);
    }
  }
  return 1 + sizeof gaps + bytes;
}

// Whole groups, and at the end what is left over.
size_t next_size(size_t left) { return left < kSampleGroup ? left : std::min(kBlock, left - left % kSampleGroup); }

}  // namespace
}  // namespace sample_blocks

const SampleCoder& SampleCoder::best() {
  static const SampleCoder kBest = usable().front();
  return kBest;
}

std::vector<SampleCoder> SampleCoder::usable() {
  std::vector<SampleCoder> coders;
  for (const SampleKernels* kernels : usable_sample_kernels()) coders.push_back(SampleCoder(*kernels));
  return coders;
}

std::string_view SampleCoder::name() const { return kernels_->name; }
bool SampleCoder::is_plain() const { return name() == "plain"; }

std::size_t SampleCoder::room_to_pack(std::size_t sample_bytes) {
  return sample_bytes + sample_bytes / sample_blocks::kBlock + 2 * sample_blocks::kBlock;
}

std::size_t SampleCoder::pack(ByteView samples, std::span<std::byte> room) const {
  using namespace sample_blocks;
  TL_ASSERT(room.size() >= room_to_pack(samples.size()));
  size_t bytes = 0;
  while (!samples.empty()) {
    const size_t size = next_size(samples.size());
    bytes += put_block(*kernels_, reinterpret_cast<const Byte*>(samples.data()), size,
                       reinterpret_cast<Byte*>(&room[bytes]));
    samples = samples.subspan(size);
  }
  return bytes;
}

std::optional<std::size_t> SampleCoder::unpack(ByteView packed, std::span<std::byte> samples) const {
  using namespace sample_blocks;
  size_t bytes = 0;
  std::array<Byte, kBlock + 1 + kSlack> padded;
  while (!samples.empty()) {
    const size_t size = next_size(samples.size());
    const size_t left = packed.size() - bytes;
    std::span from(reinterpret_cast<const Byte*>(packed.data()) + bytes, std::min(left, size + 1));
    if (left < from.size() + kSlack) {
      std::fill_n(std::copy_n(from.data(), from.size(), padded.data()), kSlack, 0);
      from = {padded.data(), from.size()};
    }
    const size_t taken = take_block(*kernels_, from, reinterpret_cast<Byte*>(samples.data()), size);
    if (taken == kMalformed) return std::nullopt;
    bytes += taken;
    samples = samples.subspan(size);
  }
  return bytes;
}

std::optional<ByteView> SampleCoder::pack_surely(ByteView samples, std::size_t most_bytes,
                                                 std::vector<std::byte>& scratch) const {
  const std::size_t room_bytes = room_to_pack(samples.size());
  scratch.resize(std::max(scratch.size(), room_bytes + samples.size()));
  const std::span room = std::span(scratch).first(room_bytes);
  const std::span again = std::span(scratch).subspan(room_bytes, samples.size());
  const std::size_t bytes = pack(samples, room);
  if (bytes > most_bytes || unpack(room, again) != bytes) return std::nullopt;
  if (!samples.empty() && std::memcmp(again.data(), samples.data(), samples.size()) != 0) return std::nullopt;
  return room.first(bytes);
}

}  // namespace tidelock
