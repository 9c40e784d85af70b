#include "log/recent_records.hpp"

#include <gtest/gtest.h>

namespace tidelock {
namespace {

struct Recent : testing::Test {
  void append(Round count, Time now) {
    recent.add({end, format, format.make(end, std::vector<std::byte>(count * format.frame_bytes()), end)});
    recent.shed(committed, kForever, now);
    end += count;
  }
  // How many sound records it gives for these rounds.
  Round found(Rounds wanted) {
    const Buffer records = Buffer::join(recent.find(wanted));
    EXPECT_EQ(format.sound_prefix(wanted.first, records), records);
    return format.count(records);
  }

  RecordFormat format{1, 0, 0, 4096};
  RecentRecords recent{16 * kMiB};
  Round end = 100;
  Round committed = 100;
};

TEST_F(Recent, GivesExactlyTheRoundsAskedForAcrossBatches) {
  EXPECT_EQ(found({100, 200}), 0U);
  for (int i = 0; i < 3; ++i) append(10, 0s);
  EXPECT_EQ(found({105, 123}), 18U);
  EXPECT_EQ(found({110, kForever}), 20U);
  EXPECT_EQ(found({99, 200}) + found({130, 200}) + found({105, 105}), 0U);
}

TEST_F(Recent, KeepsABoundedAmountAndNothingCommittedOnceTheAudienceHasGone) {
  recent.note_audience(0s);
  committed = kForever;
  for (int i = 0; i < 50; ++i) append(200, 0s);
  EXPECT_EQ(found({100, kForever}), 0U);
  EXPECT_EQ(found({end - 1000, kForever}), format.fit(kLogBatchBytes));
  append(1, 2s);
  EXPECT_EQ(found({end - 1, kForever}), 0U);
}

}  // namespace
}  // namespace tidelock
