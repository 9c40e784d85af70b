#include "graph/determinism.hpp"

#include <gmock/gmock.h>

#include "graphs.hpp"
#include "linux/graph/plugin.hpp"

namespace tidelock {
namespace {

using namespace testing;
using Cause = Divergence::Cause;

enum class Flaw { none, skips_a_word, shares_a_global, forgets_its_sum, restores_too_much };

// Counts rounds in eights, and only shows the count when it starts again.
template <Flaw kFlaw>
struct Integrator : Stage {
  explicit Integrator(const Setup& /*setup*/) {}
  void step(const Step& step) override {
    static std::uint32_t global = 0;
    const auto words = step.ports[0].as<std::uint32_t>();
    sum += kFlaw == Flaw::shares_a_global ? ++global : 1;
    std::ranges::fill(words.first(kFlaw == Flaw::skips_a_word && step.round == 5 ? 3 : words.size()),
                      step.round % 8 == 7 ? std::exchange(sum, 0) : 0);
  }
  void state(State& state) override {
    const bool fresh = sum == 0;
    if (kFlaw != Flaw::forgets_its_sum) state(sum);
    if (kFlaw == Flaw::restores_too_much && fresh) state(sum);
  }
  std::uint32_t sum = 0;
};

template <Flaw kFlaw>
std::optional<Divergence> verify() {
  Catalog catalog = built_in_stages();
  catalog.add({{.name = "integrator", .make = make<Integrator<kFlaw>>}}, true);
  graphs::Builder builder;
  const NodeId mix = builder.row(builder.node("input"), 1)[0];
  builder.link(mix, builder.node("integrator"));
  const Graph graph = builder.graph(catalog);
  return try_in_graph(graph, catalog, synthetic_feeds(graph, 1), std::vector<NodeId>{0, 1, 2}, 100).divergence;
}

TEST(Determinism, SoundStagesPass) { EXPECT_FALSE(verify<Flaw::none>()); }

TEST(Determinism, AnUnwrittenByteIsNamed) {
  EXPECT_THAT(verify<Flaw::skips_a_word>(), Optional(FieldsAre(Cause::unwritten, 2, 5, 0, 12)));
}

TEST(Determinism, AGlobalIsCaught) {
  EXPECT_THAT(verify<Flaw::shares_a_global>(), Optional(FieldsAre(Cause::unrepeatable, 2, 7, 0, 0)));
}

TEST(Determinism, StateThatDoesNotSurviveARestoreIsCaught) {
  EXPECT_THAT(verify<Flaw::forgets_its_sum>(), Optional(FieldsAre(Cause::lost_state, 2, 7, 0, 0)));
  EXPECT_THAT(verify<Flaw::restores_too_much>(), Optional(FieldsAre(Cause::lost_state, 2, 1, 0, 0)));
}

// Writes its round's number, which it keeps for itself.
enum class Slip { none, counts_steps, skips_the_last_frame, stops_at_sixty };
template <Slip kSlip>
struct Batcher : Stage {
  explicit Batcher(const Setup& /*setup*/) {}
  void step(const Step& step) override {
    std::size_t rounds = kSlip == Slip::stops_at_sixty ? std::min<std::size_t>(step.rounds, 60) : step.rounds;
    if (kSlip == Slip::skips_the_last_frame && rounds > 1) --rounds;
    for (std::size_t i = 0; i < rounds; ++i) std::ranges::fill(step.ports[0].later(i).as<Round>(), next + i);
    next += kSlip == Slip::counts_steps ? 1 : step.rounds;
  }
  void state(State& state) override { state(next); }
  Round next = 0;
};

template <Slip kSlip>
std::optional<Cause> verify_grouping() {
  Catalog catalog = built_in_stages();
  catalog.add({{.name = "batcher", .make = make<Batcher<kSlip>>, .most_rounds = 64}}, true);
  graphs::Builder builder;
  const NodeId feed = builder.node("input");
  builder.link(feed, builder.node("batcher"));
  const auto found = try_on_noise(builder.graph(catalog), catalog, 1, 1, 300).divergence;
  return found ? std::optional(found->cause) : std::nullopt;
}

TEST(Determinism, BitsThatDependOnHowRoundsAreGroupedAreCaught) {
  EXPECT_FALSE(verify_grouping<Slip::none>());
  EXPECT_EQ(verify_grouping<Slip::counts_steps>(), Cause::grouping);
  EXPECT_EQ(verify_grouping<Slip::skips_the_last_frame>(), Cause::grouping);
  EXPECT_EQ(verify_grouping<Slip::stops_at_sixty>(), Cause::grouping);
}

TEST(Determinism, PluginCodeThatChangedIsNeverLoaded) {
  Catalog catalog;
  const Plugin plugin{"mine.so", "another hash", Buffer(std::string("code"))};
  EXPECT_THAT([&] { load_plugin(plugin, catalog); }, ThrowsMessage<BadInput>(HasSubstr("recorded hash")));
}

}  // namespace
}  // namespace tidelock
