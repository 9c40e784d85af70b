#include "agent/sources/sources.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "agent/sources/placeholders.hpp"

namespace tidelock {
namespace {

constexpr Duration kLookPeriod = 25ms;
constexpr Duration kLeastPause = 100ms;
constexpr Duration kLongestPause = 10s;  // One that has run for so long has worked.
constexpr Duration kLongestFreeze = 6s;  // As for a node.
constexpr Duration kSlowCommit = 250ms;
constexpr Duration kLately = 3s;

}  // namespace

void Sources::follow(const Graph& graph) {
  std::vector<Job> wanted;
  for (LogId feed = 0; is_logging(plan_.state) && graph.is_feed(feed) && feed < plan_.logs.size(); ++feed) {
    const Source* source = plan_.logs[feed].tail.head() == access_.self ? plan_.source_of(graph, feed) : nullptr;
    if (source == nullptr || source->kind != SourceKind::command) continue;
    if (!plan_.options.synthetic) {
      wanted.push_back({source->command, {}, 0, !plan_.options.sources.contains(feed)});
    } else if (wanted.empty()) {
      wanted.push_back({source->command, {}, plan_.submission});
    }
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

bool Sources::may_start(const Job& job) const {
  return !plan_.unproven && std::ranges::any_of(job.feeds, [&](LogId feed) {
    const Head* head = logs_.head(feed);
    return head != nullptr && head->end() < plan_.options.rounds;
  });
}

void Sources::look() {
  for (auto& [job, state] : jobs_) {
    watch_supply(job.feeds.front(), state.supply);
    if (state.process) watch(job, state);
    if (!state.process && access_.loop.now() >= state.restart_at && may_start(job)) start(job, state);
  }
}

void Sources::start(const Job& job, State& state) {
  const Machine& self = plan_.machines[access_.self];
  SourceJob order{job.command, plan_.run, {}, self.name, access_.loop.random() | 1, self.address, self.incarnation};
  for (const LogId feed : job.feeds) {
    logs_.admit_source(feed, order.token);
    order.feeds.push_back(plan_.logs[feed].name);
  }
  const LogId feed = job.feeds.front();
  state.first = logs_.head(feed) != nullptr ? logs_.head(feed)->end() : plan_.logs[feed].tail.first;
  state.started_at = access_.loop.now();
  state.frozen_looks = 0;
  state.reached.reset();
  fill_in(order.command, "{node}", order.feeds.front());
  fill_in(order.command, "{run}", plan_.name);
  // One that is not told where to begin can only begin at round 0.
  const Round printed_from = fill_in(order.command, "{from}", std::to_string(state.first)) ? state.first : 0;
  try {
    state.process = host_.start_source(order);
    state.could_not_start = false;
  } catch (const Failure& failure) {
    state.could_not_start = true;
    return note_failure(job, state, fmt::format("could not be started: {}", failure.what()));
  }
  state.pump.emplace(access_, plan_, schedule_age_, feed, *state.process, order.token,
                     Rounds{printed_from, state.first},
                     [this, feed] { return logs_.head(feed) != nullptr ? logs_.head(feed)->committed() : 0; });
}

void Sources::watch(const Job& job, State& state) {
  const Head* head = logs_.head(job.feeds.front());
  const Duration age = access_.loop.now() - state.started_at;
  if (age > kLongestPause) state.pause = 0s;
  if (const auto round = state.process->is_at()) state.reached = round;
  if (state.pump->has_taken_any()) state.reached = state.pump->next();
  const bool works = head != nullptr && head->committed() > state.first;
  if (age > kLongestPause || (works && !state.process->ending())) state.failure.clear();

  // Counted in looks, since the whole machine may have been frozen.
  state.frozen_looks = state.process->frozen() ? state.frozen_looks + 1 : 0;
  if (state.frozen_looks * kLookPeriod > kLongestFreeze) return note_failure(job, state, "was frozen for too long");
  if (!state.pump->failure().empty()) return note_failure(job, state, state.pump->failure());
  if (!state.pump->is_settled()) return;
  std::optional<std::string> ending = state.process->ending();
  if (!ending) return;
  if (const std::string said = state.process->last_message(); !said.empty()) *ending += ", and last said: " + said;
  const auto is_complete = [&](LogId each) {
    return logs_.head(each) != nullptr && logs_.head(each)->end() >= plan_.options.rounds;
  };
  note_failure(job, state, std::ranges::all_of(job.feeds, is_complete) ? "" : std::move(*ending));
}

// Flags are no supply, whoever logs them. During a seal all stays as it was, since that may be the reason for it.
void Sources::watch_supply(LogId feed, Supply& supply) {
  const Time now = access_.loop.now();
  const Head* head = logs_.head(feed);
  if (head == nullptr || head->commit_wait() > kSlowCommit) supply.awaited_since = now;
  if (head == nullptr) return;
  const Round samples = head->committed() - plan_.logs[feed].tail.first - head->flagged();
  if (std::exchange(supply.epoch, head->epoch()) != head->epoch()) supply.samples = 0, supply.awaited_since = now;
  if (std::exchange(supply.samples, samples) < samples) supply.last_at = supply.awaited_since = now;
  supply.committed = head->committed();
}

bool Sources::can_start_none() const {
  return std::ranges::any_of(jobs_, [](const auto& job) { return job.second.could_not_start; }) &&
         std::ranges::none_of(jobs_, [](const auto& job) { return job.second.process != nullptr; });
}

void Sources::note_failure(const Job& job, State& state, std::string failure) {
  if (!failure.empty()) spdlog::warn("the source of {} {}", plan_.logs[job.feeds.front()].title(), failure);
  // A reader may fail anywhere. Only a second end at the same round, but for a part of one, shows the recording's.
  if (const auto reached = std::exchange(state.reached, {})) {
    state.always_ends_there = state.ended_at && std::abs(*state.ended_at - *reached) <= 1;
    state.ended_at = reached;
  }
  state.pump.reset();
  state.process.reset();
  state.failure = std::move(failure);
  state.pause = std::clamp(2 * state.pause, kLeastPause, kLongestPause);
  state.restart_at = access_.loop.now() + state.pause;
}

// Its antenna may be silent. But one that has never supplied anything, or goes on speaking, may know better.
std::string Sources::complaint(const Job& job, const State& state, LogId feed) const {
  const Time now = access_.loop.now();
  const Head* head = logs_.head(feed);
  if (head == nullptr || head->end() >= plan_.options.rounds) return {};
  const bool is_idle = now - state.started_at > kLongestPause && state.supply.last_at < state.started_at;
  const bool is_trigger = plan_.options.watches != 0;  // No graph or schedule holds it back.
  const bool may_be_held_back = job.attends || (state.pump->has_taken_any() && !is_trigger);
  const bool speaks = now - state.supply.awaited_since > kLately && now - state.process->last_spoke_at() < kLately;
  return is_idle || (speaks && !may_be_held_back) ? state.process->last_message() : "";
}

std::vector<SourceReport> Sources::report() const {
  std::vector<SourceReport> reports;
  for (const auto& [job, state] : jobs_) {
    for (const LogId feed : job.feeds) {
      SourceReport& report = reports.emplace_back(SourceReport{.feed = feed, .failure = state.failure});
      if (!state.process) continue;
      report.pid = state.process->pid();
      // A recording that is too short is played again and again, and must not pass for a live antenna.
      const bool moves_on = state.process->is_at() || state.pump->is_catching_up();
      report.is_catching_up = moves_on && (!state.always_ends_there || state.reached > state.ended_at);
      report.complaint = complaint(job, state, feed);
    }
  }
  return reports;
}

}  // namespace tidelock
