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

TEST(Determinism, PluginCodeThatChangedIsNeverLoaded) {
  Catalog catalog;
  const Plugin plugin{"mine.so", "another hash", Buffer(std::string("code"))};
  EXPECT_THAT([&] { load_plugin(plugin, catalog); }, ThrowsMessage<BadInput>(HasSubstr("recorded hash")));
}

}  // namespace
}  // namespace tidelock
