#include "upgrades/console.hpp"

#include <spdlog/spdlog.h>

#include "client/guest_planner.hpp"
#include "client/run_wishes.hpp"
#include "client/sample_probe.hpp"
#include "core/utc.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {
constexpr Duration kPatience = 120s;
constexpr Time kEndOfTrial = 1000s;
}  // namespace

Duration SimSwitchConsole::time_left() {
  check(now() < kEndOfTrial, "finishes", "the switch never ends");
  if (now() >= dies_at) throw Killed{};
  return std::min(kPatience, dies_at - now());
}

Status SimSwitchConsole::answered(const std::optional<Status>& answer) {
  time_left();
  check(answer.has_value(), "finishes", "a request has no answer");
  return answer.value();
}

void SimSwitchConsole::wait(Duration time) { cluster_.world().run_for(std::min(time, time_left())); }

void SimSwitchConsole::tell(const std::string& line) {
  spdlog::warn("SWITCH {}", line);
  if (line.starts_with("it goes over at")) printed_time = line.substr(line.rfind(' ') + 1);
}

Status SimSwitchConsole::ask(const Request& request) {
  before_request(request);
  if (!request.only_reads()) before_order();
  return answered(cluster_.ask(request, time_left()));
}

Status SimSwitchConsole::status_of(const std::string& name) {
  const std::vector<RunSummary> runs = ask({Verb::list}).runs;
  const auto run = std::ranges::find(runs, name, &RunSummary::name);
  check(run != runs.end(), "stranded", "run {} is not listed", name);
  return ask({.run = run->run});
}

SwitchConsole::Run SimSwitchConsole::fetch(const Status& run) {
  for (; !cluster_.map().runs.contains(run.run); wait(100ms)) ask({Verb::open, run.run});
  return {cluster_.map().runs.at(run.run), graphs.at(run.name)};
}

std::set<LogId> SimSwitchConsole::have_samples(const Status& run, const std::map<LogId, Round>& rounds) {
  const Time deadline = now() + std::min(kLongestFailover, time_left());
  Process& process = computer_.spawn("probe");
  auto& view =
      process.emplace<ClusterView>(process.loop(), process.network(), process.store(), RunChoice{run.name, run.run});
  std::set<LogId> feeds;
  if (cluster_.world().run_until([&] { return !view.plan().logs.empty(); }, deadline)) {
    const auto& probe = process.emplace<SampleProbe>(view, rounds);
    cluster_.world().run_until([&] { return probe.is_done(); }, deadline);
    feeds = probe.with_samples();
  }
  process.kill();
  return feeds;
}

RunId SimSwitchConsole::start(const NextRun& next, const RunOptions& options) {
  before_order();
  Status status = answered(cluster_.submit(next.graph, options, time_left(), next.name));
  for (; is_under_way(status.state) && !status.started; wait(100ms)) status = ask({.run = status.run});
  return status.run;
}

RunId SimSwitchConsole::start_recording(const NextRun& next, const RunOptions& old, Round from) {
  return start(next,
               RunWishes{}.or_those_of(old, next.graph).applied_to({.rounds = old.rounds, .from = from}, next.graph));
}

Round SimSwitchConsole::start_guest(const NextRun& next, const RunOptions& old, const std::string& host,
                                    const std::string& at) {
  const Run recording = fetch(status_of(host));
  Guest guest = plan_guest(next.graph, recording.plan, recording.graph);
  guest.from = round_at(at, recording);
  start(next, RunWishes{}.or_those_of(old, next.graph).applied_to({.rounds = old.rounds, .guest = guest}, next.graph));
  return guest.from;
}

void SimSwitchConsole::submit_again(const Run& run, const RunOptions& options) {
  before_order();
  answered(cluster_.submit(run.graph, options, time_left(), run.plan.name));
}

Round SimSwitchConsole::round_at(const std::string& time, const Run& recording) {
  const Duration age = read_utc(time).value() - start_time_of(recording.graph).value() * 1s;
  return static_cast<Round>(to_seconds(age) * recording.graph.rate);
}

}  // namespace tidelock::sim
