#include "agent/sources/sources.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "cluster/live_receiver.hpp"
#include "cluster/live_run.hpp"

namespace tidelock {
namespace {

constexpr Duration kLookPeriod = 25ms;
constexpr Duration kLeastPause = 100ms;
constexpr Duration kLongestPause = 10s;  // One that has run for so long has worked.
constexpr Duration kLongestFreeze = 6s;  // As for a node.
constexpr Duration kWarmUp = 2s;         // Also how long the coordinator is given to turn to a standby.
constexpr Duration kStarvation = 500ms;  // Of a head, after which a standby that has the next rounds takes over.
constexpr Duration kLately = 3s;
constexpr Duration kLongestLinger = 30s;  // For a new command to say that it is warm, and for an old one that is idle.

// Says whether the command has that placeholder.
bool fill_in(std::string& command, std::string_view placeholder, const std::string& value) {
  bool found = false;
  for (std::size_t at = 0; (at = command.find(placeholder, at)) != std::string::npos; at += value.size(), found = true)
    command.replace(at, placeholder.size(), value);
  return found;
}

}  // namespace

Sources::Sources(LogAccess access, Host& host, const Plan& plan, LogService& logs, ScheduleAge schedule_age)
    : access_(access), host_(host), plan_(plan), logs_(logs), schedule_age_(std::move(schedule_age)) {
  find_spools();
}

void Sources::find_spools() {
  spools_.clear();
  unclaimed_spools_.clear();
  std::vector<std::string> names = host_.list_spools(run_folder(plan_.run) + "/spools");
  std::ranges::sort(names, std::greater{});
  for (const std::string& name : names) {
    LogId feed = 0;
    char dash = 0;
    std::uint64_t number = 0;
    if (!(std::istringstream(name) >> feed >> dash >> number)) continue;
    if (!spools_.emplace(feed, number).second) host_.remove_spool(spool_path(feed, number));
    unclaimed_spools_.insert(feed);
  }
}

std::string Sources::spool_path(LogId feed, std::uint64_t number) const {
  return fmt::format("{}/spools/{}-{}", run_folder(plan_.run), feed, number);
}

// The plan keeps a place for every source that may have what the log lacks. A run that was stopped may be resumed.
void Sources::drop_spools() {
  std::erase_if(spools_, [&](const auto& spool) {
    const auto& [feed, number] = spool;
    if (plan_.unproven || feed >= plan_.logs.size()) return false;
    const bool goes_on_elsewhere = is_logging(plan_.state) && plan_.logs[feed].tail.state == TailState::open &&
                                   !is_head(feed) && !plan_.listing(feed, access_.self);
    if (!goes_on_elsewhere && plan_.state != RunState::done) return false;
    host_.remove_spool(spool_path(feed, number));
    unclaimed_spools_.erase(feed);
    return true;
  });
}

void Sources::note_other_runs(const ClusterMap& map) {
  others_addresses_.clear();
  if (plan_.options.sources.empty()) return;
  const auto is_here = [&](MachineId id) { return map.machines[id].host == map.machines[access_.self].host; };
  for (const auto& [run, other] : map.runs) {
    if (run == plan_.run || !other.under_way() || other.unproven || other.options.synthetic) continue;
    for (const auto& [feed, source] : other.options.sources) {
      if (feed >= other.logs.size() || other.logs[feed].borrowed) continue;
      const Tail& tail = other.logs[feed].tail;
      if (other.options.is_original() && tail.state == TailState::open &&
          (is_here(tail.head()) || std::ranges::any_of(std::vector<MachineId>{}, is_here)))
        others_addresses_.insert(exclusive_address(source.command));
    }
  }
  others_addresses_.erase("");
}

void Sources::leave_room(std::uint64_t bytes) {
  if (std::exchange(leaving_bytes_, bytes) == bytes) return;
  for (auto& [job, state] : jobs_) {
    if (state.process) state.process->leave_room(bytes);
  }
}

void Sources::follow(const Graph& graph) {
  sampling_rate_ = graph.rate;
  start_time_ = start_time_of(graph);
  std::vector<Job> wanted;
  for (LogId feed = 0; is_logging(plan_.state) && graph.is_feed(feed) && feed < plan_.logs.size(); ++feed) {
    const Source* source = is_head(feed) || plan_.listing(feed, access_.self) ? plan_.source_of(graph, feed) : nullptr;
    if (source == nullptr) continue;
    if (!plan_.options.synthetic) {
      wanted.push_back({source->command, {}, 0, !plan_.options.sources.contains(feed)});
    } else if (wanted.empty()) {
      wanted.push_back({source->command, {}, plan_.submission});
    }
    wanted.back().feeds.push_back(feed);
  }
  for (auto& [job, state] : jobs_) {
    // Each new command has the whole time to get ready.
    const auto is_new = [&, &job = job](const Job& next) { return next.feeds == job.feeds && !jobs_.contains(next); };
    if (std::ranges::any_of(wanted, is_new)) state.outdated_at.reset();
    const Time since = state.outdated_at.value_or(access_.loop.now());
    state.outdated_at = std::ranges::count(wanted, job) > 0 ? std::nullopt : std::optional(since);
  }
  drop_outdated();
  drop_spools();
  const bool is_resubmitted = std::exchange(submission_, plan_.submission) != plan_.submission;
  if (is_resubmitted && jobs_.empty() && !spools_.empty()) find_spools();
  for (const Job& job : wanted) {
    State& state = jobs_[job];
    if (is_resubmitted) std::tie(state.restart_at, state.pause) = std::pair(-kNever, 0s);
  }
  if (jobs_.empty()) return ticker_.reset();
  if (!ticker_) ticker_.emplace(access_.loop, kLookPeriod, [this] { look(); });
  look();
}

// If the head's receiver and its standby were started again together, nobody would have the samples between. The
// coordinator says when each can go. Without its word the standby goes in time, but the head's only if it gets no
// samples.
bool Sources::may_linger(const Job& job, const State& state) const {
  const LogId feed = job.feeds.front();
  if (state.is_dismissed || !is_logging(plan_.state) || plan_.options.synthetic ||
      !plan_.options.sources.contains(feed) || !(is_head(feed) || plan_.listing(feed, access_.self)) ||
      !plan_.listed.contains(feed) || !state.process)
    return false;
  // A standby that has what the head lacks is about to be the head. One that says nothing may, if it was the head.
  const bool holds_rounds = state.process->warmth() >= Warmth::deaf && !state.process->held().empty();
  const bool is_ahead = !is_head(feed) && (holds_rounds || (is_mute(job, state) && state.has_supplied));
  const Duration longest = is_head(feed) || is_ahead ? kLongestLinger : kLongestLinger / 2;
  const Time since = state.leads ? std::max(*state.outdated_at, state.supply.awaited_since) : *state.outdated_at;
  return (is_ahead || is_receiving(job, state) || is_mute(job, state)) && access_.loop.now() - since < longest;
}

// Its packets may come in bursts, and it says that it is deaf between them. Or they may have been turned to where
// the new command listens, so a standby does not wait.
bool Sources::is_receiving(const Job& job, const State& state) const {
  const Warmth warmth = state.process->warmth();
  return warmth >= Warmth::cold ||
         (warmth == Warmth::deaf && is_head(job.feeds.front()) && access_.loop.now() - state.warm_at < kLongestPause);
}

// A receiver that says nothing of its warmth. At the head it must have shown that it is one, by supplying the feed.
bool Sources::is_mute(const Job& job, const State& state) const {
  return state.process && state.process->warmth() == Warmth::unsaid && !state.prints &&
         (!is_head(job.feeds.front()) || state.has_supplied);
}

// The successor of a mute receiver will not say that it is cold, so it is held back as after a failure, and the head
// goes to the standby.
void Sources::make_way_for_standby(const Job& job, const State& state) {
  const LogId feed = job.feeds.front();
  if (!state.process || !is_head(feed) || !plan_.listed.contains(feed)) return;
  for (auto& [next, successor] : jobs_) {
    if (next.feeds != job.feeds || successor.outdated_at || successor.process) continue;
    successor.follows_a_receiver = is_receiving(job, state);
    if (!is_mute(job, state)) continue;
    successor.failure = "was ended for a change of its command";
    successor.restart_at = access_.loop.now() + kWarmUp;
  }
}

void Sources::restart_outdated(LogId feed) {
  for (auto& [job, state] : jobs_) {
    if (state.outdated_at && job.feeds.front() == feed) state.is_dismissed = true;
  }
  drop_outdated();
}

bool Sources::awaits_predecessor(const Job& job) const {
  return std::ranges::any_of(jobs_, [&](const auto& other) {
    return other.second.outdated_at && other.first != job && other.first.feeds == job.feeds;
  });
}

void Sources::drop_outdated() {
  std::erase_if(jobs_, [&](const auto& entry) {
    if (!entry.second.outdated_at || may_linger(entry.first, entry.second)) return false;
    if (entry.second.token == 0) return true;  // It never ran, and its predecessor may still.
    make_way_for_standby(entry.first, entry.second);
    for (const LogId feed : entry.first.feeds) logs_.admit_source(feed, 0);
    return true;
  });
}

Sources::Jobs Sources::release_receivers() {
  Jobs receivers = std::exchange(jobs_, {});
  for (auto& [job, state] : receivers) {
    const bool prints = state.pump && state.pump->has_taken_any();
    state.pump.reset();
    if (prints || job.attends || plan_.options.synthetic) state.process.reset();
  }
  std::erase_if(receivers, [](const auto& entry) { return !entry.second.process; });
  return receivers;
}

void Sources::adopt(Jobs receivers) {
  TL_ASSERT(jobs_.empty());
  jobs_ = std::move(receivers);
  std::erase_if(jobs_, [&](const auto& entry) { return entry.first.feeds.front() >= plan_.logs.size(); });
  for (auto& [job, state] : jobs_) {
    logs_.admit_source(job.feeds.front(), state.token);
    state.supply = {.began_at = access_.loop.now()};
    if (state.spool != 0) spools_[job.feeds.front()] = state.spool;
    unclaimed_spools_.erase(job.feeds.front());
  }
}

// For what it holds. A new one would hold nothing unless there is a spool, and nobody may have promised that it can run
// twice.
bool Sources::is_only_kept(LogId feed) const {
  const bool has_a_place = plan_.listing(feed, access_.self) == Listing::listening;
  return !is_head(feed) && !(has_a_place && plan_.listed.contains(feed));
}

bool Sources::may_start(const Job& job, const State& state) const {
  const LogId first = job.feeds.front();
  if (is_only_kept(first) && !unclaimed_spools_.contains(first)) return false;
  const bool waits = state.closed_since <= access_.loop.now() - kUsualClosure;
  // Only a receiver's report tells the coordinator of a spool.
  if (is_live_receiver(job.command) && (waits || unclaimed_spools_.contains(first)))
    return plan_.logs[first].tail.first < plan_.options.rounds;
  return !plan_.unproven && std::ranges::any_of(job.feeds, [&](LogId feed) {
    const Head* head = logs_.head(feed);
    return !is_head(feed) || (head != nullptr && (job.attends || head->end() < plan_.options.rounds));
  });
}

void Sources::look() {
  drop_outdated();
  for (auto& [job, state] : jobs_) {
    watch_supply(job.feeds.front(), state);
    if (state.process) watch(job, state);
    const bool is_closed = plan_.unproven || plan_.logs[job.feeds.front()].tail.state != TailState::open ||
                           (is_head(job.feeds.front()) && logs_.head(job.feeds.front()) == nullptr);
    state.closed_since = is_closed ? std::min(state.closed_since, access_.loop.now()) : kNever;
    if (state.closed_since <= access_.loop.now() - kUsualClosure && !others_addresses_.empty() &&
        !(state.process && state.has_supplied) && is_live_receiver(job.command) &&
        others_addresses_.contains(exclusive_address(job.command))) {
      state.pump.reset();
      state.process.reset();
      continue;
    }
    // What failed beside the last head's source may work in its place.
    if (!state.process && is_head(job.feeds.front()) && std::exchange(state.has_stood_by, false))
      std::tie(state.restart_at, state.pause) = std::pair(-kNever, 0s);
    if (state.process || access_.loop.now() < state.restart_at) continue;
    if (state.outdated_at || awaits_predecessor(job)) continue;
    if (may_start(job, state)) start(job, state);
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
  state.token = order.token;
  state.started_at = state.untried_since = state.heard_at = access_.loop.now();
  state.has_stood_by = !is_head(feed);
  state.has_supplied = false;
  state.frozen_looks = 0;
  state.reached.reset();
  state.pace = {};
  if (plan_.options.sources.contains(feed)) {
    state.spool = spools_.try_emplace(feed, std::max<Duration>(access_.loop.unix_time(), 1us) / 1us).first->second;
    state.inherits_spool = unclaimed_spools_.erase(feed) > 0;
  }
  order.spool = spool_path(feed, state.spool);
  fill_in(order.command, "{node}", order.feeds.front());
  fill_in(order.command, "{run}", plan_.name);
  // One that is not told where to begin can only begin at round 0.
  const Round printed_from = fill_in(order.command, "{from}", std::to_string(state.first)) ? state.first : 0;
  try {
    state.process = host_.start_source(order);
  } catch (const Failure& failure) {
    return note_failure(job, state, fmt::format("could not be started: {}", failure.what()));
  }
  state.process->leave_room(leaving_bytes_);
  if (!is_head(feed)) return;
  state.pump.emplace(access_, plan_, schedule_age_, feed, *state.process, order.token,
                     Rounds{printed_from, state.first},
                     [this, feed] { return logs_.head(feed) != nullptr ? logs_.head(feed)->committed() : 0; });
}

void Sources::watch(const Job& job, State& state) {
  const LogId feed = job.feeds.front();
  const Head* head = logs_.head(feed);
  const Duration age = access_.loop.now() - state.started_at;
  if (age > kLongestPause) state.pause = 0s;
  if (const auto round = state.process->is_at()) state.reached = round;
  if (state.pump && state.pump->has_taken_any()) state.reached = state.pump->next();
  if (state.reached) state.pace.note(*state.reached, access_.loop.now());
  const bool works = is_head(feed) ? head != nullptr && head->committed() > state.first : age > kWarmUp;
  if (age > kLongestPause || (works && !state.process->ending())) state.failure.clear();

  // What a standby prints, or a source that has been one, does not follow on from the log. So it starts again.
  state.prints |= state.has_printed || (state.pump && state.pump->has_taken_any());
  if (!is_head(feed) || state.outdated_at) state.pump.reset();
  state.has_stood_by |= !is_head(feed);
  state.has_supplied |= state.supply.last_at > state.started_at;
  const Warmth warmth = state.process->warmth();
  if (warmth < Warmth::deaf || warmth == Warmth::warm) state.heard_at = access_.loop.now();
  // It cannot be warm until the log has got to its samples, and a new head may wait before it flags those before.
  if (warmth >= Warmth::cold && state.closed_since <= access_.loop.now() - kUsualClosure)
    state.heard_at = access_.loop.now() + kLongestPause;
  if (warmth == Warmth::deaf) state.heard_at = std::min(state.heard_at, access_.loop.now());
  state.has_held |= !state.process->held().empty();
  if (warmth >= Warmth::lossy) state.warm_at = access_.loop.now();
  if (!state.pump) {
    state.process->want(is_head(feed) ? 1 : 0);
    state.process->on_printed = [&state](const Buffer&) { state.has_printed = true, state.process->want(0); };
  }
  if (std::exchange(state.has_printed, false) || (is_head(feed) && state.has_stood_by && warmth == Warmth::unable)) {
    state.pump.reset();
    return state.process.reset();
  }

  // Counted in looks, since the whole machine may have been frozen.
  state.frozen_looks = state.process->frozen() ? state.frozen_looks + 1 : 0;
  if (state.frozen_looks * kLookPeriod > kLongestFreeze) return note_failure(job, state, "was frozen for too long");
  if (state.pump && !state.pump->failure().empty()) return note_failure(job, state, state.pump->failure());
  if (state.pump && !state.pump->is_settled()) return;
  std::optional<std::string> ending = state.process->ending();
  if (!ending) return;
  if (const std::string said = state.process->last_message(); !said.empty()) *ending += ", and last said: " + said;
  const auto is_complete = [&](LogId each) {
    return !job.attends && logs_.head(each) != nullptr && logs_.head(each)->end() >= plan_.options.rounds;
  };
  note_failure(job, state, std::ranges::all_of(job.feeds, is_complete) ? "" : std::move(*ending));
}

// Flags are no supply, whoever logs them. During a seal all stays as it was, since that may be the reason for it.
void Sources::watch_supply(LogId feed, State& state) {
  const Time now = access_.loop.now();
  Supply& supply = state.supply;
  if (std::exchange(state.leads, is_head(feed)) != is_head(feed) && state.outdated_at) state.outdated_at = now;
  const Head* head = logs_.head(feed);
  if (!is_head(feed)) supply = {.began_at = now};
  if (head == nullptr) return void(supply.awaited_since = now);
  const Round samples = head->committed() - plan_.logs[feed].tail.first - head->flagged();
  if (std::exchange(supply.epoch, head->epoch()) != head->epoch()) supply.samples = 0, supply.awaited_since = now;
  if (std::exchange(supply.samples, samples) < samples) supply.last_at = supply.awaited_since = now;
  if (head->commit_wait() > kStarvation / 2) supply.awaited_since = now;
  supply.committed = head->committed();
  // Only the head can show whether a standby that says nothing works. If it does not, it is tried again later.
  const bool is_on_trial =
      state.process && state.process->warmth() == Warmth::unsaid && state.has_stood_by && !state.has_supplied;
  supply.is_starved = now - supply.awaited_since > (is_on_trial ? kWarmUp : kStarvation);
  if (is_on_trial && supply.is_starved) state.untried_since = now + kLongestPause;
  state.led_with_samples = now - supply.last_at < kLongestPause;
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
  if (state.has_held && is_only_kept(job.feeds.front())) unclaimed_spools_.insert(job.feeds.front());
  // A new receiver would flag the time between, for which a standby has the samples.
  const bool is_head_standby = false;  // The head has only just come.
  const bool has_standby = is_head(job.feeds.front()) && plan_.listed.contains(job.feeds.front()) && !is_head_standby;
  state.pause = std::clamp(2 * state.pause, has_standby ? kWarmUp : kLeastPause, kLongestPause);
  state.restart_at = access_.loop.now() + state.pause;
}

// Its antenna may be silent. But one that has never supplied anything, or goes on speaking, may know better.
std::string Sources::complaint(const Job& job, const State& state, LogId feed) const {
  const Time now = access_.loop.now();
  const Head* head = logs_.head(feed);
  if (head == nullptr || head->end() >= plan_.options.rounds) return {};
  const Time began_at = std::max(state.started_at, state.supply.began_at);
  const bool is_idle = now - began_at > kLongestPause && state.supply.last_at < began_at;
  const bool may_be_held_back = job.attends || (state.pump && state.pump->has_taken_any());
  const bool speaks = now - state.supply.awaited_since > kLately && now - state.process->last_spoke_at() < kLately;
  return is_idle || (speaks && !may_be_held_back) ? state.process->last_message() : "";
}

// Before its start, a run can only be fed a rehearsal.
bool Sources::is_live() const {
  return start_time_ && is_live_run(plan_, *start_time_) &&
         to_seconds(access_.loop.unix_time()) >= static_cast<double>(*start_time_);
}

std::vector<SourceReport> Sources::report() const {
  const Time now = access_.loop.now();
  std::vector<SourceReport> reports;
  for (const auto& [job, state] : jobs_) {
    if (!state.process && awaits_predecessor(job)) continue;
    for (const LogId feed : job.feeds) {
      SourceReport& report = reports.emplace_back(SourceReport{.feed = feed, .failure = state.failure});
      report.is_outdated = state.outdated_at.has_value();
      report.committed = state.supply.committed;
      report.is_supplied = now - state.supply.last_at < kLately;
      report.is_starved = state.supply.is_starved;
      if (state.prints) report.warmth = Warmth::unable;
      if (!state.process && !state.prints && unclaimed_spools_.contains(feed)) report.warmth = Warmth::cold;
      if (!state.process) continue;
      report.pid = state.process->pid();
      if (!state.prints) report.warmth = state.process->warmth();
      if (report.warmth == Warmth::unsaid && state.inherits_spool) report.warmth = Warmth::cold;  // As it soon says.
      const bool has_begun = report.warmth != Warmth::unsaid || now - state.untried_since > kWarmUp;
      report.is_steady = has_begun && state.failure.empty() && state.frozen_looks == 0;
      // Its standby will go on the word of this, and a receiver that has just been stopped still looks warm.
      if (state.outdated_at && is_head(feed))
        report.is_steady &= state.supply.last_at > *state.outdated_at + kStarvation;
      report.has_supplied = state.has_supplied && (is_head(feed) || state.led_with_samples);
      report.has_run_long = now - state.untried_since > kLongestPause;
      const Duration patience = report.warmth == Warmth::unsaid ? kLongestPause : kLongestLinger;
      report.is_overdue = state.outdated_at && state.leads && now - *state.outdated_at >= patience;
      report.stays_deaf = now - state.heard_at > kLongestPause;
      // A recording that is too short is played again and again, and must not pass for a live antenna.
      const bool moves_on = state.process->is_at() || (state.pump && state.pump->is_catching_up());
      report.is_catching_up = moves_on && (!state.always_ends_there || state.reached > state.ended_at) &&
                              !state.pace.stays_behind(report.committed, sampling_rate_, is_live());
      if (report.warmth != Warmth::unable) report.held = state.process->held();
      if (is_head(feed)) report.note = state.process->note();
      report.follows_a_receiver = state.follows_a_receiver && now - state.started_at < kWarmUp;
      report.complaint = complaint(job, state, feed);
    }
  }
  return reports;
}

}  // namespace tidelock
