#include "cluster/plan.hpp"

#include <fmt/format.h>

#include "core/codec.hpp"

namespace tidelock {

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
  for (const LogLayout& log : plan.logs) {
    well_formed(log.frame_bytes > 0 && log.frame_bytes <= kMaxFrameBytes, "a plan with an absurd frame size");
    well_formed(known(log.tail.holders()) && std::ranges::all_of(log.sealed, known, &Segment::holders),
                "a plan that puts a log on no machine");
  }
  return plan;
}

}  // namespace tidelock
