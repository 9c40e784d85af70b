// One correlator after another. A guest follows another of the same host if it begins later.
// Orders must not get lost between the two unless the user says so.
#pragma once

#include "graph/guest_span.hpp"
#include "linux/cluster/client_session.hpp"

namespace tidelock::cli {

Graph graph_of_run(ClusterLocation cluster, const std::string& name);

struct Handover;
struct OrdersSoFar {
  Graph graph;
  Status status;
  std::vector<std::int64_t> orders;  // As the family has them.
};
OrdersSoFar orders_so_far(const ClusterLocation& cluster, const std::string& name, const Handover& handover);

// Of the session's run: a node's state at the cut, or nothing if it began there with new stages.
std::optional<Buffer> state_at(ClientSession& session, const Graph& graph, const Status& status, NodeId node,
                               Round cut);

// What a new guest takes over from the run that `after` names. Throws BadInput if that is empty, and the guest follows
// a run that has had orders.
std::vector<InheritedList> inherit(const ClusterLocation& cluster, const std::string& after, const Graph& graph,
                                   const RunOptions& options);

// The name of a run under way that was submitted after this one with --after, or that follows and outlasts it; or
// nothing. Throws Failure if the cluster does not answer.
std::string successor_of(ClientSession& session, const Plan& plan, Duration timeout);

}  // namespace tidelock::cli
