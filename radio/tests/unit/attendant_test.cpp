#include "radio/correlator/attendant.hpp"

#include <gmock/gmock.h>

#include <set>

#include "fake_feeds.hpp"

namespace tidelock::radio {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Four antennas, each sending 50 rounds every 50 ms, and a limit of 2 s.
class AttendantTest : public testing::Test {
 protected:
  void pass(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += 50ms) {
      round_ += 50;
      for (const std::string& antenna : sending_) send(antenna);
      Progress progress = feeds_.progress();
      progress.now = now_;
      progress.rounds = last_round_;
      progress.held_back = held_back_;
      attendant_->observe(progress);
      attendant_->advance();
      feeds_.deliver();
    }
  }

  // It sends all that the log lacks.
  void send(const std::string& antenna) {
    FakeLog& log = feeds_.logs[antenna];
    const Round end = std::min(round_ - late_[antenna], last_round_);
    if (log.reachable) log.bytes.resize(std::max(log.bytes.size(), end * log.frame_bytes), 'd');
  }

  Round flagged(const std::string& antenna) {
    return std::ranges::count(feeds_.logs[antenna].bytes, '\x80') / feeds_.logs[antenna].frame_bytes;
  }

  void restart() {
    attendant_.emplace(correlator_, feeds_.opener(), [&](const std::string& line) { said_.push_back(line); });
  }
  void SetUp() override { restart(); }

  Correlator correlator_ = {.observation = {.bandwidth_hz = 64000},
                            .transform = {128, 4, 0, 4},
                            .inputs = {{"a"}, {"b"}, {"c"}, {"d"}},
                            .control = "control",
                            .lead_s = 0.5,
                            .flag_silent_s = 2};
  FakeFeeds feeds_{correlator_};
  std::set<std::string> sending_ = {"a", "b", "c", "d"};
  std::set<std::string> held_back_;
  std::map<std::string, Round> late_;
  std::vector<std::string> said_;
  std::optional<Attendant> attendant_;
  Time now_ = 1000s;
  Round round_ = 0;
  Round last_round_ = kForever;
};

TEST_F(AttendantTest, KeepsTheControlFeedAheadOfTheSlowestAntennaAroundAnOperatorsOrders) {
  pass(1s);
  feeds_.logs["control"].bytes += std::string(64, 'o');
  pass(1s);
  EXPECT_GE(feeds_.logs["control"].acked, 2400U);
  EXPECT_LE(feeds_.logs["control"].acked, 2501U);
  EXPECT_EQ(std::ranges::count(feeds_.logs["control"].bytes, 'o'), 64);
}

TEST_F(AttendantTest, FlagsNothingUnlessTheGraphAsksForIt) {
  correlator_.flag_silent_s = 0;
  restart();
  sending_.erase("c");
  pass(60s);
  EXPECT_EQ(feeds_.logs["c"].acked, 0U);
}

TEST_F(AttendantTest, CountsAnAntennaThatTheClusterHoldsBackAsHeardAndNeverFlagsIt) {
  for (const char* antenna : {"a", "b", "c", "d"}) pass(250ms), sending_.erase(antenna);
  held_back_ = {"b", "c", "d"};
  pass(10s);
  EXPECT_GT(flagged("a"), 0U);
  EXPECT_EQ(flagged("b"), 0U);
}

TEST_F(AttendantTest, FlagsASilentAntennaAfterTheLimitAndTakesItBack) {
  pass(1s);
  sending_.erase("c");
  pass(2s);
  EXPECT_EQ(flagged("c"), 0U);
  pass(3s);
  EXPECT_THAT(said_, ElementsAre("c has been silent for 2 s, and is flagged from round 1000"));
  EXPECT_GT(feeds_.logs["c"].acked, round_ - 2500);
  EXPECT_LT(feeds_.logs["c"].acked, round_ - 1900);

  const Round before = flagged("c");
  sending_.insert("c");
  pass(5s);
  EXPECT_EQ(said_.back(), "c is back");
  EXPECT_EQ(flagged("c"), before);
}

TEST_F(AttendantTest, TakesBackAnAntennaThatReturnsASecondBehindTheOthers) {
  sending_.erase("c");
  pass(7s);
  late_["c"] = 1000;
  sending_.insert("c");
  pass(1s);
  EXPECT_EQ(said_.back(), "c is back");
}

TEST_F(AttendantTest, FlagsTwoThatDieTogetherUpToTheEndOfTheRun) {
  last_round_ = 1500;
  pass(1s);
  sending_ = {"a", "b"};
  pass(5s);
  EXPECT_EQ(flagged("c"), 500U);
  EXPECT_EQ(flagged("d"), 500U);
  EXPECT_EQ(flagged("a") + flagged("b"), 0U);
}

TEST_F(AttendantTest, NeverFlagsAnAntennaWhoseDiskIsSlow) {
  pass(1s);
  feeds_.logs["c"].syncing = false;
  pass(60s);
  EXPECT_THAT(said_, ElementsAre());
}

TEST_F(AttendantTest, NeverFlagsAnAntennaWhoseLogIsCutOffNorAsSoonAsThatHeals) {
  pass(1s);
  feeds_.logs["c"].reachable = false;
  pass(60s);
  feeds_.logs["c"].reachable = true;
  sending_.erase("c");  // It takes a while to find the new head.
  pass(1500ms);
  sending_.insert("c");
  pass(5s);
  EXPECT_THAT(said_, ElementsAre());
}

TEST_F(AttendantTest, NeverFlagsWhenMostOfTheArrayIsCutOffAtOnce) {
  pass(1s);
  sending_.erase("a");
  pass(100ms);
  sending_ = {"d"};
  pass(60s);
  EXPECT_THAT(said_, ElementsAre());
}

TEST_F(AttendantTest, CountsNoTimeInWhichItWasItselfHeldUp) {
  pass(1s);
  sending_.erase("c");
  pass(1s);
  now_ += 60s;
  pass(1500ms);
  EXPECT_THAT(said_, ElementsAre());
}

TEST_F(AttendantTest, WaitsAgainIfAFlaggedAntennasLogFailsSinceItMayHaveReturned) {
  sending_.erase("c");
  pass(5s);
  const Round before = flagged("c");
  feeds_.logs["c"].reachable = false;
  pass(10s);
  EXPECT_THAT(said_.back(), HasSubstr("may be back"));
  feeds_.logs["c"].reachable = true;
  pass(1s);
  EXPECT_EQ(flagged("c"), before);
}

}  // namespace
}  // namespace tidelock::radio
