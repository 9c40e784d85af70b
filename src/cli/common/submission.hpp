#pragma once

#include <fmt/format.h>

#include "linux/cluster/client_session.hpp"

namespace tidelock::cli {

// Returns once the graph runs, or has ended. Throws Failure if it fails, or does not start in time.
inline Status await_start(ClientSession& session, Status status, Time deadline) {
  Time complain_at = session.loop().now() + 5s;
  while (status.state == RunState::starting || (status.state == RunState::running && !status.started)) {
    if (!status.cannot_go_on.empty()) throw BadInput(status.cannot_go_on);
    const std::string reason = status.problems.empty() ? "the nodes are starting" : status.problems.back();
    if (session.loop().now() > deadline) throw Failure("the graph is submitted, but does not run yet: " + reason);
    if (session.loop().now() > complain_at) {
      fmt::print(stderr, "{}\n", reason);
      complain_at = session.loop().now() + 30s;
    }
    status = session.ask({.links_of = kNoLinks});
    if (status.phase != Phase::normal) throw Failure(kNeedsRecovery);
  }
  if (status.state == RunState::failed_but_logging) throw Failure(status.failure + "; " + describe_logging(status));
  if (status.state == RunState::failed) throw Failure(status.failure);
  return status;
}

inline Status submit_and_await(ClientSession& session, const Graph& graph, const std::string& name,
                               const RunOptions& options, Duration timeout) {
  const Time deadline = session.loop().now() + timeout;
  return await_start(session, session.submit(graph, name, options, timeout), deadline);
}

}  // namespace tidelock::cli
