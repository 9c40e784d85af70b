#include "radio/correlator/controller.hpp"

#include <gmock/gmock.h>

#include <cstring>

namespace tidelock::radio {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct Log {
  std::size_t frame_bytes = 128;
  std::string bytes;
  Round acked = 0;
  bool refusing = false;
};

class Writer : public FeedWriter {
 public:
  Writer(Log& log, Round from) : log_(log) {
    log.bytes.resize(from * log.frame_bytes, '?');
    log.refusing = false;
  }
  Round end() const override { return log_.bytes.size() / log_.frame_bytes; }
  Round acked() const override { return log_.acked; }
  Round room() const override { return acked() + 1000 - end(); }
  bool refused() const override { return log_.refusing; }
  void push(Buffer frames) override { log_.bytes += frames.text(); }

 private:
  Log& log_;
};

class ControllerTest : public testing::Test {
 protected:
  ControllerTest() { report(); }

  void report() {
    Controller::Progress progress;
    for (const auto& [name, log] : logs_) progress.acked[name] = log.acked;
    controller_.observe(progress);
    controller_.advance();
  }
  void ack(const std::string& feed, Round round) {
    logs_[feed].acked = round;
    report();
  }
  void type(const std::string& line) {
    controller_.obey(Order::parse(line, correlator_).value());
    controller_.advance();
  }
  Round sent(const std::string& feed) { return logs_[feed].bytes.size() / logs_[feed].frame_bytes; }
  Correction control_frame(Round round) {
    Correction correction;
    std::memcpy(static_cast<void*>(&correction), &logs_["control"].bytes.at(round * sizeof correction),
                sizeof correction);
    return correction;
  }

  Correlator correlator_ = {.channels = 4, .inputs = {{"a"}, {"b"}, {"c"}}, .control = "control"};
  std::map<std::string, Log> logs_ = {{"a", {}}, {"b", {}}, {"c", {}}, {"control", {sizeof(Correction)}}};
  std::vector<std::string> said_;
  Controller controller_{
      correlator_, 10, [&](const std::string& feed, Round from) { return std::make_unique<Writer>(logs_[feed], from); },
      [&](const std::string& line) { said_.push_back(line); }};
};

TEST_F(ControllerTest, AnAntennaThatFallsSilentIsNeverFlaggedWithoutAnOrder) {
  ack("a", 500);
  ack("b", 500);
  EXPECT_EQ(sent("c"), 0U);
  EXPECT_EQ(sent("control"), 10U);
}

TEST_F(ControllerTest, AMissingAntennaIsFlaggedAsFarAsTheSlowestOther) {
  ack("a", 500);
  ack("b", 300);
  ack("c", 100);
  type("missing c");
  EXPECT_EQ(logs_["c"].bytes.substr(100 * 128), std::string(200 * 128, '\x80'));
  EXPECT_EQ(sent("control"), 310U);
  ack("b", 900);
  EXPECT_EQ(sent("c"), 500U);
}

TEST_F(ControllerTest, AnAntennaIsHandedBackOnlyOnceItsFlagsAreLogged) {
  ack("a", 50);
  ack("b", 50);
  type("missing c");
  type("back c");
  ack("a", 80);
  ack("b", 80);
  ack("c", 49);
  EXPECT_THAT(said_, ElementsAre("c is missing from round 0"));
  ack("c", 50);
  EXPECT_EQ(said_.back(), "c is back from round 50: feed it with --from 50");
  EXPECT_EQ(sent("c"), 50U);
}

TEST_F(ControllerTest, AnAntennaCanComeBackAtALaterRound) {
  type("missing c");
  type("back c from=1500");
  ack("c", 1000);
  ack("c", 1500);
  EXPECT_THAT(said_.back(), HasSubstr("--from 1500"));
}

TEST_F(ControllerTest, ACorrectionIsConfirmedOnlyOnceLoggedAndSaysIfItIsLate) {
  type("correct b from=5 gain=1.5");
  type("correct all from=99 delay=-2e-9 rate=1e-12");
  EXPECT_THAT(control_frame(10), testing::FieldsAre(Correction::kTag, 1, Correction::kGain, 5, 1.5, 0, 0, 0));
  EXPECT_THAT(control_frame(11),
              testing::FieldsAre(Correction::kTag, UINT16_MAX, Correction::kDelay, 99, 1, 0, -2e-9, 1e-12));
  ack("control", 10);
  EXPECT_THAT(said_, ElementsAre());
  ack("control", 12);
  EXPECT_THAT(said_, ElementsAre("b is corrected from round 10, since round 5 was logged already",
                                 "all is corrected from round 99"));
}

TEST_F(ControllerTest, ACorrectionThatLosesItsRoundToAnotherClientIsSentAgain) {
  type("correct a phase=10");
  logs_["control"].refusing = true;
  ack("control", 40);
  EXPECT_EQ(control_frame(40).phase_deg, 10);
  EXPECT_THAT(said_, ElementsAre(HasSubstr("another client")));
}

TEST_F(ControllerTest, MistakesAreRefused) {
  EXPECT_FALSE(Order::parse("  # a note", correlator_));
  for (const char* line :
       {"flag a", "missing", "missing d", "missing a from=3", "back a", "back a gain=1", "correct a", "correct a gain",
        "correct a gain=x", "correct a gain=-1", "correct a gain=nan", "correct a gain=1 gain=2",
        "correct a from=-1 gain=1", "correct a from=1 rate=1e-9", "correct a delay=0 rate=1e-9", "correct a gian=1"}) {
    EXPECT_THROW(type(line), BadInput) << line;
  }
}

}  // namespace
}  // namespace tidelock::radio
