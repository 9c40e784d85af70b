// Everything that the cluster has decided, as one value in etcd. It changes only by compare-and-swap, so a deposed
// coordinator can decide nothing. It changes only when something fails or somebody asks, never with the rounds.
#pragma once

#include <map>
#include <optional>

#include "clock/settings.hpp"
#include "cluster/blob.hpp"
#include "link/relay_job.hpp"
#include "log/layout.hpp"

namespace tidelock {

inline constexpr const char* kPlanKey = "plan";
// The coordinator writes here several times a second, to show that it lives.
inline constexpr const char* kPulseKey = "pulse";
inline constexpr std::uint32_t kPlanFormat = 1;

// An observation that is run again from an archive. Its client hands the machines the checkpoint that it starts from.
struct Replay {
  std::uint64_t id = 0;     // Random, so that it is never taken for the resumption of something else.
  std::vector<Round> cuts;  // By part of the graph.
  TL_FIELDS(id, cuts)
  bool operator==(const Replay&) const = default;
};

struct RunOptions {
  Round rounds = kForever;
  ClockSettings clock;
  std::optional<std::uint32_t> synthetic;  // The seed.
  Round retain = kForever;                 // How many of the latest rounds each log keeps, at least.
  std::uint32_t machines = 2;              // To wait for before starting.
  std::optional<Replay> replay;
  TL_FIELDS(rounds, clock, synthetic, retain, machines, replay)
  bool operator==(const RunOptions&) const = default;
};

// What the operator has said about a machine.
enum class Standing : std::uint8_t {
  in_service,
  drained,    // It gets work only if fewer than two others are up, and may be switched off once it has none.
  forgotten,  // It is gone for good, and status leaves it out. Should it come back, it is in service again.
};

struct Plan : Directory {
  std::uint32_t format = kPlanFormat;
  Machine coordinator;
  std::map<MachineId, Standing> standings;  // Of those that are not in service.

  std::uint64_t submission = 0;  // Lets a client repeat a request whose answer it missed.
  BlobName graph;
  RunOptions options;
  std::string failure;
  std::int64_t origin_unix_ns = 0;  // When round 0 was due; 0 until the next generation sets it.

  Generation generation = 0;
  bool halted = true;                    // The generation has lost a node, and the next has not been chosen.
  std::vector<Round> cuts;               // By part of the graph: where the generation starts.
  std::vector<MachineId> placement;      // By node.
  std::vector<MachineId> home;           // By node: where it runs when all is well.
  std::vector<std::uint32_t> processes;  // By node: how many it had had when the generation began.
  std::uint64_t rebalance = 0;           // The request that chose the homes, so that a repeat of it does nothing.

  TL_FIELDS(format, run, machines, logs, coordinator, submission, graph, options, state, failure, origin_unix_ns,
            generation, halted, cuts, placement, home, processes, standings, rebalance, full)
  bool operator==(const Plan&) const = default;

  Standing standing(MachineId id) const { return standings.contains(id) ? standings.at(id) : Standing::in_service; }
  bool has_admitted(const Machine& agent) const {
    const MachineId id = find_machine(agent.name);
    return id != kNoMachine && machines[id].incarnation == agent.incarnation;
  }
  // Agents report less often in a large cluster, so that the coordinator's load has a bound.
  Duration report_period() const { return std::max<Duration>(25ms, machines.size() * 250us); }
};

// Throws Failure if it is of another format, and Malformed if it contradicts itself.
Plan decode_plan(const Buffer& bytes);
// Throws Malformed.
void check_plan(const Plan& plan, const Graph& graph);

// Whether the logs of `plan` can have come from those of `earlier`, a plan of the same run.
bool may_follow(const Plan& plan, const Plan& earlier);

// Each agent keeps the graph and the latest plan beside the logs, so that its folder can be read without a cluster.
inline std::string graph_path(RunId run) { return run_folder(run) + "/graph"; }

struct PlanFile {
  Revision revision = kAbsent;
  Buffer plan;
  TL_FIELDS(revision, plan)
  static std::string path(RunId run) { return run_folder(run) + "/plan"; }
};

}  // namespace tidelock
