#include "graph/graph_file.hpp"

#include <gmock/gmock.h>

namespace tidelock {
namespace {

using namespace testing;

constexpr std::string_view kGood = R"(rate = 100
[defaults]
frame = 64
[[node]]
name = "dish"
stage = "input"
[[node]]
name = "sum"
stage = "mix"
params = { seed = 2 }
[[output]]
name = "out"
from = "sum"
frame = 8
[[link]]
from = "dish"
to = "sum"
delay = 3
[[link]]
to = "sum"
from = "sum"
bound = 40
)";

Graph parse(std::string_view old = "", std::string_view replacement = "") {
  std::string text(kGood);
  return parse_graph(text.replace(text.find(old), old.size(), replacement), "g.toml", built_in_stages());
}

TEST(GraphFile, DefaultsFillWhatIsLeftOut) {
  const Graph graph = parse();
  EXPECT_THAT(graph.links[0], FieldsAre(0, 1, 3, 64, 64));
  EXPECT_THAT(graph.links[1], FieldsAre(1, 1, 32, 40, 64));
  EXPECT_THAT(graph.feeds, ElementsAre(FieldsAre("dish", 0, 64)));
  EXPECT_EQ(setup_of(graph, 1).get("pages"), 1);
  EXPECT_EQ(graph.rate, 100);
  EXPECT_EQ(parse("rate = 100", "").rate, 0);
}

TEST(GraphFile, SaysWhetherASourceIsAReceiver) {
  const auto with = [](const std::string& lines) { return parse("\"input\"", "\"input\"\n" + lines).sources.at(0); };
  EXPECT_THAT(with("receiver = 'mine'\nstandby = true"), FieldsAre("mine", true, SourceKind::receiver));
  EXPECT_THAT(with("source = 'mine'"), FieldsAre("mine", false, SourceKind::command));
  EXPECT_THAT(with("source = 'tidelock receive --listen 239.1.1.1:1'"), FieldsAre(_, true, SourceKind::receiver));
  EXPECT_THROW(with("receiver = 'mine'\nsource = 'mine'"), BadInput);
  EXPECT_THROW(with("receiver = 'mine {from}'"), BadInput);
}

TEST(GraphFile, ListsOfNamesLinkEachToEachReaderByReader) {
  constexpr std::string_view kLink = "to = \"sum\"\nfrom = \"sum\"\nbound = 40";
  const Graph graph = parse(kLink, R"(from = ["sum", "dish"]
to = ["other", "sum"]
[[node]]
name = "other"
stage = "mix"
params = { seed = 3 })");
  EXPECT_THAT(graph.links, ElementsAre(_, FieldsAre(1, 2, 32, 64, 64), FieldsAre(0, 2, 32, 64, 64),
                                       FieldsAre(1, 1, 32, 64, 64), FieldsAre(0, 1, 32, 64, 64)));
  const auto refusal = [&](const std::string& names) {
    return [=] { parse(kLink, "from = [" + names + "]\nto = [" + names + "]"); };
  };
  EXPECT_THAT(refusal(""), ThrowsMessage<BadInput>(HasSubstr("g.toml:20: 'from' is an empty list")));
  EXPECT_THAT(refusal("'sum', 'sun'"), ThrowsMessage<BadInput>(HasSubstr("no node named 'sun'")));
  std::string many;
  for (int i = 0; i < 1500; ++i) many += "'sum',";
  EXPECT_THAT(refusal(many), ThrowsMessage<BadInput>(HasSubstr("over 2200000 links")));
}

TEST(GraphFile, LinksComeBeforeOutputsAmongANodesPorts) {
  EXPECT_THAT(setup_of(parse(), 1).port_bytes, ElementsAre(64, 8));
}

TEST(GraphFile, EachMistakeIsRefusedWithItsLineAndARemedy) {
  const std::vector<std::array<const char*, 3>> mistakes{
      {"rate = 100", "rate = 0", "1: .*above 0.*"},
      {"rate = 100", "rate = nan", "1: .*above 0.*"},
      {"rate = 100", "rtae = 100", "1: .*did you mean 'rate'."},
      {"rate = 100", "plugins = 'a.so'", "1: .*write plugins = .*"},
      {"[defaults]", "[defaults", "2: .*correct the TOML.*"},
      {"[defaults]", "[[defaults]]", "2: .*not a table.*"},
      {"frame = 64", "frame = 66", "3: .*use 64 or 68"},
      {"frame = 64", "frame = 64.0", "3: .*use a whole number"},
      {"stage = \"input\"", "", "4: 'stage' is missing.*"},
      {"\"dish\"", "\"../dish\"", "5: .*letters, digits.*"},
      {"\"input\"", "\"fft\"", "6: .*use one of: .*mix.*"},
      {"name = \"sum\"", "name = \"dish\"", "8: .*rename.*"},
      {"params = { seed = 2 }", "", "7: 'seed' is missing.*"},
      {"seed = 2", "seed = 4294967296", "10: .*use 0 to 4294967295"},
      {"seed = 2", "seed = 2, page = 1", "10: .*did you mean 'pages'."},
      {"[[output]]", "[output]", R"(11: .*start each with \[\[output]])"},
      {"from = \"sum\"", "from = \"dish\"", "14: feed 'dish' has ports of 64 and 8 bytes.*"},
      {"frame = 8", "delay = 8", "14: unknown key 'delay'.*"},
      {"frame = 8", "[[output]]\nname = 'out'\nfrom = 'sum'", "15: .*already an output.*"},
      {"from = \"dish\"", "from = \"dsih\"", "16: .*did you mean 'dish'."},
      {"to = \"sum\"", "to = \"dish\"", "17: .*takes no links in.*"},
      {"delay = 3", "delay = 0", "18: .*out of range.*"},
      {"delay = 3", "delay = 64", "18: .*set bound = 128"},
      {"bound = 40", "bound = 32", "22: delay 32 is not below bound 32.*"},
      {"bound = 40", "bound = 5000\nframe = 1048576", "22: .*lower the bound to 4096 or less"},
      {"[[output]]\nname = \"out\"\nfrom = \"sum\"\nframe = 8", "", "1: the graph saves nothing.*"},
  };
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { parse(mistake[0], mistake[1]); },
                ThrowsMessage<BadInput>(MatchesRegex(std::string("g.toml:") + mistake[2])));
  }
}

TEST(GraphFile, AKeyOfEndlessDottedPartsIsRefusedButDotsInQuotesAreFree) {
  for (const char* part : {"a.", R"("=,\"#" . )", R"('\'.)"}) {
    std::string key;
    for (int i = 0; i < 200'000; ++i) key += part;
    for (const std::string& line : {key + "a = 1", "[" + key + "a]", R"(x = { y = """""a""""", )" + key + "a = 1 }"}) {
      EXPECT_THAT([&] { parse("frame = 64", line); }, ThrowsMessage<BadInput>(HasSubstr("g.toml:3: a key")));
    }
  }
  EXPECT_EQ(parse("rate = 100", "rate = 1.5 # it's . . . . . . . . . .").rate, 1.5);
  EXPECT_THAT([] { parse("input", ".........."); }, ThrowsMessage<BadInput>(Not(HasSubstr("dots"))));
}

TEST(GraphFile, AStageDeclaresItsParametersAndItsPorts) {
  Catalog catalog;
  catalog.add({{.name = "filter",
                .ports = {1, 1},
                .params = {{"taps", Kind::reals}, {"gain", Kind::real}},
                .make = built_in_stages().find("input")->make}},
              true);
  const std::string text =
      "node = [{name = 'f', stage = 'filter', params = {taps = [1, 0.5], gain = 2}}]\n"
      "[[output]]\nname = 'a'\nfrom = 'f'\n";
  const NodeSpec node = parse_graph(text, "g.toml", catalog).nodes[0];
  EXPECT_EQ(node.params.at("taps"), Value(std::vector{1.0, 0.5}));
  EXPECT_EQ(node.params.at("gain"), Value(2.0));
  EXPECT_TRUE(node.from_plugin);
  EXPECT_THAT([&] { parse_graph(text + "[[output]]\nname = 'b'\nfrom = 'f'", "g.toml", catalog); },
              ThrowsMessage<BadInput>(HasSubstr("g.toml:1: 'f' has 2 ports, but stage 'filter' takes exactly 1")));
}

// Two paths from a source to a stage that must know its lag, with the first link's delay and the tail of the file
// given.
Graph parse_lagged(int first_delay, const std::string& tail) {
  Catalog catalog = built_in_stages();
  catalog.add({{.name = "timed", .params = {lag_parameter()}, .make = catalog.find("input")->make}}, true);
  return parse_graph(R"(node = [{name = "a", stage = "noise"}, {name = "b", stage = "mix", params = {seed = 2}},
                                {name = "c", stage = "timed"}]
                        output = [{name = "out", from = "c"}]
                        link = [{from = "a", to = "b"}, {from = "b", to = "c"}, {from = "a", to = "b", delay = )" +
                         std::to_string(first_delay) + "}]\n[defaults.params]\nseed = 1\n" + tail,
                     "g.toml", catalog);
}

TEST(GraphFile, SharedParametersGoToTheNodesThatTakeThemAndSetNone) {
  const Graph graph = parse_lagged(32, "lag = 64");
  EXPECT_EQ(setup_of(graph, 0).get("seed"), 1);
  EXPECT_EQ(setup_of(graph, 1).get("seed"), 2);
  EXPECT_FALSE(graph.nodes[2].params.contains("seed"));
  EXPECT_THAT([] { parse_lagged(32, "lag = 64\nsede = 1"); },
              testing::ThrowsMessage<BadInput>(testing::StartsWith("g.toml:8: unknown key 'sede'")));
}

TEST(GraphFile, ALagMustBeWhatEveryPathAddsUpTo) {
  EXPECT_THAT([] { parse_lagged(32, "lag = 32"); },
              testing::ThrowsMessage<BadInput>(testing::EndsWith("set lag = 64")));
  EXPECT_THAT([] { parse_lagged(33, "lag = 64"); },
              testing::ThrowsMessage<BadInput>(testing::StartsWith("g.toml:1: paths to 'b'")));
}

}  // namespace
}  // namespace tidelock
