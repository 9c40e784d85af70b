#include "radio/correlator/layout_file.hpp"

#include <gmock/gmock.h>

#include "core/error.hpp"
#include "radio/correlator/source_template.hpp"

namespace tidelock::radio {
namespace {

using testing::DoubleNear;
using testing::HasSubstr;
using testing::Pointwise;
using testing::ThrowsMessage;

TEST(LayoutFile, IsTheSameHoweverItWasSaved) {
  for (const char* text : {
           "a 0 0 0\nb 100.5 -20 1\n",
           "\uFEFF# name east north up\r\na 0 0 0\r\nb 100.5 -20 1",
           "# name e n u\ra\t0\t0\t0\rb\t100.5\t\u221220\u00A0\t1\r",
           "a, 0, 0, 0,,\n,,,,,\nb, 100.5, -20, +1,,\n",
           "\"Name\";\"East (m)\";\"North (m)\";\"Up (m)\"\n\"a\";0;0;0\n\"b\";\"100.5\";-20;1\n",
           "Name Number BeamID E N U\n\na 0 0 0 0 0\nb 1 0 100.5 -20 1\n",
           "north [m] east [m] height [m] antenna\n0 0 0 a\n-20 1.005e2 1 b\n",
           ",name,east_m,north_m,up_m,note\n0,a,0,0,0,\n1,b,100.5,-20,1,\"new, and tall\"\n",
       }) {
    const Layout layout = parse_layout(text, "f").antennas;
    ASSERT_EQ(layout.size(), 2U) << text;
    EXPECT_EQ(layout[0].name + layout[1].name, "ab") << text;
    EXPECT_EQ(layout[1].position, (Vector{100.5, -20, 1})) << text;
  }
}

TEST(LayoutFile, DelaysAndRatesAreReadInTheirUnitsForOnePolarisationOrBoth) {
  const auto late = [](const std::string& titles, const std::string& cells) {
    return parse_layout("name,east_m,north_m,up_m," + titles + "\na,0,0,0," + cells + "\n", "f").antennas[0].late;
  };
  for (const auto& [title, cell] :
       {std::pair{"delay_s", "-2.5e-7"}, {"Delay (ns)", "-250"}, {"delay [\u00B5s]", "-.25"}}) {
    for (const SignalDelay& each : late(title, cell)) EXPECT_DOUBLE_EQ(each.delay_s, -2.5e-7) << title;
  }
  const auto [x, y] = late("delay_x_ns,delay_y_ps,Rate (ps/s)", "3,4,5");
  EXPECT_DOUBLE_EQ(x.delay_s, 3e-9);
  EXPECT_DOUBLE_EQ(y.delay_s, 4e-12);
  EXPECT_DOUBLE_EQ(x.rate, 5e-12);
  EXPECT_EQ(x.rate, y.rate);
  for (const char* title : {"delay", "delay_m", "cable_delay_ns", "rate", "delay_x", "delay_s", "rate_s_s"})
    EXPECT_THROW(late(title, "12"), BadInput) << title;
  for (const char* titles : {"delay_ns,delay_x_ns", "delay_ns,delay_ps"}) EXPECT_THROW(late(titles, "1,2"), BadInput);
  EXPECT_THROW(late("delay_ns,diameter_m", ",2"), BadInput);
}

// At latitude and longitude 0, X is up, Y east and Z north.
TEST(LayoutFile, OtherFramesAreTurnedToEastNorthAndUp) {
  for (const char* text : {
           "a 6378137 0 0\nb 6378138 100 -20\n",
           "name,number,x,y,z\na,0,6378137,0,0\nb,1,6378138,100,-20\n",
           "names,numbers,x,y,z\na,0,0,0,0\nb,1,1,100,-20\n",
           "# observatory=VLA\n# coordsys=XYZ\n6378137 0 0 25. a\n6378138 100 -20 25. b\n",
           "# coordsys=LOC (local tangent plane)\n# x y z diam pad#\n0 0 0 12. a\n100 -20 1 12. b\n",
           "6378137 0 0 13.5 a ALT-AZ\n6378138 100 -20 13.5 b ALT-AZ\n",
           "name lon lat alt\na 0 0 0\nb 0.000898315E 0:00:00.65115S 1\n",
       }) {
    const Layout layout = parse_layout(text, "f", Site{}).antennas;
    EXPECT_EQ(layout.at(1).name, "b") << text;
    EXPECT_THAT(layout.at(1).position, Pointwise(DoubleNear(1e-3), Vector{100, -20, 1})) << text;
  }
}

TEST(LayoutFile, GivesTheSiteTheTelescopeAndTheDishesIfItHasThem) {
  const LayoutFile file = parse_layout("# observatory=VLA\n# coordsys=XYZ\n50 6378237 0 25\n-50 6378237 0 12\n", "f");
  EXPECT_EQ(file.site.value_or(Site{}).longitude_deg, 90);
  EXPECT_EQ(file.site.value_or(Site{}).height_m, 100);
  EXPECT_EQ(file.telescope, "VLA");
  EXPECT_THAT(file.dishes_m, testing::ElementsAre(25, 12));
}

TEST(LayoutFile, WhatCouldBeMisreadIsRefusedByName) {
  for (const auto& refusal : std::vector<std::pair<std::string, std::string>>{
           {"a -30.711 21.444 1035\nb -30.710 21.445 1035\n", "--layout-frame"},
           {"a 116.67 -26.70 0\nb 116.68 -26.71 0\n", "--layout-frame"},
           {"ef 50.52 6.88 417\nhh -25.89 27.69 1416\n", "--layout-frame"},
           {"a 542500 6602400 1035\nb 543500 6604400 1040\n", "--layout-frame"},
           {"a -71 475 68\nb -300 202 -207\n", "the ground would rise"},
           {"name x y z\na 0 0 0\nb 100 0 0\n", "--layout-frame"},
           {"# name x y z\na 0 0 0\nb 100 0 0\n", "--layout-frame"},
           {"name,number,x,y,z\na,0,0,0,0\nb,1,1,100,-20\n", "--site"},
           {"# coordsys=LOC\n0 0 0 12 a\n", "--site"},
           {"# coordsys=UTM\n627801 7453100 5029 12 a\n", "coordsys=UTM"},
           {"name,east (km),north (km),up (km)\na,1,2,0\n", "in metres"},
           {"name id e n u\na 1 2 0\n", "f:2: this line has 4 values"},
           {"a nan 0 0\n", "no distance"},
           {"a 0 0 0\na 50 0 0\n", "f:2: a is listed twice"},
           {"a 0 0 0\nb 50 0 0\nTotal 50 0 0\n", "f:3: 'Total' looks like a spreadsheet's summary"},
           {"a$(b) 0 0 0\n", "no name for an antenna"},
           {std::string("\xFF\xFE\x61\0", 4), "UTF-16"},
           {"# nothing\n", "no antennas"},
       }) {
    EXPECT_THAT([&] { parse_layout(refusal.first, "f"); }, ThrowsMessage<BadInput>(HasSubstr(refusal.second)))
        << refusal.first;
  }
  EXPECT_THAT([] { parse_layout("a 6378137 0 0\nb 6378138 100 -20\n", "f", Site{-30}); },
              ThrowsMessage<BadInput>(HasSubstr("km from --site")));
}

TEST(LayoutFile, AHeaderBehindAHashNamesTheColumns) {
  for (const char* text : {
           "# name north east up\na 0 0 0\nb -20 100.5 1\n",
           "# Surveyed in May\n## name N (m) E (m) U (m)\n# ----\na 0 0 0\nb -20 100.5 1\n",
           "#up,east,north,name\n0,0,0,a\n1,100.5,-20,b\n",
       }) {
    const Layout layout = parse_layout(text, "f").antennas;
    EXPECT_EQ(layout.at(1).name, "b") << text;
    EXPECT_EQ(layout.at(1).position, (Vector{100.5, -20, 1})) << text;
  }
  for (const char* text : {"# name east(km) north(km) up(km)\na 0 0 0\n", "# north east up\na 0 0 0\n"})
    EXPECT_THAT([&] { parse_layout(text, "f"); }, ThrowsMessage<BadInput>(HasSubstr("another order or unit")));
}

TEST(LayoutFile, AFirstColumnOfNumbersIsReadOnlyIfItCanMeanOneThing) {
  for (const char* text : {
           "12.5 -30.25 0.4 13.5\n110.5 45.5 0.9 13.5\n",
           "0 0 0 12\n100 20 1 12\n40 -70 0 25\n",
           "5109224 2006790 -3239100 13\n5109237 2006805 -3239069 13\n",
           "1 0 0 2 new\n2 100 20 3 old\n",
           "11 0 0 0 new\n21 100 2 0 old\n",
       }) {
    EXPECT_THAT([&] { parse_layout(text, "f"); }, ThrowsMessage<BadInput>(HasSubstr("its first column"))) << text;
  }
  for (const char* text :
       {"1 0 0 1\n2 100 0 1\n", "7 0 0 0\n2 100 0 1\n", "11 0 90 1\n2 100 0 1\n", "1a 0 0 1\n2 100 0 1\n"}) {
    const Layout layout = parse_layout(text, "f").antennas;
    EXPECT_EQ(layout.at(1).name, "2") << text;
    EXPECT_EQ(layout.at(1).position, (Vector{100, 0, 1})) << text;
  }
}

TEST(LayoutFile, AMapGridIsRefusedWhateverItsTitles) {
  for (const char* text : {
           "name,east,north,height\na,541000.5,6601000.5,1052.6\nb,541015.1,6601000.5,1052.6\n",
           "name e n u\na 441000 6601000 1052\nb 561000 6701000 1100\n",
           "# name east north up\na 541000 6601000 1052\n",
           "# coordsys=LOC\n541000 6601000 1052 12 a\n541100 6601000 1052 12 b\n",
       }) {
    EXPECT_THAT(
        [&] {
          parse_layout(text, "f", Site{-30, 21});
        },
        ThrowsMessage<BadInput>(HasSubstr("map grid")))
        << text;
  }
}

// At longitude 30, east is (-0.5, 0.866, 0) on the ITRF's axes.
TEST(LayoutFile, ARowThatIsLevelOnTheItrfsAxesTooNeedsItsFrame) {
  const Site site = {-30, 30};
  const std::string row = "a 0 0 0\nb -50 86.6025 0\n";
  EXPECT_THAT([&] { parse_layout(row, "f", site); }, ThrowsMessage<BadInput>(HasSubstr("the ITRF's axes")));
  EXPECT_THAT(parse_layout(row, "f", site, LayoutFrame::itrf_offsets).antennas.at(1).position,
              Pointwise(DoubleNear(1e-3), Vector{100, 0, 0}));
  EXPECT_EQ(parse_layout("a 0 0 0\nb 100 0 0\n", "f", site).antennas.at(1).position, (Vector{100, 0, 0}));
}

TEST(LayoutFile, ADeclaredFrameIsBelieved) {
  const std::string text = "a 30 21 0\nb 30.001 21 0\n";
  EXPECT_EQ(parse_layout(text, "f", {}, LayoutFrame::enu).antennas[1].position, (Vector{30.001, 21, 0}));
  EXPECT_NEAR(parse_layout(text, "f", Site{30, 21}, LayoutFrame::wgs84).antennas[1].position[1], 110.85, 0.01);
}

TEST(LayoutFile, ItsColumnsFillInASourcesCommand) {
  const std::string pattern = "receive {address} {station} {input} ${name} {node} { print }";
  for (const char* text : {"a 0 0 0 station=Ef address_x=239.0.0.1:7148 address_y=239.0.0.8+7:7148\n",
                           "name,e,n,u,Station,address\na,0,0,0,Ef,239.0.0.8+7:7148\n"}) {
    EXPECT_EQ(source_of_input(pattern, 1, 2, parse_layout(text, "f").antennas[0]),
              "receive 239.0.0.8+7:7148 Ef 1 ${name} {node} { print }");
  }
  for (const char* text : {"a 0 0 0\n", "a 0 0 0 station=$(true)\n"})
    EXPECT_THROW(source_of_input("{station}", 0, 1, parse_layout(text, "f").antennas[0]), BadInput) << text;
  for (const char* unknown : {"{adress}", "{239.10.0.1+station}"})
    EXPECT_THROW(source_of_input(unknown, 0, 1, parse_layout("a 0 0 0 station=1\n", "f").antennas[0]), BadInput);
}

}  // namespace
}  // namespace tidelock::radio
