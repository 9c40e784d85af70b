#include "cluster/plan.hpp"

#include <fmt/format.h>

#include "core/codec.hpp"
#include "graph/cut.hpp"

namespace tidelock {

bool may_follow(const Plan& plan, const Plan& earlier) {
  const auto follows = [](const LogLayout& now, const LogLayout& then) {
    return now.tail.epoch > then.tail.epoch || (now.tail.epoch == then.tail.epoch && now.tail.pair == then.tail.pair);
  };
  return earlier.logs.empty() || std::ranges::equal(plan.logs, earlier.logs, follows);
}

Plan decode_plan(const Buffer& bytes) {
  struct Format {
    std::uint32_t version = 0;
    TL_FIELDS(version)
  };
  if (const std::uint32_t version = decode<Format>(bytes).version; version != kPlanFormat) {
    throw Failure(
        fmt::format("the cluster's plan has format {}, and this tidelock reads {}; use one version everywhere", version,
                    kPlanFormat));
  }
  auto plan = decode<Plan>(bytes);
  const auto known = [&](const std::vector<MachineId>& ids) {
    return std::ranges::all_of(ids, [&](MachineId id) { return id < plan.machines.size(); });
  };
  well_formed(known(plan.placement) && known(plan.home), "a plan that puts a node on no machine");
  well_formed(plan.home.size() == plan.placement.size(), "a plan with a node that has no home");
  for (const LogLayout& log : plan.logs) {
    well_formed(log.frame_bytes > 0 && log.frame_bytes <= kMaxFrameBytes, "a plan with an absurd frame size");
    well_formed(known(log.tail.holders()) && std::ranges::all_of(log.sealed, known, &Segment::holders),
                "a plan that puts a log on no machine");
    for (const Abandoned& tail : log.abandoned) {
      well_formed(known({tail.pair[0].machine, tail.pair[1].machine}), "a plan that left a log on no machine");
    }
  }
  return plan;
}

void check_plan(const Plan& plan, const Graph& graph) {
  if (plan.placement.empty() && plan.logs.empty() && plan.generation == 0) return;
  const std::size_t nodes = graph.nodes.size();
  bool fits = plan.placement.size() == nodes && plan.logs.size() == graph.log_count();
  if (plan.generation > 0 || !plan.halted) {
    fits &= plan.processes.size() == nodes && plan.cuts.size() == cut_shape(graph).parts;
  }
  fits &= plan.processes.size() <= nodes && std::ranges::all_of(plan.cuts, [](Round cut) { return cut < kForever; });
  for (LogId log = 0; fits && log < plan.logs.size(); ++log) {
    fits = plan.logs[log].frame_bytes == graph.log(log).frame_bytes;
  }
  well_formed(fits, "a plan that does not fit its graph");
}

}  // namespace tidelock
