#include <gtest/gtest.h>

#include "records.hpp"

namespace tidelock {
namespace {

constexpr std::uint32_t kFrameBytes = 64;
const RecordFormat kFormat(1, 2, 3, kFrameBytes);

TEST(Record, GivesBackItsFrameAndTheCommitMarkOfItsBatch) {
  const Buffer records = make_records(kFormat, {100, 103}, 90);
  ASSERT_EQ(kFormat.count(records), 3U);
  EXPECT_EQ(Buffer::copy_of(kFormat.frame(records, 2)).text(), std::string(kFrameBytes, 'C'));
  EXPECT_EQ(kFormat.commit_mark(100, records, 0), 90U);
  EXPECT_EQ(kFormat.commit_mark(100, records, 2), 90U);
}

// One by itself is checksummed in another way than many together.
TEST(Record, IsTheSameInABatchOfAnyLengthAndDamageIsFoundAtAnyPlaceInOne) {
  constexpr Round kCount = 45;
  for (const std::uint32_t frame_bytes : {4, 8, 588, 4096}) {
    const RecordFormat format(1, 2, 3, frame_bytes);
    const Buffer records = make_records(format, {100, 100 + kCount});
    EXPECT_EQ(format.count(format.sound_prefix(100, records)), kCount);
    for (Round i = 0; i < kCount; ++i) {
      ASSERT_TRUE(format.slice(records, i, 1) == make_records(format, {100 + i, 101 + i}));
      ASSERT_EQ(format.count(format.sound_prefix(100, with_bit_flipped(records, 8 * i * format.record_bytes() + i))),
                i);
    }
  }
}

TEST(Record, AnyFlippedBitMakesItUnsound) {
  const Buffer record = make_records(kFormat, {100, 101});
  ASSERT_TRUE(kFormat.is_sound(100, record, 0));
  for (std::size_t bit = 0; bit < 8 * record.size(); ++bit) {
    EXPECT_FALSE(kFormat.is_sound(100, with_bit_flipped(record, bit), 0)) << bit;
  }
}

TEST(Record, IsUnsoundInAnotherRunLogEpochOrRound) {
  const Buffer record = make_records(kFormat, {100, 101});
  EXPECT_FALSE(RecordFormat(9, 2, 3, kFrameBytes).is_sound(100, record, 0));
  EXPECT_FALSE(RecordFormat(1, 9, 3, kFrameBytes).is_sound(100, record, 0));
  EXPECT_FALSE(RecordFormat(1, 2, 9, kFrameBytes).is_sound(100, record, 0));
  EXPECT_FALSE(kFormat.is_sound(101, record, 0));
  EXPECT_FALSE(kFormat.is_sound(100 + (Round{1} << 32), record, 0));
}

TEST(Record, AHoleInAFileIsNotAFrameOfZeros) {
  const Buffer zeros(std::string(kFormat.record_bytes(), '\0'));
  EXPECT_FALSE(kFormat.is_sound(0, zeros, 0));
  EXPECT_TRUE(kFormat.is_sound(0, kFormat.make(0, zeros.view().first(kFrameBytes), 0), 0));
}

TEST(Record, TheSoundPrefixStopsAtDamageAndAtPartOfARecord) {
  const Buffer records = make_records(kFormat, {0, 5});
  EXPECT_EQ(kFormat.count(kFormat.sound_prefix(0, with_bit_flipped(records, 2 * 8 * kFormat.record_bytes()))), 2U);
  EXPECT_EQ(kFormat.sound_prefix(0, records.slice(0, records.size() - 1)), kFormat.slice(records, 0, 4));
}

TEST(Record, ARecordLargerThanABatchStillFitsInOne) { EXPECT_EQ(kFormat.fit(1), 1U); }

TEST(Record, AWriteThatMissedItsStartItsEndOrASectorMayBeTorn) {
  const Buffer record = make_records(kFormat, {100, 101}, 90);
  const auto zeroed = [&](std::size_t from, std::size_t count) {
    return Buffer(std::string(record.text()).replace(from, count, count, '\0'));
  };
  for (std::size_t bytes = 4; bytes <= record.size(); bytes += 4) {
    EXPECT_TRUE(kFormat.may_be_torn(100, zeroed(0, bytes), 0)) << bytes;
    EXPECT_TRUE(kFormat.may_be_torn(100, zeroed(record.size() - bytes, bytes), 0)) << bytes;
  }
  EXPECT_TRUE(kFormat.may_be_torn(100, zeroed(16, 16), 0));
}

TEST(Record, RubbishMayBeTorn) { EXPECT_TRUE(kFormat.may_be_torn(100, Buffer(std::string(72, '\xA5')), 0)); }

TEST(Record, AFlippedBitInTheFrameOrTheChecksumIsNotTakenForATear) {
  for (const Round committed : {90, 100}) {  // The second leaves a word of zeros in the trailer.
    const Buffer record = make_records(kFormat, {100, 101}, committed);
    for (std::size_t bit = 0; bit < 8 * record.size(); ++bit) {
      if (bit / 32 == kFrameBytes / 4) continue;
      EXPECT_FALSE(kFormat.may_be_torn(100, with_bit_flipped(record, bit), 0)) << bit;
    }
  }
}

TEST(Record, AFlippedBitInTheCommitMarkIsNotTakenForATear) {
  const Buffer record = make_records(kFormat, {100, 101}, 90);
  for (std::size_t bit = 0; bit < 32; ++bit) {
    EXPECT_FALSE(kFormat.may_be_torn(100, with_bit_flipped(record, 8 * kFrameBytes + bit), 0)) << bit;
  }
}

}  // namespace
}  // namespace tidelock
