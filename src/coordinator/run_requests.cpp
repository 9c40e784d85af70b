#include "coordinator/run_requests.hpp"

#include <fmt/format.h>

namespace tidelock {
namespace {

std::string why_not_resumed(const Request& request, const Plan& plan) {
  const bool same_feeds =
      plan.options.synthetic == request.options.synthetic && plan.options.replay == request.options.replay;
  if (plan.meaning == request.meaning && same_feeds) return {};
  return fmt::format("there is already a run named {}, of {}; choose another with --name, or delete that one",
                     plan.name, plan.meaning == request.meaning ? "this graph with other feeds" : "another graph");
}

}  // namespace

std::string submit(const Request& request, RunId named, ClusterMap& map) {
  if (request.submission == 0 || request.name.empty()) return "a submission needs an id and a name";
  if (named == 0) {
    if (map.runs.contains(request.submission)) return "that run has been deleted since it was submitted";
    Plan& fresh = map.runs[request.submission];
    fresh = {{request.submission, RunState::idle, map.machines}, request.name, {}, request.graph, request.meaning};
    fresh.fenced_at = map.history.recovered_at;
    named = fresh.run;
  } else if (map.runs.at(named).submission == request.submission) {
    return {};
  } else if (named == request.submission) {
    return "a later submission has overtaken this one";
  } else if (std::string refusal = why_not_resumed(request, map.runs.at(named)); !refusal.empty()) {
    return refusal;
  }
  Plan& plan = map.runs.at(named);
  const bool unchanged = plan.options.rounds == request.options.rounds && plan.options.clock == request.options.clock;
  if (!unchanged || plan.state != RunState::running) {
    plan.halted = true;
    plan.origin_unix_ns = 0;
    plan.failure.clear();
  }
  plan.enter(plan.has_started() ? RunState::running : RunState::starting);
  plan.submission = request.submission;
  plan.submitted_at = map.sequence() + 1;
  plan.options = request.options;
  plan.most_rounds = std::max(plan.most_rounds, request.options.rounds);
  map.latest = plan.run;
  return {};
}

void stop(Plan& plan) {
  if (!plan.ended()) plan.enter(RunState::stopped);
}

std::string remove(Plan& plan) {
  if (!plan.ended()) return fmt::format("run {0} is under way; end it with `tidelock stop --run {0}` first", plan.name);
  plan = plan.tombstone();
  return {};
}

}  // namespace tidelock
