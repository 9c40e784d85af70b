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

  Round first_kept(const std::string& output) const {
    const Round began = plan.options.rerun ? plan.options.rerun->span.first : 0;
    return std::max(began, plan.logs[plan.find_log(output, false)].trimmed);
  }

  // Throws BadInput if the output does not go back so far.
  Round kept_from(const std::string& output, std::optional<Round> wanted) const {
    const Round first = first_kept(output);
    if (wanted.value_or(first) < first)
      throw BadInput(fmt::format("output {} starts at round {}: earlier rounds were trimmed", output, first));
    return wanted.value_or(first);
  }

  Plan plan;
  Graph graph;
};

}  // namespace tidelock
