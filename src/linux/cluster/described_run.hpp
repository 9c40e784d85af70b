// What a run is, from its cluster or from the folder of one that has stopped.
#pragma once

#include <fmt/format.h>

#include "linux/cluster/client_session.hpp"
#include "linux/cluster/saved_observation.hpp"

namespace tidelock {

struct DescribedRun {
  // From then on `cluster` means that run, whatever else is submitted.
  static DescribedRun at(ClusterLocation& cluster) {
    std::optional<ClientSession> session;
    const auto run = cluster.is_stopped() ? stored_observation(cluster.dir, cluster.run)
                                          : served_observation(session.emplace(cluster.resolve().read_only()));
    cluster.run = {run->plan().name, run->plan().run};
    return {run->plan(), run->graph()};
  }

  Round began() const {
    const RunOptions& run = plan.options;
    return run.rerun ? run.rerun->span.first : run.guest ? run.guest->from : 0;
  }

  Round first_kept(const std::string& output) const {
    return std::max(began(), plan.logs[plan.find_log(output, false)].trimmed);
  }

  // From that round, or first_kept(), for as long as none is missing. Throws BadInput if it has been trimmed.
  Rounds kept_from(const std::string& output, std::optional<Round> wanted) const {
    const LogLayout& log = plan.logs[plan.find_log(output, false)];
    const Round first = wanted.value_or(first_kept(output));
    if (first < began())
      throw BadInput(fmt::format("output {} starts at round {}, where the run began", output, began()));
    if (!log.keeps({first, first + 1}))
      throw BadInput(fmt::format("output {} starts at round {}: earlier rounds were trimmed", output, log.trimmed));
    return {first, log.keeps({first, kForever}) ? kForever : log.pinned.reach(first)};
  }

  Plan plan;
  Graph graph;
};

}  // namespace tidelock
