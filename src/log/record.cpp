#include "log/record.hpp"

#include <bit>
#include <cstring>
#include <utility>

#include "core/checksum.hpp"

namespace tidelock {
namespace {

static_assert(std::endian::native == std::endian::little);
constexpr std::uint64_t kFormatVersion = 2;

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

std::uint32_t RecordFormat::checksum_of(Round round, const std::byte* record) const {
  const std::uint32_t seed = checksum(std::as_bytes(std::span(&round, 1)), seed_);
  const std::uint32_t sum = checksum({record, frame_bytes_ + 4}, seed);
  return sum == 0 ? 1 : sum;  // So that a hole in a file is never a record.
}

Buffer RecordFormat::slice(const Buffer& records, Round skip, Round count) const {
  return records.slice(skip * record_bytes(), std::min(count, this->count(records) - skip) * record_bytes());
}

Buffer RecordFormat::make(Round first, ByteView frames, Round committed) const {
  const Round count = frames.size() / frame_bytes_;
  TL_ASSERT(committed <= first && first + count - committed <= UINT32_MAX);
  return Buffer::build(count * record_bytes(), [&](std::span<std::byte> records) {
    for (Round i = 0; i < count; ++i) {
      std::byte* record = &records[i * record_bytes()];
      std::memcpy(record, &frames[i * frame_bytes_], frame_bytes_);
      finish(record, first + i, committed);
    }
  });
}

void RecordFormat::finish(std::byte* record, Round round, Round commit_mark) const {
  store_word(record + frame_bytes_, static_cast<std::uint32_t>(round - commit_mark));
  store_word(record + frame_bytes_ + 4, checksum_of(round, record));
}

ByteView RecordFormat::frame(const Buffer& records, Round index) const {
  TL_ASSERT(index < count(records));
  return records.view().subspan(index * record_bytes(), frame_bytes_);
}

Round RecordFormat::commit_mark(Round first, const Buffer& records, Round index) const {
  return first + index - load_word(frame(records, index).data() + frame_bytes_);
}

bool RecordFormat::is_sound(Round first, const Buffer& records, Round index) const {
  const std::byte* record = frame(records, index).data();
  return load_word(record + frame_bytes_ + 4) == checksum_of(first + index, record);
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
  if (load_word(record + frame_bytes_) > std::min(first + index, 2 * kLogWindowBytes / frame_bytes_ + 2)) {
    return !mark_is_one_bit_off(first + index, record);
  }
  bool after_zero = true;
  for (std::size_t at = 0; at < record_bytes(); at += 4) {
    const bool zero = load_word(record + at) == 0;
    if (std::exchange(after_zero, zero) && zero) return true;
  }
  return after_zero;
}

Buffer RecordFormat::sound_prefix(Round first, const Buffer& records) const {
  Round sound = 0;
  while (sound < count(records) && is_sound(first, records, sound)) ++sound;
  return slice(records, 0, sound);
}

}  // namespace tidelock
