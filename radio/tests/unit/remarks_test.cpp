// A comment that is no header either agrees with how its table is read, or has the file refused.
#include <gmock/gmock.h>

#include "radio/correlator/design.hpp"
#include "radio/correlator/gains.hpp"
#include "radio/correlator/layout_file.hpp"

namespace tidelock::radio {
namespace {

using Parse = void (*)(const std::string&);
using Comments = std::initializer_list<std::string>;

void layout(const std::string& text) { parse_layout(text, "f"); }
void degrees(const std::string& text) { parse_layout(text, "f", {}, LayoutFrame::wgs84); }
void gains(const std::string& text) { parse_gains(text, "f", {"a"}, 8); }
void schedule(const std::string& text) {
  Design design = {.layout = spiral_layout(2, 100)};
  complete(design);
  parse_schedule(text, "f", design.clock());
}

void expect(Parse parse, const std::string& rows, Comments refused, Comments harmless) {
  for (const std::string& comment : refused) {
    EXPECT_THAT([&] { parse(fmt::format("# {}\n{}", comment, rows)); },
                testing::ThrowsMessage<BadInput>(testing::HasSubstr("f:1: the comment '" + comment)));
  }
  for (const std::string& comment : harmless) EXPECT_NO_THROW(parse(fmt::format("# {}\n{}", comment, rows))) << comment;
}

TEST(Remarks, OfALayout) {
  expect(layout, "a 0 0 0\nb 100 20 0\n",
         {"dish lat lon alt", "name east(furlongs) north(furlongs) up(furlongs)", "name east_km north_km up_km",
          "name EastKm NorthKm UpKm", "name east/km north/km up/km", "east north up, in feet", "Positions in km",
          "units: ns", "name northing easting elevation", "name x(north) y(east) z(up)", "name west north up",
          "1 name 2 north 3 east 4 up", "name north east up, as of 2026-05-12", "dish x y z (ECEF offsets)"},
         {"dish east north up", "site: lat -30.7 lon 21.4 height 1050", "lat=52 lon=6 height=10",
          "Positions 3 km from the road", "Positions converted from feet", "name east north up (surveyed in 2026)",
          "the north east arm", "dish, E [m], N [m], U [m]", "cable lengths in feet", "east/north/up"});
  expect(degrees, "a 30 21 0\nb 30.001 21 0\n", {"dish lon lat height", "dish lat(rad) lon(rad) height"},
         {"dish lat(deg) lon(deg) height(m)"});
  expect(layout, "name north east up\na 0 0 0\n", {"- {name: east, unit: km, datatype: float64}"},
         {"- {name: east, unit: m, datatype: float64}", "east north up"});
}

TEST(Remarks, OfASchedule) {
  expect(
      schedule, "+0 a 13.5 -20.5\n",
      {"time src ra(hms) dec", "time src ra dec(dms)", "time field ra_hrs dec", "RA in hours, Dec in degrees",
       "time field l b", "time field lambda beta", "time field ra dec (B1950)", "equinox B1950", "t src dec ra",
       "time(min) field ra dec", "time(SAST) field ra dec", "Galactic coordinates", "angles are radians"},
      {"time field ra dec equinox 2000", "time(s) field ra(J2000) dec(J2000)", "The target sets in two hours",
       "A field in the galactic plane", "RA and Dec in degrees", "+0 target 10 20", "start_time field_name ra dec x"});
  expect(schedule, "+0 a 13:30:00 -20\n", {"Columns: time field ra(deg) dec"},
         {"RA in hours, Dec in degrees", "time field ra(hrs) dec(dd:mm:ss)"});
  EXPECT_THROW(schedule("# time field ra(deg) dec\n+0 a 13:30:00 -20\n"), BadInput);
  expect(schedule, "+0 a 1.5rad -0.5rad\n", {}, {"time field ra(radian) dec(radian)"});
}

TEST(Remarks, OfTimes) {
  expect(schedule, "2027-01-01T05:00:00 a 13.5 -20.5\n",
         {"Time zone: AWST", "times are local, not UTC", "local time", "night 2; all times UTC+02:00", "times (CEST)"},
         {"times in UTC", "times in UTC+0", "local time is UTC+2", "sunset at 19:00 local time", "offsets in minutes",
          "times in SAST, converted to UTC", "time zone: SAST; times in UTC", "time test", "clock locked to GPS"});
  expect(schedule, "2027-01-01T07:00+02 a 13.5 -20.5\n", {}, {"times in SAST"});
  expect(schedule, "+30 a 13.5 -20.5\n", {"times are minutes after the start", "offsets from the start in min"},
         {"offsets in seconds", "dwell time in minutes", "time in minutes: 90", "times in SAST"});
  expect(schedule, "+0 a 13.5 -20.5\n", {}, {"offsets in minutes"});
}

TEST(Remarks, OfGains) {
  expect(gains, "a 3 0.5 1\n",
         {"antenna channel real imag", "antenna channel gain(dB) phase", "phases in radians", "ant freq gain phase"},
         {"Gains of 2026-05-12", "antenna channel(s) gain(linear) phase(deg)"});
}

TEST(Remarks, AUnitIsTheTablesUnlessItIsSaidOfSomethingElse) {
  expect(layout, "a 0 0 0\nb 100 20 0\n",
         {"in feet", "feet", "(km)", "VLA pads in ns", "Our new layout (feet)", "Our new layout, km", "units of feet",
          "Our new layout - feet", "surveyed in US survey feet", "converted from metres to feet", "in feet, not metres",
          "cables in metres, positions in feet", "positions and cable lengths in feet", "offsets from the hut in km",
          "in feet, to be converted to metres", "name north east"},
         {"in metres", "in metres, not in feet", "positions in metres; cable lengths in feet", "position errors in mm",
          "surveyed in feet, converted to metres", "positions surveyed with GPS (cm accuracy)", "the 3 km array",
          "ENU positions, converted from the ITRF coordinates", "north arm, east arm and west arm", "mm array",
          "positions (good to a few cm)", "positions (errors in mm)", "all delays in ns", "at the foot of the hill"});
  expect(schedule, "+0 a 13.5 -20.5\n", {"in radians", "B1950", "in decimal hours", "dec ra", "fields (galactic)"},
         {"fields in Galactic plane, coordinates J2000", "Galactic plane survey: time field ra dec", "Galactic fields",
          "Dec 2026 run, field list, start time 14:00", "in LST order", "durations in hours", "two hours",
          "Field list: time field ra dec", "Tonight (six hours)", "pulsars in Galactic clusters"});
  expect(gains, "a 3 0.5 1\n", {"in dB", "per antenna: channel, phase, gain", "phase gain", "channel antenna gain"},
         {"amplitude and phase per antenna", "gain and phase for each antenna and channel", "SNR in dB",
          "gains per antenna: antenna channel gain phase", "gains by channel, for each antenna"});
}

TEST(Remarks, AColumnsUnitCountsWhateverFollows) {
  expect(layout, "a 0 0 0\nb 100 20 0\n",
         {"positions in feet (accuracy 0.1)", "in km (survey of 1998)", "positions in km - range 0 to 2",
          "positions in ft: precision unknown", "positions in km accuracy 0.1", "in feet survey of 1998"},
         {"height errors in mm", "positions (mm precision)", "timed with ns precision", "positions in cm accuracy"});
  expect(gains, "a 3 0.5 1\n",
         {"phase delay in radians", "gain error (dB), phase error (rad)", "amplitude errors in percent",
          "phase in rad (range -pi to pi)"},
         {"cable loss in dB", "phase rms (rad)", "gain uncertainty in percent"});
}

TEST(Remarks, AUnitWithASubjectOfItsOwnIsNotTheTables) {
  expect(layout, "a 0 0 0\nb 100 20 0\n",
         {"in feet: 2", "layout in feet: 2", "VLA in ns: 27 antennas", "redone in feet: 2026-05-12",
          "redone in feet: 12.05.2026", "positions in km: 2", "baseline in km: 2.3, positions in feet", "pads (ft): 27",
          "height in feet: 3400", "these are in feet: 1-3"},
         {"longest baseline in km: 2.3", "longest baseline in km = 2.3", "origin in ITRF: 5109360 2006852 -3238948",
          "array centre in ECEF: 5109360.1, 2006852.5, -3238948.1", "extent (km): 8"});
  expect(
      schedule, "+0 a 13.5 -20.5\n",
      {"positions and names are B1950", "names are B1950, positions are B1950", "Project: HI in galactic coordinates",
       "Project: HI, in galactic", "ra in hours: 12-18", "fields in B1950: 12"},
      {"LST range in hours: 12-18", "source names are B1950", "Project: HI in galactic outflows"});
  expect(gains, "a 3 0.5 1\n", {"gain (dB): 0.5", "phase, gains", "phases gains", "phase gains in radians"},
         {"ripple (dB): 0.5", "flagged data in percent: 3", "phase gains"});
}

TEST(Remarks, AmongTheRowsOrAfterAHeaderCountToo) {
  EXPECT_THROW(layout("# name east north up\na 0 0 0\n# name north east up\nb 20 100 0\n"), BadInput);
  EXPECT_THROW(layout("name east north up  # all in km\na 0 0 0\n"), BadInput);
  EXPECT_NO_THROW(layout("# name north east up\na 0 0 0\n# name north east up\nb 20 100 0\n"));
  EXPECT_NO_THROW(layout("a 0 0 0\n# north east, up the hill\nb 100 20 0\n"));
}

}  // namespace
}  // namespace tidelock::radio
