// Prometheus metrics, as docs/alerts.md lists them. Every agent gives the same few figures for the cluster and its
// runs, and the detail for its own nodes, links and logs, so that scraping all agents finds each of those once.
#pragma once

#include "cluster/status.hpp"
#include "log/latency.hpp"

namespace tidelock {

// What an agent knows without asking the coordinator.
struct MachineFigures {
  std::string name;
  std::uint64_t free_bytes = 0;
  CommitLatencies latencies;
  bool coordinator_lacks_etcd = false;
  bool needs_recovery = false;
};

// The first status is that of the run submitted last, and lists all runs. The others are of those that are under way.
// There is none if the coordinator does not answer.
std::string to_metrics(const MachineFigures& machine, std::span<const Status> statuses);

}  // namespace tidelock
