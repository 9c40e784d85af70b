// A table has one reading. No comment is interpreted, so none can be misread: it makes the table need a header that
// states every order and unit, or the user's word.
#include <gmock/gmock.h>

#include "radio/correlator/design.hpp"
#include "radio/correlator/gains.hpp"
#include "radio/correlator/iers.hpp"
#include "radio/correlator/layout_file.hpp"

namespace tidelock::radio {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;
using Read = std::string (*)(const std::string&, Notes);  // Gives all that a table means.
using Texts = std::initializer_list<std::string>;

std::string layout(const std::string& text, Notes notes = Notes::doubted) {
  std::string meaning;
  for (const Station& each : parse_layout(text, "f", {}, {}, notes).antennas)
    meaning += fmt::format("{} {}\n", each.name, fmt::join(each.position, " "));
  return meaning;
}

std::string gains(const std::string& text, Notes notes = Notes::doubted) {
  std::string meaning;
  for (const Correction& each : parse_gains(text, "f", {"a", "5"}, 8, notes)) {
    meaning +=
        fmt::format("{} {}-{} {} {}\n", each.input, each.first_channel, each.last_channel, each.gain, each.phase_deg);
  }
  return meaning;
}

std::string schedule(const std::string& text, Notes notes = Notes::doubted) {
  static const Design kDesign = [] {
    Design design = {.layout = spiral_layout(2, 100)};
    complete(design);
    return design;
  }();
  return to_parameter(parse_schedule(text, "f", kDesign.clock(), notes));
}

void expect_refused(Read read, const std::string& words, Texts texts) {
  for (const std::string& text : texts)
    EXPECT_THAT([&] { read(text, Notes::doubted); }, ThrowsMessage<BadInput>(HasSubstr(words))) << text;
}

void expect_same(Read read, const std::string& plain, Texts texts) {
  for (const std::string& text : texts) {
    EXPECT_NO_THROW(EXPECT_EQ(read(text, Notes::doubted), read(plain, Notes::doubted)) << text) << text;
  }
}

struct Forms {
  Read read;
  std::string titles;
  std::string with_units;
  std::string row;
  std::string last_row;
};

// Before the table, after its header, at the end of a row, and between rows.
void expect_never_read(const Forms& forms, Texts comments) {
  const std::string plain = forms.read(forms.row + "\n" + forms.last_row, Notes::doubted);
  for (const std::string& comment : comments) {
    for (const char* place :
         {"# {0}\n{1}\n{2}\n{3}", "{1} # {0}\n{2}\n{3}", "{1}\n{2} # {0}\n{3}", "{1}\n{2}\n#{0}\n{3}"}) {
      const auto under = [&](const std::string& header) {
        return fmt::format(fmt::runtime(place), comment, header, forms.row, forms.last_row);
      };
      expect_same(forms.read, forms.row + "\n" + forms.last_row, {under(forms.with_units)});
      for (const std::string& text : {under(""), under(forms.titles)}) {
        expect_refused(forms.read, "--ignore-notes", {text});
        EXPECT_NO_THROW(EXPECT_EQ(forms.read(text, Notes::ignored), plain) << text) << text;
      }
    }
  }
}

TEST(Tables, NoCommentOfALayoutIsReadOrIgnoredUnasked) {
  expect_never_read({layout, "name east north up", "name east_m north_m up_m", "1 0 0 0", "2 100 20 0"},
                    {"dish lat lon alt",
                     "name east(furlongs) north(furlongs) up(furlongs)",
                     "name east_km north_km up_km",
                     "name EastKm NorthKm UpKm",
                     "name east/km north/km up/km",
                     "east north up, in feet",
                     "Positions in km",
                     "units: ns",
                     "name northing easting elevation",
                     "name x(north) y(east) z(up)",
                     "name west north up",
                     "1 name 2 north 3 east 4 up",
                     "name north east up, as of 2026-05-12",
                     "dish x y z (ECEF offsets)",
                     "dish east north up",
                     "site: lat -30.7 lon 21.4 height 1050",
                     "lat=52 lon=6 height=10",
                     "Positions 3 km from the road",
                     "Positions converted from feet",
                     "name east north up (surveyed in 2026)",
                     "the north east arm",
                     "dish, E [m], N [m], U [m]",
                     "cable lengths in feet",
                     "east/north/up",
                     "dish lon lat height",
                     "dish lat(rad) lon(rad) height",
                     "dish lat(deg) lon(deg) height(m)",
                     "- {name: east, unit: km, datatype: float64}",
                     "- {name: east, unit: m, datatype: float64}",
                     "east north up",
                     "in feet",
                     "feet",
                     "(km)",
                     "VLA pads in ns",
                     "Our new layout (feet)",
                     "Our new layout, km",
                     "units of feet",
                     "Our new layout - feet",
                     "surveyed in US survey feet",
                     "converted from metres to feet",
                     "in feet, not metres",
                     "cables in metres, positions in feet",
                     "positions and cable lengths in feet",
                     "offsets from the hut in km",
                     "in feet, to be converted to metres",
                     "name north east",
                     "in metres",
                     "in metres, not in feet",
                     "positions in metres; cable lengths in feet",
                     "position errors in mm",
                     "surveyed in feet, converted to metres",
                     "positions surveyed with GPS (cm accuracy)",
                     "the 3 km array",
                     "ENU positions, converted from the ITRF coordinates",
                     "north arm, east arm and west arm",
                     "mm array",
                     "positions (good to a few cm)",
                     "positions (errors in mm)",
                     "all delays in ns",
                     "at the foot of the hill",
                     "positions in feet (accuracy 0.1)",
                     "in km (survey of 1998)",
                     "positions in km - range 0 to 2",
                     "positions in ft: precision unknown",
                     "positions in km accuracy 0.1",
                     "in feet survey of 1998",
                     "height errors in mm",
                     "positions (mm precision)",
                     "timed with ns precision",
                     "positions in cm accuracy",
                     "in feet: 2",
                     "layout in feet: 2",
                     "VLA in ns: 27 antennas",
                     "redone in feet: 2026-05-12",
                     "redone in feet: 12.05.2026",
                     "positions in km: 2",
                     "baseline in km: 2.3, positions in feet",
                     "pads (ft): 27",
                     "height in feet: 3400",
                     "these are in feet: 1-3",
                     "longest baseline in km: 2.3",
                     "longest baseline in km = 2.3",
                     "origin in ITRF: 5109360 2006852 -3238948",
                     "array centre in ECEF: 5109360.1, 2006852.5, -3238948.1",
                     "extent (km): 8",
                     "positions in feet (survey of 1998)",
                     "east north up metres",
                     "East, North, Up, in metres",
                     "E N U coordinates",
                     "name x(east) y(north) z(up)",
                     "antenna name east(ft) north(ft) up(ft)",
                     "lat lon height",
                     "dish latitude longitude height",
                     "name east(kilometres) north(kilometres) up(kilometres)",
                     "en pieds",
                     "单位：英尺",
                     "b 1 2 3"});
}

TEST(Tables, NorOfASchedule) {
  expect_never_read({schedule, "time field ra dec", "time_utc field ra_j2000_deg dec_j2000_deg",
                     "2027-01-01T05:00:00 a 13.5 -20.5", "2027-01-01T06:00:00 b 20 -10"},
                    {"time src ra(hms) dec",
                     "time src ra dec(dms)",
                     "time field ra_hrs dec",
                     "RA in hours, Dec in degrees",
                     "time field l b",
                     "time field lambda beta",
                     "time field ra dec (B1950)",
                     "equinox B1950",
                     "t src dec ra",
                     "time(min) field ra dec",
                     "time(SAST) field ra dec",
                     "Galactic coordinates",
                     "angles are radians",
                     "time field ra dec equinox 2000",
                     "The target sets in two hours",
                     "A field in the galactic plane",
                     "RA and Dec in degrees",
                     "+0 target 10 20",
                     "start_time field_name ra dec x",
                     "Columns: time field ra(deg) dec",
                     "time field ra(hrs) dec(dd:mm:ss)",
                     "time field ra(radian) dec(radian)",
                     "Time zone: AWST",
                     "times are local, not UTC",
                     "local time",
                     "night 2; all times UTC+02:00",
                     "times (CEST)",
                     "times in UTC",
                     "times in UTC+0",
                     "local time is UTC+2",
                     "sunset at 19:00 local time",
                     "offsets in minutes",
                     "times in SAST, converted to UTC",
                     "time zone: SAST; times in UTC",
                     "time test",
                     "clock locked to GPS",
                     "times in SAST",
                     "times are minutes after the start",
                     "offsets from the start in min",
                     "offsets in seconds",
                     "dwell time in minutes",
                     "time in minutes: 90",
                     "in radians",
                     "B1950",
                     "in decimal hours",
                     "dec ra",
                     "fields (galactic)",
                     "fields in Galactic plane, coordinates J2000",
                     "Galactic plane survey: time field ra dec",
                     "Galactic fields",
                     "Dec 2026 run, field list, start time 14:00",
                     "in LST order",
                     "durations in hours",
                     "two hours",
                     "Field list: time field ra dec",
                     "Tonight (six hours)",
                     "pulsars in Galactic clusters",
                     "positions and names are B1950",
                     "names are B1950, positions are B1950",
                     "Project: HI in galactic coordinates",
                     "Project: HI, in galactic",
                     "ra in hours: 12-18",
                     "fields in B1950: 12",
                     "LST range in hours: 12-18",
                     "source names are B1950",
                     "Project: HI in galactic outflows",
                     "ra dec in radians - range 0 to 2pi",
                     "TIME FIELD RA DEC [calibrator]",
                     "time field ra(hh:mm:ss) dec(dd:mm:ss)",
                     "times are local",
                     "all times UTC+2",
                     "local time, field, ra, dec",
                     "times in TAI",
                     "names are B1950",
                     "time field ra(hrs) dec",
                     "time field ra(hour) dec(deg)",
                     "time field ra[hourangle] dec[deg]",
                     "time field dec ra equinox 2000",
                     "- {name: ra, unit: rad, datatype: float64}",
                     "times in CAT",
                     "times in WAT",
                     "times in EAT",
                     "times in CLT",
                     "times in MSK",
                     "times in KST",
                     "times in Africa/Johannesburg"});
}

TEST(Tables, NorOfGains) {
  expect_never_read(
      {gains, "antenna channel gain phase", "antenna channel gain_linear phase_deg", "a 3 0.5 1", "a 4 2 -1"},
      {"antenna channel real imag",
       "antenna channel gain(dB) phase",
       "phases in radians",
       "ant freq gain phase",
       "Gains of 2026-05-12",
       "in dB",
       "per antenna: channel, phase, gain",
       "phase gain",
       "amplitude and phase per antenna",
       "gain and phase for each antenna and channel",
       "SNR in dB",
       "gains per antenna: antenna channel gain phase",
       "gains by channel, for each antenna",
       "phase delay in radians",
       "gain error (dB), phase error (rad)",
       "amplitude errors in percent",
       "phase in rad (range -pi to pi)",
       "cable loss in dB",
       "phase rms (rad)",
       "gain uncertainty in percent",
       "gain (dB): 0.5",
       "phase, gains",
       "phases gains",
       "phase gains in radians",
       "ripple (dB): 0.5",
       "flagged data in percent: 3",
       "phase gains",
       "phase in radians (range -pi to pi)",
       "ANTENNA CHANNEL[-LAST] GAIN [PHASE]"});
}

TEST(Tables, EveryDefaultThatANoteCouldContradictMustBeStated) {
  expect_refused(
      schedule, "f:1: the note 'hm' is not read",
      {"# hm\ntime field ra_j2000_deg dec_deg\n2027-01-01T05:00 a 1 2\n",
       "# hm\ntime_utc field ra_j2000_deg dec_deg\n+30 a 1 2\n", "# hm\ntime_utc field ra_deg dec_deg\n+0 a 1 2\n",
       "# hm\ntime_utc field ra_j2000 dec_deg\n+0 a 1 2\n", "# hm\ntime_utc field ra_j2000 dec_deg\n+0 a 1:00 2\n",
       "# hm\ntime_utc field ra_j2000_deg dec\n+0 a 1 2\n", "# hm\n2027-01-01T05:00Z a 1h 2deg\n"});
  expect_same(
      schedule, "+30 a 15 2\n",
      {"# hm\ntime_s field ra_j2000_deg dec_deg\n+30 a 15 2\n", "# hm\ntime field RAJ2000 DEJ2000\n+30s a 1h 2:00:00\n",
       "# hm\ntime,field,RA (hms ICRS),Dec (deg)\n2027-01-01 02:00:30+02,a,1:00:00,2\n"});
  expect_refused(gains, "--ignore-notes",
                 {"# hm\nant chan gain phase_deg\na 1 2 3\n", "# hm\nant chan gain_linear phase\na 1 2 3\n"});
  expect_refused(layout, "--ignore-notes",
                 {"# hm\nname east_m north_m up\na 0 0 0\n", "# hm\nname e_m n_m u_m diameter\na 0 0 0 40\n",
                  "# hm\nname,number,x_m,y_m,z_m\na,0,0,0,0\n"});
  expect_same(layout, "a 6378137 0 0\n", {"# hm\na 6378137 0 0\n", "# coordsys=XYZ\n# hm\n6378137\t 0 0\t25 a\n"});
}

TEST(Tables, CaptionsAndOtherColumnsAreNotesToo) {
  expect_refused(layout, "--ignore-notes",
                 {"In feet\nname east north up\na 0 0 0\n", "Survey of 12 May 2026,,,\nname,east,north,up\na,0,0,0\n",
                  "name east north up delay\na 0 0 0 4e-9\n", "name,east,north,up,notes\na,0,0,0,in feet\n",
                  "a 0 0 0 unit=feet\n", "name east north up\na 0 0 0 unit=feet\n"});
  expect_same(
      layout, "a 0 0 0\n",
      {"Survey of 12 May 2026,,,\nname,east_m,north_m,up_m,owner\na,0,0,0,us\n", "# -----\na 0 0 0 station=Ef\n",
       ",name,east,north,up,notes\n0,a,0,0,0,\n", "sep=;\nname;e;n;u\na;0;0;0\nname;e;n;u\n"});
  expect_refused(gains, "a column 'delay'", {"ant chan gain_linear delay\na 1 2 3\n"});
  EXPECT_EQ(gains("ant chan gain snr\na 1 2 3\n", Notes::ignored), gains("a 1 2\n"));
  EXPECT_THROW(gains("ant chan gain phase_rad\na 1 2 3\n", Notes::ignored), BadInput);
}

TEST(Tables, AHeaderBehindAHashIsObeyedHoweverFarUp) {
  std::string gone;
  for (int count = 0; count < 16; ++count) gone += "# gone 1 2 3\n";
  expect_same(layout, "a 20 10 0\n",
              {"# name north_m east_m up_m\n" + gone + "a 10 20 0\n", "# name north east height\na 10 20 0\n"});
  expect_same(schedule, "+0 a 20 10\n",
              {"# time field dec_deg ra_j2000_deg\n" + gone + "+0 a 10 20\n",
               "# time field dec ra intent notes\n+0 a 10 20\n"});
  expect_same(gains, "a 3 1\n", {"# channel antenna gain\n3 a 1\n", "# ant chan gain\na,3,1\n# ant chan gain\n"});
  expect_refused(layout, "f:3: this is another header",
                 {"# name east north up\na 0 0 0\n# name north east up\nb 2 1 0\n"});
  expect_refused(layout, "--ignore-notes",
                 {"a 0 0 0\n# name north east up\nb 2 1 0\n", "# name north east up\n" + gone + "a 0 0 0\n"});
}

TEST(Tables, NoEmptyCellOrSpaceInANameMovesAColumn) {
  expect_refused(gains, "empty cell",
                 {"a\t5\t\t30\na\t6\t1\t30\n", "antenna channel gain phase\na\t5\t\t30\n", "a\t5\t1\t30\n\t5\t1\t30\n",
                  "#\tantenna\tchannel\tgain\tphase\na\t5\t\t30\n", "# antenna channel gain phase\na\t5\t\t30\n",
                  "antenna\tchannel\tgain\tphase\t\tnotes\na\t5\t\t30\n", "antenna\tchannel\tgain\tphase\na\t5\t\t30\n",
                  "# Columns: antenna channel gain phase\na\t\t2\t30\n", "a\t5\t\t30\na\t0-7\t1\n", "\ta\t5\t30\n"});
  expect_refused(gains, "this line has 3 values",
                 {"antenna channel gain phase\na 5 30\n", "antenna\tchannel\tgain\tphase\na 5\t30\t0\n"});
  // The first has lost its height. The second is the same but for its letters and digits.
  expect_refused(layout, "f:3: this line has 3 values between tabs",
                 {"name\teast\tnorth\tup\nLovell\t0\t0\t0\nMark 2\t300\t40",
                  "name\teast\tnorth\tup\na\t0\t0\t0\nPickmere 100\t20\t1\n"});
  expect_refused(layout, "f:",
                 {"Lovell\t0\t0\t0\nMark 2\t300\t40\n", "Mark 2\t300\t40\nLovell\t0\t0\t0\n",
                  "name\teast\tnorth\tup\nMark 2\t300\t40\t\n"});
  expect_refused(schedule, "f:",
                 {"time\tfield\tra\tdec\tnotes\n+0\t3C 286\t13:31:08\t+30:30:33\t\n",
                  "+0\t3C 286\t\t30\n+60\tx\t1\t2\n", "time field ra dec notes\n+0 3C 286 13:31:08 +30:30:33\n",
                  "time\tfield\tra\tdec\n+0\tone\t13:31:08.3 -30:30:33\n"});
  expect_same(layout, "Mark_2 100 20 1\n", {"name\teast_m\tnorth_m\tup_m\tnotes\nMark 2\t100\t20\t1\t\n"});
}

TEST(Tables, TabsMayLineCellsUp) {
  expect_same(schedule, "+0 x 187.5 -63.5\n",
              {"time\tfield\tnotes\tra\tdec\n+0\tx\t\t12 30 00\t-63.5\n",
               "\tStart time\tField name\tra\tdec\n0\t+0\tx\t187.5\t-63.5\n",
               "time\tfield\tra\tdec\n+0\t\tx\t\t187.5\t-63.5\n", "time\tfield\tra\tdec\n+0 x 187.5 -63.5\t\n",
               "time\t\tfield\tra\tdec\n+0\tx\t187.5\t-63.5\n", "+0\t\tx\t\t187.5\t-63.5\n", "+0\tx 187.5 -63.5\n"});
  expect_same(gains, "a 5 30\n", {"antenna\tchannel\tgain\t\tphase\na\t5\t\t30\t0\n", "a\t\t5\t30\t0\n"});
  expect_same(layout, "a 1 2 3\n", {"name east north up\na\t1\t2\t3\n"});
  expect_refused(layout, "one kind of separator", {"name    east\tnorth\tup\na\t1\t2\t3\n"});
}

TEST(Tables, ACellMayHaveWhatASpreadsheetAdds) {
  expect_same(layout, "a 1.5 2 0\n", {"a,1.5 m,2 m,0 m\n"});
  expect_same(gains, "a 5 2\n", {"a,5.0,2.0\n"});
  expect_refused(layout, "not a number", {"a,1.5 km,2,0\n", "a,1.5 mm,2,0\n"});
}

TEST(Tables, ADecimalCommaIsReadWhereItCannotDivideThousands) {
  expect_same(layout, "a 100.5 1.234 0\n", {"a;100,5;1,234;0\n", "name\te\tn\tu\na\t100,5\t1,234\t0\n"});
  expect_refused(layout, "no comma", {"a;1,234;20;1\n", "a;100,5;20.5;1\n"});
}

// Columns as in the IERS's readme.finals2000A. A leap second falls between the last two days that have values.
TEST(Iers, GivesTheOrientationAtTheStart) {
  const std::string file =
      "161230 57752.00 I  0.100000 0.000031  0.200000 0.000025  I-0.4000000 0.0000042  1.3154 0.0035\r\n"
      "161231 57753.00 I  0.104000 0.000031  0.196000 0.000025  I-0.4040000 0.0000042\r\n"
      "17 1 1 57754.00 P  0.108000 0.000031  0.192000 0.000025  P 0.5920000 0.0000042\r\n"
      "17 1 2 57755.00\r\n";
  const auto at = [](const std::string& text, std::int64_t start) {
    Observation observation = {.start = start};
    orient_by_iers(text, "f", observation);
    return std::array{observation.dut1_s, observation.polar_motion_arcsec[0], observation.polar_motion_arcsec[1]};
  };
  constexpr std::int64_t k2017 = 1483228800;
  constexpr std::int64_t kHour = 3600;
  EXPECT_EQ(at(file, k2017 - 42 * kHour), (std::array{-0.401, 0.101, 0.199}));
  EXPECT_EQ(at(file, k2017 - 12 * kHour), (std::array{-0.406, 0.106, 0.194}));
  for (const std::int64_t start : {k2017 - 49 * kHour, k2017 + kHour})
    EXPECT_THAT([&] { at(file, start); },
                ThrowsMessage<BadInput>(AllOf(HasSubstr("57752 to 57754"), HasSubstr("--start"))));
  EXPECT_THAT([&] { at("<html>", k2017); }, ThrowsMessage<BadInput>(HasSubstr("not the IERS's")));
}

}  // namespace
}  // namespace tidelock::radio
