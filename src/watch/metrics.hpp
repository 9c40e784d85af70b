// Prometheus metrics, as docs/alerts.md lists them. Every agent gives the same few figures for the whole cluster, and
// the detail for its own nodes, links and logs, so that scraping all agents finds each of those once.
#pragma once

#include "cluster/status.hpp"
#include "log/latency.hpp"

namespace tidelock {

// What an agent knows without asking the coordinator.
struct MachineFigures {
  std::string name;
  std::uint64_t free_bytes = 0;
  CommitLatencies latencies;
};

// `status` is null if the coordinator does not answer.
std::string to_metrics(const MachineFigures& machine, const Status* status);

}  // namespace tidelock
