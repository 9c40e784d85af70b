#include "coordinator/runs/pause_keeper.hpp"

#include <fmt/format.h>

#include "cluster/grace.hpp"

namespace tidelock {
namespace {
constexpr Duration kStepPatience = 10s;
constexpr Duration kMemory = 1s;  // Then the client has gone.

// Empty if there is none.
std::string name_a_log(const ClusterMap& map, bool (*is_meant)(const Tail&)) {
  for (const auto& [run, plan] : map.runs) {
    for (const LogLayout& log : plan.logs) {
      if (!log.borrowed && is_meant(log.tail)) return fmt::format("{} of run {}", log.title(), plan.name);
    }
  }
  return {};
}

bool is_unsettled(const Tail& tail) { return tail.state != TailState::open && !tail.is_final(); }
bool has_no_end(const Tail& tail) { return !tail.is_final(); }

}  // namespace

bool PauseKeeper::is_wanted() const { return loop_.now() < wanted_until_; }

void PauseKeeper::enter(Step step) {
  step_ = step;
  entered_at_ = loop_.now();
}

std::string PauseKeeper::advance(Proposal& next, bool may_finish) {
  if (step_ == Step::unwanted || !is_wanted()) enter(Step::settling);
  wanted_until_ = loop_.now() + kMemory + grace_for_logs(next);
  if (step_ == Step::settling && may_finish && name_a_log(next, is_unsettled).empty()) enter(Step::closing);
  const std::string awaited = name_a_log(next, step_ == Step::closing ? has_no_end : is_unsettled);
  if (step_ == Step::closing && may_finish && awaited.empty()) {
    next.phase = Phase::paused;
    next.paused_at = next.sequence() + 1;
    return {};
  }
  if (awaited.empty() || loop_.now() - entered_at_ < kStepPatience + 4 * grace_for_logs(next)) return {};
  enter(Step::unwanted);
  return fmt::format("nothing is paused, since the end of {} cannot be shown; `tidelock status` says what it waits for",
                     awaited);
}

}  // namespace tidelock
