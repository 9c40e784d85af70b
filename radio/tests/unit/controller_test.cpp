#include "radio/correlator/controller.hpp"

#include <gmock/gmock.h>

#include <cstring>

#include "fake_feeds.hpp"
#include "radio/correlator/astrometry.hpp"
#include "radio/correlator/fringes.hpp"

namespace tidelock::radio {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

class ControllerTest : public testing::Test {
 protected:
  explicit ControllerTest(Timekeeping timekeeping = {}) : timekeeping_(timekeeping) { settle(); }

  void settle() {
    for (int turn = 0; turn < 8; ++turn) {
      feeds_.deliver();
      controller_.observe(feeds_.progress());
      controller_.advance();
    }
  }
  // As another client would.
  void fill(const std::string& feed, Round end, char byte = '?') {
    log(feed).bytes.resize(end * log(feed).frame_bytes, byte);
  }
  void type(const std::string& line) {
    controller_.obey(
        Order::parse(words_of(line), correlator_, [](const std::string&) { return "b 1-2 0.5 90\nall 3 0"; }));
    controller_.advance();
  }
  FakeLog& log(const std::string& feed) { return feeds_.logs.at(feed); }
  template <class Frame = Correction>
  Frame control_frame(Round round) {
    Frame frame;
    std::memcpy(static_cast<void*>(&frame), &log("control").bytes.at(round * sizeof frame), sizeof frame);
    return frame;
  }

  Timekeeping timekeeping_;
  // A round lasts a millisecond.
  Correlator correlator_ = {.observation = {.latitude_deg = -30,
                                            .frequency_hz = 1e7,
                                            .bandwidth_hz = 64000,
                                            .ephemeris = make_ephemeris(0, 1)},
                            .transform = {128, 4, 0, 4},
                            .gain_channels = 4,
                            .taps = 4,
                            .held_back = 1030,
                            .inputs = {{"a"}, {"b"}, {"c"}},
                            .control = "control",
                            .integration_rounds = 400};
  FakeFeeds feeds_{correlator_};
  std::vector<std::string> said_;
  std::vector<std::string> refused_;
  Controller controller_{correlator_, feeds_.opener(), [&](const std::string& line) { said_.push_back(line); },
                         [&](const std::string& line) { refused_.push_back(line); }, timekeeping_};
};

TEST_F(ControllerTest, AnAntennaThatFallsSilentIsNeverFlaggedWithoutAnOrder) {
  fill("a", 500);
  fill("b", 500);
  settle();
  EXPECT_EQ(log("c").bytes, "");
}

TEST_F(ControllerTest, AMissingAntennaIsFlaggedAsFarAsTheSlowestOther) {
  fill("a", 500);
  fill("b", 300);
  fill("c", 100);
  settle();
  type("missing c");
  settle();
  EXPECT_EQ(log("c").bytes.substr(100 * 128), std::string(200 * 128, '\x80'));
  fill("b", 900);
  settle();
  EXPECT_EQ(log("c").acked, 500U);
}

TEST_F(ControllerTest, AMissingAntennaLeadsAnotherOnlyByTheFlagsThatThatIsSeenToGet) {
  const auto flagged_up_to = [&](Round b, Round flags) {
    fill("a", 90000), fill("b", b);
    for (int turn = 0; turn < 30; ++turn) {
      feeds_.deliver();
      Progress progress = feeds_.progress();
      progress.flagged["b"] = flags;
      controller_.observe(progress);
      controller_.advance();
    }
    return log("c").acked;
  };
  flagged_up_to(300, 300);
  type("missing c");
  EXPECT_EQ(flagged_up_to(300, 300), 300);
  EXPECT_EQ(flagged_up_to(310, 310), 320);
  EXPECT_EQ(flagged_up_to(400, 315), 400);
  EXPECT_EQ(flagged_up_to(10400, 10315), 15401);
}

TEST_F(ControllerTest, AnAntennaIsHandedBackOnlyOnceItsFlagsAreLogged) {
  fill("a", 50);
  fill("b", 50);
  settle();
  log("c").syncing = false;
  type("missing c");
  type("back c");
  fill("a", 80);
  fill("b", 80);
  settle();
  EXPECT_THAT(said_, ElementsAre("c is missing from round 0"));
  log("c").syncing = true;
  settle();
  EXPECT_EQ(said_.back(), "c is back from round 50: feed it with --from 50");
  EXPECT_TRUE(controller_.idle());
}

TEST_F(ControllerTest, AnAntennaCanComeBackAtALaterRound) {
  type("missing c");
  type("back c from=1500");
  settle();
  EXPECT_THAT(said_.back(), HasSubstr("--from 1500"));
}

TEST_F(ControllerTest, ACorrectionIsConfirmedOnlyOnceLoggedAndSaysIfItIsLate) {
  fill("control", 10, 0);
  settle();
  log("control").syncing = false;
  type("correct b from=5 gain=1.5");
  type("correct all from=99 delay=-2e-9 rate=1e-12");
  settle();
  EXPECT_THAT(control_frame(10), FieldsAre(Correction::kTag, 1, Correction::kGain, 5, 1.5, 0, 0, 0, 0, 0));
  EXPECT_THAT(control_frame(11),
              FieldsAre(Correction::kTag, UINT16_MAX, Correction::kDelay, 99, 1, 0, -2e-9, 1e-12, 0, 0));
  EXPECT_THAT(said_, ElementsAre());
  log("control").syncing = true;
  settle();
  EXPECT_THAT(said_, ElementsAre("b is corrected from round 10, since round 5 was logged already",
                                 "all is corrected from round 99"));
}

TEST_F(ControllerTest, AnOrderGetsInFrontOfAnAttendantThatIsAlwaysAheadOfTheLastStatus) {
  type("correct a phase=10");
  for (int turn = 0; turn < 10 && said_.empty(); ++turn) {
    fill("control", log("control").acked + 300, 0);
    feeds_.deliver();
    controller_.observe(feeds_.progress());
    controller_.advance();
  }
  ASSERT_THAT(said_, ElementsAre(HasSubstr("a is corrected")));
  EXPECT_EQ(control_frame(log("control").acked - 1).phase_deg, 10);
}

TEST_F(ControllerTest, AFileOfGainsIsConfirmedOnceAllOfItIsLogged) {
  type("gains night.txt from=50");
  settle();
  EXPECT_THAT(control_frame(0), FieldsAre(Correction::kTag, 1, Correction::kChannels, 50, 0.5, 90, 0, 0, 1, 2));
  EXPECT_THAT(control_frame(3), FieldsAre(Correction::kTag, 2, Correction::kChannels, 50, 0, 0, 0, 0, 3, 3));
  EXPECT_THAT(said_, ElementsAre("night.txt holds from round 50"));
}

TEST_F(ControllerTest, AScanBeginsWithAnIntegration) {
  fill("control", 10, 0);
  settle();
  type("scan now pole 01:30:00 -89:30:00 calibrator");
  type("scan 1970-01-01T00:00:01 north 280 55");
  type("cancel +2");
  settle();
  EXPECT_EQ(control_frame<ScheduleChange>(10).scan.centre, (Direction{22.5, -89.5}));
  EXPECT_THAT(said_, ElementsAre("the scan is pole from round 400",
                                 testing::MatchesRegex("the scan is north from round 1200, but .* below the horizon.*"),
                                 "the schedule is cancelled from round 2000"));
}

class ControllerNowTest : public ControllerTest {
 protected:
  // Gives an order while those feeds go on at their rate.
  void order_while(const std::vector<std::string>& sampling, const std::vector<std::string>& flagged = {}) {
    settle();
    type("cancel now");
    for (Round rounds = 100; rounds <= 3000; rounds += 100) {
      for (const auto* feeds : {&sampling, &flagged}) {
        for (const std::string& feed : *feeds) fill(feed, log(feed).acked + 100);
      }
      feeds_.deliver();
      Progress progress = feeds_.progress();
      progress.now = rounds * 1ms;
      for (const std::string& feed : flagged) progress.flagged[feed] = rounds;
      controller_.observe(progress);
      controller_.advance();
    }
  }
};

TEST_F(ControllerNowTest, IsWhereTheOneLiveAntennaWas) {
  fill("a", 400), fill("b", 4000), fill("c", 800);
  order_while({"b"});
  EXPECT_EQ(log("control").acked, 4001);
}

TEST_F(ControllerNowTest, IsNotWhereTheFlagsOfTheDeadHaveGot) {
  fill("a", 2000), fill("b", 4000), fill("c", 2000);
  order_while({"b"}, {"a", "c"});
  EXPECT_EQ(log("control").acked, 4001);
}

TEST_F(ControllerNowTest, IsNotWhereOneWithAWrongClockIs) {
  fill("a", 400), fill("b", 9000), fill("c", 410);
  order_while({"a", "b", "c"});
  EXPECT_EQ(log("control").acked, 411);
}

TEST_F(ControllerNowTest, IsNotWhereTheOtherOfTwoHasBeenFedTo) {
  correlator_.inputs.pop_back();
  fill("a", 400), fill("b", 9000), fill("control", 400, 0);
  order_while({"a"});
  EXPECT_EQ(log("control").acked, 401);
}

class ControllerLiveTest : public ControllerTest {
 protected:
  explicit ControllerLiveTest(Timekeeping timekeeping = {.was_submitted_in_time = true})
      : ControllerTest(timekeeping) {}

  // The antennas log so many rounds in each tenth of a second, where 100 keeps up.
  void pass(Duration time, Round rounds) {
    for (const Time end = now_ + time; now_ < end;) {
      for (const char* feed : {"a", "b", "c"}) fill(feed, log(feed).acked + rounds);
      feeds_.deliver();
      Progress progress = feeds_.progress();
      progress.now = now_ += 100ms;
      controller_.observe(progress);
      controller_.advance();
    }
  }
  void give(const std::string& line, Duration by_the_clock = {}) {
    const auto read_file = [](const std::string&) {
      return fmt::to_string(fmt::join(std::vector<std::string>(5000, "a 1 2"), "\n"));
    };
    Order order = Order::parse(words_of(line), correlator_, read_file);
    order.given_at = by_the_clock;
    controller_.obey(order);
  }

  Time now_{};
};

TEST_F(ControllerLiveTest, NowGoesByTheClockWhileTheLogsStand) {
  pass(2s, 100), pass(5s, 0);
  give("cancel now", 7s);
  pass(2s, 0);
  EXPECT_THAT(said_, ElementsAre("the schedule is cancelled from round 7000"));
}

TEST_F(ControllerLiveTest, NowGoesByTheLogsIfTheClockIsWrongOrTheyAreARecordings) {
  pass(2s, 100);
  give("cancel now", 60s);
  pass(1s, 100), pass(2s, 0);
  give("cancel now", 30 * 24h);
  pass(2s, 0);
  EXPECT_THAT(said_, ElementsAre(HasSubstr("round 2100"), HasSubstr("round 3000")));
}

struct NowCase {
  Timekeeping timekeeping;
  Round pace = 0;  // Of the logs, after they have got to round 2000.
  Duration clock{};
  const char* outcome = "";
};

class ControllerLateTest : public ControllerLiveTest, public testing::WithParamInterface<NowCase> {
 protected:
  ControllerLateTest() : ControllerLiveTest(GetParam().timekeeping) {}
};

TEST_P(ControllerLateTest, NowIsRefusedUnlessItCanMeanOnlyOneThing) {
  pass(2s, 100), pass(2s, GetParam().pace);
  give("cancel now", GetParam().clock);
  pass(20s, GetParam().pace);
  said_.insert(said_.end(), refused_.begin(), refused_.end());
  EXPECT_THAT(said_, ElementsAre(HasSubstr(GetParam().outcome)));
  EXPECT_EQ(log("control").acked == 0, !refused_.empty());
  EXPECT_TRUE(controller_.idle());
}

INSTANTIATE_TEST_SUITE_P(
    Cases, ControllerLateTest,
    testing::Values(NowCase{{}, 0, 70s, "`now` is not known"}, NowCase{{}, 300, 70s, "`now` is not known"},
                    NowCase{{.was_submitted_in_time = true}, 0, 3600s, "`now` is not known"},
                    NowCase{{.was_submitted_in_time = true, .has_receivers = true}, 100, 30s, "`now` is not known"},
                    NowCase{{.now = Now::clock}, 0, 70s, "cancelled from round 70000"},
                    NowCase{{.now = Now::logs}, 0, 70s, "cancelled from round 2000"}));

TEST_F(ControllerLiveTest, NowIsRefusedIfOtherOrdersHaveTakenItsRound) {
  pass(2s, 100);
  fill("control", 9000);
  pass(1s, 0);
  give("scan now x 0 0", 3s);
  pass(1s, 0);
  EXPECT_THAT(said_, ElementsAre());
  EXPECT_THAT(refused_, ElementsAre(HasSubstr("filled the control feed up to round 9000")));
}

TEST_F(ControllerLiveTest, NowGoesByAClockThatTheLogsOnceKeptToHoweverLongTheyStand) {
  pass(2s, 100);
  controller_.compare_with_clock(2s);
  pass(700s, 0);
  controller_.compare_with_clock(702s);
  give("cancel now", 702s);
  pass(100s, 0);
  EXPECT_THAT(said_, ElementsAre("the schedule is cancelled from round 702000"));
}

TEST_F(ControllerLiveTest, LogsKeepToAClockOnlyAtItsPaceAndNearIt) {
  for (const auto& [rounds, clock, kept] : std::vector<std::tuple<Round, Duration, bool>>{
           {0, 0s, false}, {500, 10s, false}, {100, 20s, false}, {100, 14s, true}, {100, 3600s, false}}) {
    pass(2s, rounds);
    controller_.compare_with_clock(clock);
    EXPECT_EQ(controller_.has_kept_to_clock(), kept) << clock / 1s;
  }
}

TEST_F(ControllerLiveTest, AScanOvertakesAFileOfGains) {
  give("gains file");
  pass(2s, 100);
  give("scan now x 0 0");
  pass(4s, 100);
  EXPECT_THAT(said_, ElementsAre(HasSubstr("the scan is x from round 2800"), "file holds from round 5000"));
}

TEST_F(ControllerLiveTest, AFileOfGainsKeepsItsRoundThoughTheOperatorIsHeldUp) {
  give("gains file from=15500");
  pass(2s, 100);
  fill("control", 4000, 0);  // The attendant goes on meanwhile.
  pass(8s, 100);
  EXPECT_THAT(said_, ElementsAre("file holds from round 15500"));
}

TEST_F(ControllerLiveTest, AFileOfGainsThatCouldMissItsRoundIsRefused) {
  give("gains file from=5500");
  pass(8s, 100);
  EXPECT_THAT(refused_, ElementsAre(HasSubstr("give from=25000 or later")));
  EXPECT_EQ(log("control").acked, 0);
}

TEST_F(ControllerLiveTest, AScanOvertakesGainsForMuchLater) {
  give("gains file from=90000");
  pass(2s, 100);
  give("scan now x 0 0");
  pass(4s, 100);
  EXPECT_THAT(said_, ElementsAre(HasSubstr("the scan is x from round 2800"), "file holds from round 90000"));
}

TEST_F(ControllerLiveTest, ALongFileOfGainsIsRefusedWhileTheAntennasStand) {
  give("gains file");
  give("scan now x 0 0");
  pass(2s, 0);
  EXPECT_THAT(refused_, ElementsAre(HasSubstr("the antennas stand")));
  EXPECT_THAT(said_, ElementsAre(HasSubstr("the scan is x from round 0")));
}

TEST_F(ControllerTest, MistakesAreRefused) {
  for (const char* line : {"flag a",
                           "missing",
                           "missing d",
                           "missing all",
                           "missing a from=3",
                           "back a",
                           "back a gain=1",
                           "correct a",
                           "correct a gain",
                           "correct a gain=x",
                           "correct a gain=-1",
                           "correct a gain=nan",
                           "correct a gain=1 gain=2",
                           "correct a from=-1 gain=1",
                           "correct a from=1 rate=1e-9",
                           "correct a delay=0 rate=1e-9",
                           "correct a from=1 delay=0 rate=1e-3",
                           "correct a gian=1",
                           "correct a channels=4 gain=1",
                           "correct a channels=2-1 gain=1",
                           "correct a channels=1 delay=0",
                           "correct all delay=-0.1",
                           "scan now",
                           "scan now x 10 61",
                           "scan now x 10 -91",
                           "scan now x nan 0",
                           "scan now x 1:61 0",
                           "scan soon x 0 0",
                           "scan +1e9 x 0 0",
                           "scan now x 0 0 flux",
                           "scan now a/b 0 0",
                           "cancel now x"}) {
    EXPECT_THROW(type(line), BadInput) << line;
  }
}

TEST_F(ControllerTest, RefusesARateThatIsTooHighBesideItsOpposite) {
  double rate = 1e-3;
  while (testing::Value([&] { check_fringes(correlator_, rate); }, testing::Throws<BadInput>())) rate *= 0.9;
  EXPECT_THROW(type(fmt::format("correct a from=1 delay=0 rate={}", rate)), BadInput);
  EXPECT_NO_THROW(type(fmt::format("correct a from=1 delay=0 rate={}", rate / 2)));
}

}  // namespace
}  // namespace tidelock::radio
