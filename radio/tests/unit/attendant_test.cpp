#include "radio/correlator/attendant.hpp"

#include <gmock/gmock.h>

#include <set>

#include "fake_feeds.hpp"

namespace tidelock::radio {
namespace {

// Four antennas, each sending 50 rounds every 50 ms.
class AttendantTest : public testing::Test {
 protected:
  void pass(Duration duration) {
    for (; duration > 0s; duration -= 50ms) {
      for (const std::string& antenna : sending_) {
        FakeLog& log = feeds_.logs[antenna];
        log.bytes.append(50 * log.frame_bytes, 'd');
      }
      attendant_.observe(feeds_.progress());
      attendant_.advance();
      feeds_.deliver();
    }
  }

  Correlator correlator_ = {.observation = {.bandwidth_hz = 64000},
                            .transform = {128, 4, 0, 4},
                            .inputs = {{"a"}, {"b"}, {"c"}, {"d"}},
                            .control = "control",
                            .lead_s = 0.5,
                            .flag_silent_s = 2};
  FakeFeeds feeds_{correlator_};
  std::set<std::string> sending_ = {"a", "b", "c", "d"};
  Attendant attendant_{correlator_, feeds_.opener()};
};

TEST_F(AttendantTest, KeepsTheControlFeedAheadOfTheSlowestAntennaAroundAnOperatorsOrders) {
  pass(1s);
  feeds_.logs["control"].bytes += std::string(64, 'o');
  pass(1s);
  EXPECT_GE(feeds_.logs["control"].acked, 2400U);
  EXPECT_LE(feeds_.logs["control"].acked, 2501U);
  EXPECT_EQ(std::ranges::count(feeds_.logs["control"].bytes, 'o'), 64);
}

TEST_F(AttendantTest, WritesNothingForASilentAntennaAndWaitsForIt) {
  sending_.erase("c");
  pass(60s);
  EXPECT_EQ(feeds_.logs["c"].acked, 0U);
  EXPECT_LE(feeds_.logs["control"].acked, 501U);
}

// Bug: 4611
TEST_F(AttendantTest, LeavesAGuestsFirstRoundsToTheOperatorUntilTheAntennasGetThere) {
  for (const Round antennas : {Round{5000}, Round{5001}}) {
    for (auto& [feed, log] : feeds_.logs) {
      log.acked = feed == "control" ? 5000 : antennas;
      log.bytes.resize(log.acked * log.frame_bytes);
    }
    Progress progress = feeds_.progress();
    progress.begins = 5000;
    attendant_.observe(progress);
    attendant_.advance();
    feeds_.deliver();
    EXPECT_EQ(feeds_.logs["control"].bytes.size() / 64 > 5000, antennas > 5000);
  }
}

}  // namespace
}  // namespace tidelock::radio
