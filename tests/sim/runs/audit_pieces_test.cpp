// Where the pieces of an audit run.
#include "client/rerun_planner.hpp"
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using testing::ElementsAre;

struct AuditPieces : Histories {
  // The machines of each, once it has come to the end and found nothing.
  std::vector<std::set<MachineId>> audit_in(std::uint32_t count) {
    const Status source = cluster.ask({.run = id_of("pair")}, 10s).value();
    std::vector<std::set<MachineId>> machines;
    for (const RunOptions& piece : plan_reruns({source, graph, source}, graph, {.audit = true, .at_once = count})) {
      const std::string name = fmt::format("audit-{}-{}", count, machines.size());
      EXPECT_TRUE(cluster.submit(graph, piece, 10s, name));
      world.run_for(3s);
      const Status verdict = cluster.ask({.run = id_of(name)}, 10s).value();
      EXPECT_EQ(verdict.state, RunState::done);
      EXPECT_FALSE(verdict.findings.first);
      std::set<MachineId>& own = machines.emplace_back();
      for (const NodeStatus& node : verdict.nodes) own.insert(node.machine);
    }
    return machines;
  }
  void name_no_machine() {
    for (NodeSpec& node : graph.nodes) node.machine.clear();
  }
};

TEST_F(AuditPieces, KeepToMachinesOfTheirOwn) {
  begin(3);
  name_no_machine();
  EXPECT_THAT(audit_in(3), ElementsAre(ElementsAre(0), ElementsAre(1), ElementsAre(2)));
}

TEST_F(AuditPieces, ShareMachinesThatCannotBeDividedEvenly) {
  begin(3);
  name_no_machine();
  EXPECT_THAT(audit_in(2), ElementsAre(testing::SizeIs(2), testing::SizeIs(2)));
}

TEST_F(AuditPieces, RunANodeOnTheMachineThatItNames) {
  begin(3);
  EXPECT_THAT(audit_in(3), ElementsAre(ElementsAre(1, 2), ElementsAre(1, 2), ElementsAre(1, 2)));
}

}  // namespace
}  // namespace tidelock::sim
