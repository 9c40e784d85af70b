#include "log/record.hpp"

#include <bit>
#include <cstring>
#include <numeric>
#include <utility>

#include "core/checksum.hpp"

namespace tidelock {
namespace {

static_assert(std::endian::native == std::endian::little);
constexpr std::uint64_t kFormatVersion = 2;
constexpr std::uint32_t kPackedBit = 1U << 31;  // Of the mark.

std::uint32_t load_word(const std::byte* from) {
  std::uint32_t word = 0;
  std::memcpy(&word, from, sizeof word);
  return word;
}

void store_word(std::byte* to, std::uint32_t word) { std::memcpy(to, &word, sizeof word); }

}  // namespace

RecordFormat::RecordFormat(RunId run, LogId log, Epoch epoch, std::uint32_t frame_bytes, Shard shard)
    : frame_bytes_(frame_bytes) {
  const std::array<std::uint64_t, 5> place{kFormatVersion, family_of(run), log, epoch, shard};
  seed_ = checksum(std::as_bytes(std::span(place)));
}

std::array<std::uint32_t, RecordFormat::kGroup> RecordFormat::checksums_of(Rounds group,
                                                                           const std::byte* records) const {
  std::array<Round, kGroup> rounds{};
  std::iota(rounds.begin(), rounds.end(), group.first);
  std::array<std::uint32_t, kGroup> all{};
  all.fill(seed_);
  const std::span sums = std::span(all).first(group.end - group.first);
  extend_checksums(sums, std::as_bytes(std::span(rounds)).data(), sizeof(Round), sizeof(Round));
  extend_checksums(sums, records, frame_bytes_ + 4, record_bytes());
  std::ranges::replace(sums, 0U, 1U);  // So that a hole in a file is never a record.
  return all;
}

Buffer RecordFormat::slice(const Buffer& records, Round skip, Round count) const {
  return records.slice(skip * record_bytes(), std::min(count, this->count(records) - skip) * record_bytes());
}

Buffer RecordFormat::make(Round first, ByteView frames, Round committed, bool is_packed) const {
  return Buffer::build(frames.size() / frame_bytes_ * record_bytes(), [&](std::span<std::byte> records) {
    fill(records.data(), first, frames, committed, is_packed);
  });
}

void RecordFormat::fill(std::byte* records, Round first, ByteView frames, Round committed, bool is_packed) const {
  const Round count = frames.size() / frame_bytes_;
  TL_ASSERT(committed <= first && first + count - committed <= kPackedBit);
  for (Round from = 0; from < count; from += kGroup) {
    const Round to = std::min(from + kGroup, count);
    for (Round i = from; i < to; ++i) {
      std::memcpy(records + i * record_bytes(), &frames[i * frame_bytes_], frame_bytes_);
      mark(records + i * record_bytes(), first + i, committed, is_packed);
    }
    finish(records + from * record_bytes(), {first + from, first + to});
  }
}

void RecordFormat::mark(std::byte* record, Round round, Round commit_mark, bool is_packed) const {
  store_word(record + frame_bytes_, static_cast<std::uint32_t>(round - commit_mark) | (is_packed ? kPackedBit : 0));
}

void RecordFormat::finish(std::byte* records, Rounds rounds) const {
  for (Round first = rounds.first; first < rounds.end; first += kGroup) {
    const Round count = std::min(kGroup, rounds.end - first);
    const auto sums = checksums_of({first, first + count}, records);
    for (Round i = 0; i < count; ++i, records += record_bytes()) store_word(records + frame_bytes_ + 4, sums[i]);
  }
}

ByteView RecordFormat::frame(const Buffer& records, Round index) const {
  TL_ASSERT(index < count(records));
  return records.view().subspan(index * record_bytes(), frame_bytes_);
}

Round RecordFormat::commit_mark(Round first, const Buffer& records, Round index) const {
  return first + index - (load_word(frame(records, index).data() + frame_bytes_) & ~kPackedBit);
}

bool RecordFormat::is_packed(const Buffer& records, Round index) const {
  return (load_word(frame(records, index).data() + frame_bytes_) & kPackedBit) != 0;
}

std::uint32_t RecordFormat::checksum_in(const std::byte* record) const { return load_word(record + frame_bytes_ + 4); }

bool RecordFormat::is_sound(Round first, const Buffer& records, Round index) const {
  const std::byte* record = frame(records, index).data();
  return load_word(record + frame_bytes_ + 4) == checksums_of({first + index, first + index + 1}, record)[0];
}

bool RecordFormat::mark_is_one_bit_off(Round round, const std::byte* record) const {
  const std::uint32_t up_to_mark =
      checksum({record, frame_bytes_}, checksum(std::as_bytes(std::span(&round, 1)), seed_));
  for (int bit = 0; bit < 32; ++bit) {
    const std::uint32_t mark = load_word(record + frame_bytes_) ^ 1U << bit;
    if (checksum(std::as_bytes(std::span(&mark, 1)), up_to_mark) == load_word(record + frame_bytes_ + 4)) return true;
  }
  return false;
}

// Rubbish has no plausible commit mark. Zeros take the record's first word, or its last, or at least two in a row.
bool RecordFormat::may_be_torn(Round first, const Buffer& records, Round index) const {
  const std::byte* record = frame(records, index).data();
  const std::uint32_t mark = load_word(record + frame_bytes_);
  const Round most = std::min(first + index, 2 * kLogWindowBytes / frame_bytes_ + 2);
  if (mark > most && mark_is_one_bit_off(first + index, record)) return false;
  if ((mark & ~kPackedBit) > most) return true;
  bool after_zero = true;
  for (std::size_t at = 0; at < record_bytes(); at += 4) {
    const bool zero = load_word(record + at) == 0;
    if (std::exchange(after_zero, zero) && zero) return true;
  }
  return after_zero;
}

Buffer RecordFormat::sound_prefix(Round first, const Buffer& records) const {
  const Round all = count(records);
  for (Round from = 0; from < all; from += kGroup) {
    const Round to = std::min(from + kGroup, all);
    const auto sums = checksums_of({first + from, first + to}, records.data() + from * record_bytes());
    for (Round i = from; i < to; ++i) {
      if (load_word(records.data() + (i + 1) * record_bytes() - 4) != sums[i - from]) return slice(records, 0, i);
    }
  }
  return slice(records, 0, all);
}

RecordFormat RecordFormat::narrowed(Slot slot) const {
  RecordFormat format = *this;
  if (slot != kFullSlot) format.frame_bytes_ = std::min<std::size_t>(slot, frame_bytes_);
  return format;
}

bool RecordFormat::fits(const std::byte* record, std::size_t slot) const {
  if (slot == frame_bytes_) return true;
  if ((load_word(record + frame_bytes_) & kPackedBit) == 0) return false;
  const std::uint32_t run = std::to_integer<std::uint32_t>(record[slot - 1]) * 0x01010101U;
  std::uint32_t differences = 0;
  for (std::size_t at = slot; at + 4 < frame_bytes_; at += 4) differences |= load_word(record + at) ^ run;
  return differences == 0 && load_word(record + frame_bytes_ - 4) == run;
}

Slot RecordFormat::least_slot(const Buffer& records) const {
  std::size_t slot = 4;
  for (Round i = 0, all = count(records); i < all && slot < frame_bytes_; ++i) {
    if (fits(records.data() + i * record_bytes(), slot)) continue;
    const ByteView bytes = frame(records, i);
    const auto other = std::find_if(bytes.rbegin(), bytes.rend(), [&](std::byte each) { return each != bytes.back(); });
    slot = is_packed(records, i) ? (bytes.rend() - other + 4) / 4 * 4 : frame_bytes_;
  }
  return static_cast<Slot>(std::min(slot, frame_bytes_));
}

Round RecordFormat::count_fitting(const Buffer& records, Slot slot) const {
  const std::size_t kept = narrowed(slot).frame_bytes_;
  const Round all = count(records);
  Round fitting = kept == frame_bytes_ ? all : 0;
  while (fitting < all && fits(records.data() + fitting * record_bytes(), kept)) ++fitting;
  return fitting;
}

void RecordFormat::move_records(const std::byte* from, Round count, const RecordFormat& other, std::byte* to) const {
  const std::size_t kept = std::min(frame_bytes_, other.frame_bytes_);
  for (Round step = 0; step < count; ++step) {
    const Round i = from == to ? count - 1 - step : step;
    const std::byte* record = from + i * record_bytes();
    std::byte* moved = to + i * other.record_bytes();
    std::memmove(moved + other.frame_bytes_, record + frame_bytes_, kTrailerBytes);
    std::memmove(moved, record, kept);
    std::fill(moved + kept, moved + other.frame_bytes_, moved[kept - 1]);
  }
}

Buffer RecordFormat::convert(const Buffer& records, const RecordFormat& other) const {
  if (other.frame_bytes_ == frame_bytes_) return records;
  return Buffer::build(count(records) * other.record_bytes(), [&](std::span<std::byte> to) {
    move_records(records.data(), count(records), other, to.data());
  });
}

}  // namespace tidelock
