#include "linux/disk/stored_reader.hpp"

#include "core/checked_file.hpp"
#include "support.hpp"

namespace tidelock {
namespace {

// A stopped cluster with one output, of which no round is on disk.
class StoredReading : public testing::Test {
 protected:
  StoredReading() {
    plan.run = 1;
    plan.machines = {{.name = "m0"}, {.name = "m1"}};
    plan.logs = {{.name = "out", .frame_bytes = 4, .tail = {.epoch = 2, .pair = {Holder{0}, Holder{1}}}}};
  }

  std::optional<Frames> read(Rounds rounds) {
    folder.put("m0/" + PlanFile::path(plan.run), Buffer::join(encode_file(PlanFile{1, encode(plan)})).text());
    return StoredReader(folder.path, "out", false, rounds).next();
  }

  ScratchFolder folder;
  Plan plan;
};

TEST_F(StoredReading, EndsWhereTheSavedRoundsEnd) { EXPECT_FALSE(read({0, kForever})); }

TEST_F(StoredReading, DoesNotPassOffTheEndOfAnOutputThatWasCatchingUpAsItsTrueEnd) {
  plan.logs[0].abandoned = {{.epoch = 1, .pair = plan.logs[0].tail.pair, .ceiling = 100}};
  EXPECT_THAT(error_of<Failure>([&] { read({0, kForever}); }), testing::HasSubstr("still catching up"));
  EXPECT_FALSE(read({0, 0}));
}

}  // namespace
}  // namespace tidelock
