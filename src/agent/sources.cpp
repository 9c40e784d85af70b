#include "agent/sources.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace tidelock {
namespace {

constexpr Duration kLookPeriod = 25ms;
constexpr Duration kLeastPause = 100ms;
constexpr Duration kLongestPause = 10s;  // One that has run for so long has worked.
constexpr Duration kLongestFreeze = 6s;  // As for a node.
constexpr Duration kWarmUp = 2s;         // Also how long the coordinator is given to turn to a standby.

// Says whether the command has that placeholder.
bool fill_in(std::string& command, std::string_view placeholder, const std::string& value) {
  bool found = false;
  for (std::size_t at = 0; (at = command.find(placeholder, at)) != std::string::npos; at += value.size(), found = true)
    command.replace(at, placeholder.size(), value);
  return found;
}

}  // namespace

void Sources::follow(const Graph& graph) {
  std::vector<Job> wanted;
  for (LogId feed = 0; plan_.state == RunState::running && graph.is_feed(feed) && feed < plan_.logs.size(); ++feed) {
    const Source* source =
        is_head(feed) || plan_.standby_of(feed) == access_.self ? plan_.source_of(graph, feed) : nullptr;
    if (source == nullptr) continue;
    if (wanted.empty() || !plan_.options.synthetic)
      wanted.push_back({source->command, {}, plan_.options.synthetic ? plan_.submission : 0});
    wanted.back().feeds.push_back(feed);
  }
  std::erase_if(jobs_, [&](const auto& entry) {
    if (std::ranges::count(wanted, entry.first) > 0) return false;
    for (const LogId feed : entry.first.feeds) logs_.admit_source(feed, 0);
    return true;
  });
  const bool is_resubmitted = std::exchange(submission_, plan_.submission) != plan_.submission;
  for (const Job& job : wanted) {
    State& state = jobs_[job];
    if (is_resubmitted) std::tie(state.restart_at, state.pause) = std::pair(-kNever, 0s);
  }
  if (jobs_.empty()) return ticker_.reset();
  if (!ticker_) ticker_.emplace(access_.loop, kLookPeriod, [this] { look(); });
  look();
}

void Sources::look() {
  for (auto& [job, state] : jobs_) {
    if (state.process) watch(job, state);
    const auto takes_more = [&](LogId feed) {
      return !is_head(feed) || (logs_.head(feed) != nullptr && logs_.head(feed)->end() < plan_.options.rounds);
    };
    if (state.process || plan_.unproven || access_.loop.now() < state.restart_at) continue;
    if (std::ranges::any_of(job.feeds, takes_more)) start(job, state);
  }
}

void Sources::start(const Job& job, State& state) {
  SourceJob order{job.command, plan_.run, {}, plan_.machines[access_.self].name, access_.loop.random() | 1};
  for (const LogId feed : job.feeds) {
    logs_.admit_source(feed, order.token);
    order.feeds.push_back(plan_.logs[feed].name);
  }
  const LogId feed = job.feeds.front();
  state.first = logs_.head(feed) != nullptr ? logs_.head(feed)->end() : plan_.logs[feed].tail.first;
  state.started_at = access_.loop.now();
  state.frozen_looks = 0;
  fill_in(order.command, "{node}", order.feeds.front());
  fill_in(order.command, "{run}", plan_.name);
  // One that is not told where to begin can only begin at round 0.
  const Round printed_from = fill_in(order.command, "{from}", std::to_string(state.first)) ? state.first : 0;
  try {
    state.process = host_.start_source(order);
  } catch (const Failure& failure) {
    return note_failure(job, state, fmt::format("could not be started: {}", failure.what()));
  }
  if (is_head(feed))
    state.pump.emplace(access_, plan_, schedule_age_, feed, *state.process, order.token,
                       Rounds{printed_from, state.first});
}

void Sources::watch(const Job& job, State& state) {
  const LogId feed = job.feeds.front();
  const Head* head = logs_.head(feed);
  const Duration age = access_.loop.now() - state.started_at;
  if (age > kLongestPause) state.pause = 0s;
  const bool works = is_head(feed) ? head != nullptr && head->committed() > state.first : age > kWarmUp;
  if (age > kLongestPause || (works && !state.process->ending())) state.failure.clear();

  // What a standby prints, or a source that has been one, does not follow on from the log. So it starts again.
  if (!is_head(feed)) state.pump.reset();
  if (!state.pump) {
    state.process->want(is_head(feed) ? 1 : 0);
    state.process->on_printed = [&state](const Buffer&) { state.has_printed = true, state.process->want(0); };
  }
  if (std::exchange(state.has_printed, false)) return state.process.reset();

  // Counted in looks, since the whole machine may have been frozen.
  state.frozen_looks = state.process->frozen() ? state.frozen_looks + 1 : 0;
  if (state.frozen_looks * kLookPeriod > kLongestFreeze) return note_failure(job, state, "was frozen for too long");
  if (state.pump && state.pump->is_refused()) return note_failure(job, state, "did not follow on from the log's end");
  if (state.pump && !state.pump->is_settled()) return;
  std::optional<std::string> ending = state.process->ending();
  if (!ending) return;
  if (const std::string said = state.process->last_message(); !said.empty()) *ending += ", and last said: " + said;
  const auto is_complete = [&](LogId each) {
    return logs_.head(each) != nullptr && logs_.head(each)->end() >= plan_.options.rounds;
  };
  note_failure(job, state, std::ranges::all_of(job.feeds, is_complete) ? "" : std::move(*ending));
}

void Sources::note_failure(const Job& job, State& state, std::string failure) {
  if (!failure.empty()) spdlog::warn("the source of {} {}", plan_.logs[job.feeds.front()].title(), failure);
  state.pump.reset();
  state.process.reset();
  state.failure = std::move(failure);
  // A new receiver would flag the time between, for which a standby has the samples.
  const bool has_standby = is_head(job.feeds.front()) && plan_.standbys.contains(job.feeds.front());
  state.pause = std::clamp(2 * state.pause, has_standby ? kWarmUp : kLeastPause, kLongestPause);
  state.restart_at = access_.loop.now() + state.pause;
}

std::vector<SourceReport> Sources::report() const {
  std::vector<SourceReport> reports;
  for (const auto& [job, state] : jobs_) {
    const Duration age = state.process ? access_.loop.now() - state.started_at : 0s;
    const bool is_warm = age > kWarmUp && state.failure.empty() && !state.process->is_cold();
    for (const LogId feed : job.feeds) {
      const bool is_idle = age > kLongestPause && logs_.head(feed) != nullptr && logs_.head(feed)->end() == state.first;
      reports.push_back({feed, state.process ? state.process->pid() : 0, is_warm, state.failure,
                         is_idle ? state.process->last_message() : ""});
    }
  }
  return reports;
}

}  // namespace tidelock
