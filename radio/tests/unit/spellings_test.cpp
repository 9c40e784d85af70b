// Angles, times, schedules and gains, as people and their programs write them.
#include <gmock/gmock.h>

#include "radio/correlator/angles.hpp"
#include "radio/correlator/design.hpp"
#include "radio/correlator/gains.hpp"
#include "radio/correlator/utc.hpp"

namespace tidelock::radio {
namespace {

std::vector<Scan> schedule(const std::string& text) {
  Design design = {.layout = spiral_layout(2, 100)};
  complete(design);
  return parse_schedule(text, "f", design.clock());
}

TEST(Spellings, OfAnAngleAgree) {
  for (const char* text : {"-0.5125", "-5.125e-1deg", "-00:30:45", "-0 30 45", "-0d30m45s", "\u22120°30′45″",
                           "-0° 30' 45\"", "-00.30.45.0", "-0:30.75", "-0.5125d", "-0.008944812416rad"})
    EXPECT_NEAR(parse_degrees(text), -0.5125, 1e-9) << text;
  for (const char* text : {"187.5", "187d30m", "12:30", "12 30 00", "12h30m00.0s", "12.5h"})
    EXPECT_EQ(parse_right_ascension(text), 187.5) << text;
  EXPECT_EQ(parse_latitude("30d30mS"), -30.5);
  EXPECT_EQ(parse_longitude("107.5 W"), -107.5);
}

TEST(Spellings, ThatAreNoAngleOrCouldBeTwoAreRefused) {
  for (const char* text : {"", "nan", "12h", "1:60:00", "1:2:3:4", "1:-2", "30S", "1..2"})
    EXPECT_THROW(parse_degrees(text), BadInput) << text;
  for (const char* text : {"S", "-30S", "30E"}) EXPECT_THROW(parse_latitude(text), BadInput) << text;
  EXPECT_THROW(parse_right_ascension("19.39.25.03"), BadInput);
}

TEST(Spellings, ASchedulesHeaderHoldsBehindAHashAndSoDoItsUnits) {
  EXPECT_EQ(to_parameter(schedule("# time field dec ra\n+0 a 10 20\n")), to_parameter(schedule("+0 a 20 10\n")));
  EXPECT_EQ(to_parameter(schedule("time field ra(hms) dec(dms)\n+0 a 1:20:00 10:00:00\n")),
            to_parameter(schedule("+0 a 20 10\n")));
  for (const char* text : {"time field ra(hms) dec\n+0 a 19.65 10\n", "time field ra(deg) dec\n+0 a 19:39:25 10\n",
                           "time field ra dec(dms)\n+0 a 20 -63.4245\n", "# time field ra(h) dec\n+0 a 19.65 10\n"})
    EXPECT_THROW(schedule(text), BadInput) << text;
}

TEST(Spellings, OfATimeAgree) {
  for (const char* text : {"2027-01-01 00:00", "2027-01-01T00:00:00.000Z", "2027-01-01 00:00:00 UTC",
                           "2027-01-01T08:00:00+08:00", "2026-12-31T20:30:00-0330", "2027/01/01/00:00:00"})
    EXPECT_EQ(parse_utc(text), 1798761600) << text;
  for (const char* text : {"01/02/2027 00:00", "2027-01-01T00:00:00.5", "2027-01-01 00:00:00 SAST", "2027-01-01T24:00"})
    EXPECT_THROW(parse_utc(text), BadInput) << text;
}

TEST(Spellings, OfAScheduleAgree) {
  const std::vector<Scan> plain = schedule("+0 x 187.5 -63.5 calibrator\n+60 idle\n");
  for (const char* text : {
           "\uFEFF2027-01-01 00:00:00 x 12 30 00 -63 30 00 Calibrator\r\n2027-01-01 00:00:59.5 idle\r\n",
           "Source,Dec (deg),RA (deg),Start (UTC),Intent\nx,-63.5,187.5,2027-01-01 00:00,calibrator\nidle,,,+60,\n",
           "time field ra dec intent\n+0 x 12h30m -63d30m calibrator\n+60 idle\n",
           "Tonight\ntime_s,field,ra_j2000_deg,dec_deg,intent,notes\n+0,x,187.5,-63.5,calibrator,a; b\n+60,idle\n",
           "+0,x,12:30:00,-63°30'00\",calibrator\n+60,idle,,,\n",
       })
    EXPECT_EQ(schedule(text), plain) << text;
  EXPECT_THAT([] { schedule("time field ra dec epoch\n+0 x 10 -60 B1950\n"); },
              testing::ThrowsMessage<BadInput>(testing::HasSubstr("a column 'epoch'")));
}

TEST(Spellings, ASpreadsheetsHashStartsNoComment) {
  for (const char* text : {"a,5,1,#N/A\n", "a\t5\t1\t#DIV/0!\n", "antenna;channel;gain\na;5;1\n#REF!;6;1\n"}) {
    EXPECT_THAT([&] { parse_gains(text, "f", {"a"}, 8); },
                testing::ThrowsMessage<BadInput>(testing::HasSubstr("mark of an error")))
        << text;
  }
  for (const char* text : {"antenna,channel,gain,notes,phase\na,5,1,cable #3,30\n", "a 5 1 30 #N/A\n",
                           "\"# Monday, after the storm\",,,\na,5,1,30\n",
                           "antenna,channel,gain,phase,notes\na,5,1,30 # new, and loose\n"})
    EXPECT_EQ(parse_gains(text, "f", {"a"}, 8, Notes::ignored)[0].phase_deg, 30) << text;
}

TEST(Spellings, OfGainsFollowTheirHeader) {
  const std::vector<Correction> gains = parse_gains("phase,gain,antenna,channel\n30,1.5,b.1,3\n", "f", {"a", "b_1"}, 8);
  ASSERT_EQ(gains.size(), 1U);
  EXPECT_EQ(gains[0].input, 1);
  EXPECT_EQ(gains[0].gain, 1.5);
  EXPECT_EQ(gains[0].phase_deg, 30);
  EXPECT_THROW(parse_gains("antenna,channel,gain,phase (rad)\na,3,1,1\n", "f", {"a", "b"}, 8), BadInput);
  EXPECT_THROW(parse_gains("antenna,channel,gain\n", "f", {"a", "b"}, 8), BadInput);
  EXPECT_THROW(parse_gains("a all half\n", "f", {"a", "b"}, 8), BadInput);
}

}  // namespace
}  // namespace tidelock::radio
