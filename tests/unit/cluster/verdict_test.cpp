#include "client/audit_verdict.hpp"

#include <gmock/gmock.h>

#include "coordinator/facts/progress.hpp"
#include "graph/cut.hpp"

namespace tidelock {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

RoundSet set_of(Rounds rounds) {
  RoundSet set;
  set.add(rounds);
  return set;
}

// Two lone nodes, each with an output, audited in two pieces that meet at the end of the fourth stretch.
struct Verdicts : testing::Test {
  static constexpr Round kStride = 100;

  Verdicts() {
    graph.nodes = {{.name = "east"}, {.name = "west"}};
    graph.outputs = {{.name = "left", .node = 0}, {.name = "right", .node = 1}};
    for (const Rounds rounds : {Rounds{0, 400}, Rounds{400, 800}}) {
      Status& piece = pieces.emplace_back();
      piece.nodes = {{"east"}, {"west"}};
      piece.options.stride = kStride;
      piece.options.rerun = {.span = rounds, .cuts = {rounds.first, rounds.first}, .ends = {rounds.end, rounds.end}};
      for (const NodeId id : {0, 1}) {
        Compared& compared = piece.findings.compared;
        compared.outputs[id] = compared.fingerprints[id] = set_of(rounds);
        compared.states[id] = set_of({rounds.first / kStride + 1, rounds.end / kStride + 1});
      }
    }
  }

  Compared& compared(std::size_t piece) { return pieces[piece].findings.compared; }
  Verdict verdict(Rounds span = {0, 800}) const { return verdict_of(graph, span, pieces); }
  void expect_doubt(const Verdict& verdict, const std::string& why) {
    EXPECT_FALSE(verdict.is_identical() || verdict.is_different());
    EXPECT_THAT(verdict.headline(), testing::AllOf(StartsWith("could not tell: "), HasSubstr(why)));
    EXPECT_THAT(verdict.headline() + verdict.grounds(), testing::Not(HasSubstr("identical")));
  }

  Graph graph;
  std::vector<Status> pieces;
};

TEST_F(Verdicts, IdenticalSaysWhatItRestsOn) {
  EXPECT_EQ(verdict().headline(), "identical");
  EXPECT_EQ(verdict().grounds(),
            "compared: 2 outputs, in every round from 0 up to 800\n"
            "compared: the fingerprints of 2 nodes, in every round that they ran\n"
            "compared: every node's state at 8 checkpoints, with the 1 that it went on from\n");
}

TEST_F(Verdicts, OneRoundOfOneOutputThatWasNotComparedLeavesDoubt) {
  compared(1).outputs[1].remove({799, 800});
  expect_doubt(verdict(), "output right was not compared in rounds 799");
}

TEST_F(Verdicts, NothingComparedIsNotIdentical) {
  expect_doubt(verdict({400, 400}), "no round");
  compared(0) = compared(1) = {};
  expect_doubt(verdict(), "output left");
}

TEST_F(Verdicts, ASeamBetweenPiecesNeedsTheStateOfEveryNode) {
  compared(0).states[1].remove({3, 4});
  EXPECT_TRUE(verdict().is_identical());
  compared(0).states[1].remove({4, 5});
  expect_doubt(verdict(), "at rounds 400");
}

TEST_F(Verdicts, ARewindIsASeamToo) {
  compared(1).seams[6] = 600;
  EXPECT_TRUE(verdict().is_identical());
  compared(1).states[0].remove({6, 7});
  expect_doubt(verdict(), "at rounds 600");
}

TEST_F(Verdicts, AnAuditRewindsOnlyToACheckpointAtWhichEveryStateWasCompared) {
  Progress progress{.audited = {400, 390}, .compared = compared(0)};
  EXPECT_EQ(progress.audited_cut(cut_shape(graph), kStride), 300U);
  progress.compared.states[1].remove({2, 4});
  EXPECT_EQ(progress.audited_cut(cut_shape(graph), kStride), 100U);
}

TEST_F(Verdicts, MissingFingerprintsAreNamedAndMatterOnlyWithoutOutputs) {
  compared(0).fingerprints[0].remove({10, 20});
  EXPECT_THAT(verdict().grounds(), HasSubstr("but not all in rounds 10 to 19"));
  graph.outputs.clear();
  expect_doubt(verdict(), "no fingerprints of rounds 10 to 19");
}

TEST_F(Verdicts, ANodeIsCalledTheFirstToDifferOnlyIfAllBeforeWasCompared) {
  pieces[1].findings.first = {500, Discrepancy::Kind::frames, 1};
  compared(1).fingerprints[0].remove({600, 800});
  EXPECT_EQ(verdict().headline(), "different: node west is the first to differ, in round 500");
  compared(0).fingerprints[0].remove({10, 20});
  EXPECT_EQ(verdict().headline(), "different: node west differs in round 500; the cause is there, or before it");
}

}  // namespace
}  // namespace tidelock
