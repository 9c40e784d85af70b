// A record is one frame, or one shard of it, as a log keeps it: its bytes, then how far the head's commit mark was
// behind it, then a checksum. The head makes it once, and every disk and reader after that gets the same bytes.
//
// Records have a fixed size, so finding one takes arithmetic and no index. The checksum also covers the format, run,
// log, epoch, shard and round, so a record in the wrong place is as unsound as a damaged one.
//
// The shard of a packed frame ends in a run of one byte. Files and messages leave most of that out: they give each
// record a slot, and its last byte stands for the rest. Slots are no part of the record, so each file may have its own.
#pragma once

#include <array>

#include "log/layout.hpp"

namespace tidelock {

// How many of a record's bytes are kept, before its trailer. Whole words.
using Slot = std::uint32_t;
inline constexpr Slot kFullSlot = 0;

class RecordFormat {
 public:
  // For a shard, `frame_bytes` is the shard's size.
  RecordFormat(RunId run, LogId log, Epoch epoch, std::uint32_t frame_bytes, Shard shard = kWhole);

  std::size_t frame_bytes() const { return frame_bytes_; }
  std::size_t record_bytes() const { return frame_bytes_ + kTrailerBytes; }
  Round count(const Buffer& records) const { return records.size() / record_bytes(); }
  // How many records fit, but at least one.
  Round fit(std::size_t bytes) const { return std::max<Round>(1, bytes / record_bytes()); }
  Buffer slice(const Buffer& records, Round skip, Round count = kForever) const;

  Buffer make(Round first, ByteView frames, Round committed, bool is_packed = false) const;
  void fill(std::byte* records, Round first, ByteView frames, Round committed, bool is_packed) const;  // The same.
  // Records whose frames are in place are completed in two steps: each is marked, and then all are finished.
  void mark(std::byte* record, Round round, Round commit_mark, bool is_packed) const;
  void finish(std::byte* records, Rounds rounds) const;
  ByteView frame(const Buffer& records, Round index) const;
  // When this record was made, all rounds below the mark had been committed.
  Round commit_mark(Round first, const Buffer& records, Round index) const;
  // Of a shard, that it is of the frame's packed form. Of a whole frame, that its shards are, if that makes them
  // shorter.
  bool is_packed(const Buffer& records, Round index) const;
  std::uint32_t checksum_in(const std::byte* record) const;
  bool is_sound(Round first, const Buffer& records, Round index) const;
  // Whether a write that was cut short could have left it so. What such a write missed is zeros or rubbish.
  bool may_be_torn(Round first, const Buffer& records, Round index) const;
  Buffer sound_prefix(Round first, const Buffer& records) const;

  // All of these are for shards. The first gives the format of narrowed records, for which no checksum holds.
  RecordFormat narrowed(Slot slot) const;
  Slot least_slot(const Buffer& records) const;  // That holds them all. It is frame_bytes() at most, never kFullSlot.
  Round count_fitting(const Buffer& records, Slot slot) const;  // From the first on.
  // Gives the records another slot, which they must fit. They may be moved in place to a wider one.
  void move_records(const std::byte* from, Round count, const RecordFormat& other, std::byte* to) const;
  Buffer convert(const Buffer& records, const RecordFormat& other) const;
  Buffer narrow(const Buffer& records, Slot slot) const { return convert(records, narrowed(slot)); }
  Buffer widen(const Buffer& narrowed_records, Slot slot) const {
    return narrowed(slot).convert(narrowed_records, *this);
  }

 private:
  static constexpr std::size_t kTrailerBytes = 8;
  static constexpr Round kGroup = 16;  // So many records' checksums are worked out together.
  std::array<std::uint32_t, kGroup> checksums_of(Rounds group, const std::byte* records) const;
  bool fits(const std::byte* record, std::size_t slot) const;
  bool mark_is_one_bit_off(Round round, const std::byte* record) const;

  std::size_t frame_bytes_;
  std::uint32_t seed_;
};

// Consecutive frames, in their records.
struct Frames {
  Round first = 0;
  RecordFormat format;
  Buffer records;

  Round end() const { return first + format.count(records); }
  Round commit_mark(Round round) const { return format.commit_mark(first, records, round - first); }
  ByteView at(Round round) const { return format.frame(records, round - first); }
};

}  // namespace tidelock
