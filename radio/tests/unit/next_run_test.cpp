// Between runs, antennas go by name, channels by frequency, and a delay's rate by its epoch.
#include <gmock/gmock.h>

#include <random>

#include "graph/graph_file.hpp"
#include "graph/reference_run.hpp"
#include "radio/correlator/dada.hpp"
#include "radio/correlator/earlier_orders.hpp"
#include "radio/correlator/first_orders.hpp"
#include "radio/correlator/integrations.hpp"
#include "radio/correlator/recording.hpp"
#include "radio/correlator/redesign.hpp"
#include "radio/correlator/shared_input.hpp"
#include "radio/stages/radio.hpp"

namespace tidelock::radio {
namespace {
namespace next_run {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr double kChannelHz = 16e3;

// An antenna for each letter. A round lasts 1 ms.
Design array(const std::string& letters = "ab") {
  Design design = {
      .channels = 8, .frame_bytes = 256, .integration = 8, .scan_step = 1, .spare_delay = 2, .control = true};
  for (const char letter : letters) design.layout.push_back({{letter}, {3.0 * (letter - 'a'), 0, 0}});
  design.observation.bandwidth_hz = 128e3;
  static const std::vector<double> kEphemeris = (complete(design, 1), design.observation.ephemeris);
  design.observation.ephemeris = kEphemeris;
  complete(design);
  return design;
}

Graph parsed(const std::string& text) { return parse_graph(text, "graph", built_in_stages()); }

Order::ReadFile reading(const std::string& text) {
  return [text](const std::string&) { return text; };
}

Graph written(Design design, const std::string& file = "", Lasting lasting = Lasting::until_replaced) {
  obey_from_the_start("file", reading(file), lasting, design);
  return parsed(write_graph(design));
}

// One in each round, from round 0.
LoggedOrders logged(const Graph& graph, const std::string& lines) {
  LoggedOrders orders;
  for_each_line(lines, "orders", [&](Words words) {
    for (const ControlFrame& frame : Order::parse(words, Correlator::in(graph), {}).frames)
      orders.push_back({orders.size(), frame});
  });
  return orders;
}

Graph heir(const Graph& old, const std::string& lines, Graph graph, Round begins = 20) {
  set_inherited_lists(graph, inherit_orders(old, logged(old, lines), begins, graph));
  return graph;
}

std::string in_force(const Graph& graph, const std::string& lines = "") {
  const LoggedOrders orders = logged(graph, lines);
  return fmt::format(
      "{}", fmt::join(corrections_in_force(graph, lines.empty() ? nullptr : &orders, 20, stated_in(graph)), ""));
}

template <class Attempt>
std::string refusal_of(Attempt attempt) {
  try {
    attempt();
    return "";
  } catch (const BadInput& error) {
    return error.what();
  }
}

// Integration 4. Each antenna has noise of its own, whatever its place in the layout.
std::vector<std::byte> sums(const Graph& graph) {
  ReferenceRun run(graph, built_in_stages(), [&](LogId feed, Round round, std::span<std::byte> frame) {
    const std::string& name = graph.log(feed).name;
    std::minstd_rand random(256 * round + name[0]);
    for (std::byte& part : frame) part = static_cast<std::byte>(name == "control" ? 0 : random() % 41 - 20);
  });
  const auto correlator = Correlator::in(graph);
  Integrations integrations(correlator);
  for (int count = 0;;) {
    run.step();
    const Integration* integration = integrations.add(run.output(0));
    if (integration == nullptr || count++ < 4) continue;
    const auto bytes = std::as_bytes(std::span(integration->visibilities));
    return {bytes.begin(), bytes.end()};
  }
}

// Bug: 4600
TEST(NextRun, HasTheHostsAntennasOnEachBoardThatItReads) {
  const auto on_boards = [](const std::string& letters) {
    Design design = array(letters);
    design.boarding.inputs = 2;
    return written(design);
  };
  const Graph host = on_boards("abcd");
  for (const auto& [letters, said] : std::map<std::string, std::string>{
           {"cd", "board0 has the samples of a, b"}, {"abdc", "takes them for d, c"}, {"abce", "board1"}})
    EXPECT_THAT(refusal_of([&, &own = letters] { check_shared_input(on_boards(own), host); }), HasSubstr(said));
  for (const char* letters : {"ab", "abcd", "abcdef"}) EXPECT_NO_THROW(check_shared_input(on_boards(letters), host));
}

// Bug: 4633
TEST(NextRun, RecordsEachAntennaFromItsOwnStream) {
  struct Row {
    std::string letters;
    std::string source;
    std::size_t board_inputs;
    std::string said;
  };
  const std::string counted = "listen {239.1.0.1+input}";
  for (const Row& row : std::vector<Row>{{"acd", counted, 1, "gives c the stream that b has"},
                                         {"abxcd", counted, 1, "gives x the stream that c has"},
                                         {"cd", "listen {239.1.0.1+board}", 2, "gives c the stream that a has"},
                                         {"abc", counted, 1, ""},
                                         {"abcde", counted, 1, ""},
                                         {"axcd", counted, 1, ""},
                                         {"acd", "listen {address}", 1, ""},
                                         {"cd", "listen {address}", 2, ""},
                                         {"xacd", "listen {node}", 1, ""}}) {
    const auto recording = [&](const std::string& letters, const char* more) {
      Design design = array(letters);
      for (Station& antenna : design.layout) antenna.columns["address"] = "host-" + antenna.name;
      design.control = false;
      design.source = row.source + more;
      design.boarding.inputs = row.board_inputs;
      return parsed(write_recording(design));
    };
    const std::string said =
        refusal_of([&] { check_shared_input(recording(row.letters, " --new"), recording("abcd", "")); });
    EXPECT_TRUE(row.said.empty() ? said.empty() : said.find(row.said) != said.npos) << row.letters << ": " << said;
  }
}

// Bug: 4608
TEST(UserStages, AreToldTheFrequencyOfTheirOwnBand) {
  Design design = array();
  design.higher_bands_hz = {170e6};
  design.voltage_stages = design.spectrum_stages = {{{.name = "notch", .params = {{"frequency", Kind::real}}}}};
  const std::string text = write_graph(design);
  for (const std::string place : {"voltages", "spectra"})
    EXPECT_THAT(text, HasSubstr(place + "0_b_band1\"\nstage = \"notch\"\nparams = { frequency = 170000000 }"));
}

// Bug: 4523
TEST(Dada, HasTheKeysThatDspsrNeeds) {
  Design design = array();
  design.telescope = "Big Ear";
  EXPECT_THAT(dada_header(Correlator::in(written(design)), 0, {0, 1}), HasSubstr("\nTELESCOPE Big_Ear\nSOURCE "));
}

// Bug: 4623
TEST(MadeSpectra, ThatTheAntennaClippedAreSaturatedAtAnyGain) {
  Design design = array();
  design.is_channelised = true;
  const Graph graph = written(design, "correct all gain=0.2");
  ReferenceRun run(graph, built_in_stages(), [](LogId feed, Round, std::span<std::byte> frame) {
    std::ranges::fill(frame, static_cast<std::byte>(feed == 0 ? 0 : 126));
    if (feed == 1) frame[0] = std::byte{127}, frame[3] = std::byte{256 - 127};
  });
  const auto correlator = Correlator::in(graph);
  Integrations integrations(correlator);
  const Integration* first = nullptr;
  while (first == nullptr) run.step(), first = integrations.add(run.output(0));
  const auto weight = [&](std::size_t channel) { return first->at(channel, 0, 1).weight; };
  EXPECT_THAT((std::array{weight(0), weight(1), weight(2)}), ElementsAre(8 * 15, 8 * 15, 8 * 16));
}

// Bug: 4601
TEST(NextRun, KeepsTheScansThatTheOldOneNeverPlanned) {
  const auto planning = [](const std::string& schedule) {
    Design design = array();
    design.scans = parse_schedule("+0 first 10 -30\n" + schedule, "schedule", design.clock());
    return written(design);
  };
  const auto fields = [&](const std::string& orders, const std::string& schedule) {
    const Graph graph = heir(planning("+3 old 20 -30"), orders, planning(schedule));
    const auto label = setup_of(graph, graph.outputs[0].node);
    Schedule followed(label);
    catch_up(followed, orders_of(label));
    std::string names;
    for (Round round = 1000; round <= 5000; round += 1000) names += fmt::format("{} ", field_name(followed.at(round)));
    return names;
  };
  const std::string orders = "scan +1 early 30 -30\nscan +5 late 40 -30\ncancel +2";
  EXPECT_EQ(fields(orders, "+3 old 20 -30"), "early early early early early ");
  EXPECT_EQ(fields(orders, "+4 new 50 -30"), "early early early new new ");
  EXPECT_EQ(fields("cancel +3", "+2 new 50 -30\n+3 old 20 -30"), "first new new new new ");
  EXPECT_EQ(fields("scan +4 late 40 -30", "+4 new 50 -30"), "first first first new new ");
  EXPECT_THAT(refusal_of([&] { fields(orders, "+3 old 20 -30\n+4 new 50 -30"); }),
              HasSubstr("'old', which was cancelled"));
}

// Bug: 4618
TEST(NextRun, IsRefusedGainsThatFallBetweenItsChannels) {
  Design tuned = array();
  tuned.observation.frequency_hz += kChannelHz / 2;
  EXPECT_THAT(refusal_of([&] { heir(written(array()), "correct a channels=5 gain=0", written(tuned)); }),
              HasSubstr("other channels"));
  tuned.observation.frequency_hz += 8 * kChannelHz;
  EXPECT_EQ(in_force(heir(written(array()), "correct a channels=5 gain=0", written(tuned))), "");
  EXPECT_THAT(refusal_of([&] { written(tuned, in_force(written(array(), "correct a channels=5 gain=0"))); }),
              HasSubstr("another tuning"));
}

// Bug: 4621
TEST(NextRun, IsRefusedADelayThatItsRingsCannotHold) {
  Design roomy = array();
  roomy.spare_delay = 100;
  const Graph old = written(roomy);
  const Graph next = written(array());
  const std::string order = "correct b delay=5e-4\n";
  EXPECT_THAT(refusal_of([&] { heir(old, order, next); }), HasSubstr("b can be delayed by at most"));
  const auto orders = [&] { return logged(old, order); };
  EXPECT_THAT(refusal_of([&] { check_replay(old, 0, orders, next); }), HasSubstr("--spare-delay"));
  EXPECT_NO_THROW(heir(old, order + "correct all delay=0", next));
  EXPECT_NO_THROW(heir(old, order, old));
}

// Bug: 4603
// Bug: 3003
TEST(Replay, IsRefusedAGraphThatWouldLackWhatTheRunHad) {
  Design deaf = array();
  deaf.control = false;
  const Graph night = written(array(), "correct b phase=40");
  const auto said = [&](const std::string& orders, const Graph& graph) {
    const auto all = [&] { return logged(night, orders); };
    return refusal_of([&] { check_replay(night, 0, all, graph); });
  };
  EXPECT_THAT(said("scan now idle", written(deaf, "correct b phase=40")), HasSubstr("--control"));
  EXPECT_EQ(said("", written(deaf, "correct b phase=0")), "");
  for (const Design& design : {deaf, array()}) {
    EXPECT_THAT(said("", written(design)), HasSubstr("began with a phase for b"));
    const auto reset = reading("correct b phase=0");
    EXPECT_EQ(said("", parsed(obey_from_the_start("file", reset, Lasting::throughout, written(design)))), "");
  }
}

// Bug: 4605
TEST(PrintedOrders, HaveWhatWasOrderedBackToItsDefault) {
  Design design = array();
  design.layout[0].late[0] = {2e-9, 5e-11};
  const std::string printed =
      in_force(written(design), "correct a delay=0 rate=0\ncorrect b gain=1 phase=0\ncorrect b channels=2 gain=1");
  EXPECT_EQ(printed,
            "correct a delay=0 rate=0\ncorrect b gain=1 phase=0\n"
            "correct b channels=2-2 gain=1 phase=0 hz=149960000,149976000\n");
  EXPECT_EQ(in_force(written(design, printed)), printed);
}

// Bug: 4511
TEST(PrintedOrders, GiveALaterNightTheDelayThatTheRateHasComeTo) {
  Design later = array();
  later.observation.start += 86400;
  const Graph graph = written(later, in_force(written(array()), "correct b from=0 delay=4e-9 rate=1e-12"));
  EXPECT_NEAR(design_in(graph).layout[1].late[0].delay_s, 4e-9 + 86400e-12, 1e-18);
}

// Bug: 4619
TEST(Solution, LeavesFlaggedWhatTheRunBeganWithFlagged) {
  const Graph night = written(array(), "correct b gain=0\ncorrect a channels=5-6 gain=0\ncorrect a channels=6 gain=2");
  const std::string solution = "correct all gain=1.2\ncorrect a channels=0-7 gain=0.9\n";
  const auto right = sums(written(array(), solution + "correct b gain=0\ncorrect a channels=5 gain=0"));
  EXPECT_EQ(sums(written(design_in(night), solution, Lasting::throughout)), right);
  EXPECT_EQ(sums(parsed(obey_from_the_start("file", reading(solution), Lasting::throughout, night))), right);
}

// Bug: 4620
TEST(Solution, CountsTheChannelsOfTheRunThatItIsFor) {
  Design fine = array();
  fine.channels = 32;
  Design design = design_in(written(fine, "correct a channels=8 gain=0"));
  design.channels = 8;
  const Graph coarse = parsed(write_graph(design));
  const std::string solution = "correct b channels=6 gain=0\n";
  const auto right = sums(written(array(), "correct a channels=2 gain=0\n" + solution));
  EXPECT_EQ(sums(written(design_in(coarse), solution, Lasting::throughout)), right);
  EXPECT_EQ(sums(written(array(), in_force(coarse) + solution)), right);
  EXPECT_THAT(refusal_of([&] { obey_from_the_start("file", reading(solution), Lasting::throughout, coarse); }),
              HasSubstr("counts 8 channels"));
}

// Orders are drawn for an array, and each is written again by hand for one with other antennas and another tuning.
// Bug: 4618
TEST(NextRun, GivesTheBytesOfAGraphThatWasWrittenWithTheValuesInForce) {
  for (std::uint32_t seed = 0; seed < 30; ++seed) {
    std::mt19937 random(seed);
    const int bands = 1 + static_cast<int>(random() % 2);
    const int shift = static_cast<int>(random() % 3) * (static_cast<int>(random() % 13) - 6);
    const std::string letters = std::array{"abc", "cab", "cb", "dbac"}[random() % 4];
    const auto tuned = [&](const std::string& antennas, int channels) {
      Design design = array(antennas);
      design.observation.frequency_hz += channels * kChannelHz;
      if (bands == 2) design.higher_bands_hz = {design.observation.frequency_hz + 8 * kChannelHz};
      return design;
    };
    std::string given;
    std::string meant;
    for (int count = 0; count < 10; ++count) {
      const std::string antenna = std::array{"a", "b", "c", "all"}[random() % 4];
      const int first = static_cast<int>(random() % (8 * bands));
      const int last = std::min(8 * bands - 1, first + static_cast<int>(random() % 5));
      const std::array values = {fmt::format("gain={}", 0.5 * static_cast<double>(random() % 4)),
                                 fmt::format("phase={}", 50 * (random() % 3)),
                                 fmt::format("delay={}e-6", random() % 3)};
      const std::size_t kind = random() % 5;
      const auto line = [&](int low, int high) {
        return fmt::format(
            "correct {} {}\n", antenna,
            kind < 3 ? values[kind] : fmt::format("channels={}-{} {} {}", low, high, values[0], values[1]));
      };
      given += line(first, last);
      const int low = std::max(first - shift, 0);
      const int high = std::min(last - shift, 8 * bands - 1);
      if ((antenna == "all" || letters.find(antenna) != letters.npos) && (kind < 3 || low <= high))
        meant += line(low, high);
    }
    // A delay in a file makes the rings longer, and so the sums begin sooner.
    const auto stating = [&](const Design& design, const std::string& file, Lasting lasting) {
      return parsed(obey_from_the_start("file", reading(file), lasting, written(design)));
    };
    const Graph night = written(tuned("abc", 0));
    const Design next = tuned(letters, shift);
    const Graph inherited = heir(night, given, written(next));
    const auto right = sums(stating(next, meant, Lasting::until_replaced));
    EXPECT_EQ(sums(inherited), right) << seed;
    EXPECT_EQ(sums(stating(next, in_force(inherited), Lasting::throughout)), right) << seed;
  }
}

}  // namespace next_run
}  // namespace
}  // namespace tidelock::radio
