#include "coordinator/status/describe_sources.hpp"

#include <fmt/format.h>

#include "cluster/stream_home.hpp"

namespace tidelock {
namespace {

void describe_commands(const Plan& plan, const RunReports& reports, Status& status,
                       std::vector<std::string>& troubles) {
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (reports.latest(id) == nullptr) continue;
    for (const SourceReport& source : reports.latest(id)->sources) {
      if (plan.logs[source.feed].tail.head() == id) status.logs[source.feed].source_pid = source.pid;
      if (source.failure.empty() && source.complaint.empty()) continue;
      troubles.push_back(fmt::format("the source of {} on {} {}", plan.logs[source.feed].title(),
                                     plan.machines[id].name,
                                     source.failure.empty() ? "has supplied nothing, and last said: " + source.complaint
                                                            : "is being started again; it " + source.failure));
    }
  }
}

std::string trouble_of(const ReceiverReport& report, bool is_heard, bool is_empty) {
  constexpr Duration kFirstPacketPatience = 10s;
  const bool has_lasted = report.unchanged_ms * 1ms >= Listeners::kPatience;
  if (report.reception == Reception::absent && !report.trouble.empty())
    return "is being started again; it " + report.trouble;
  if (report.reception == Reception::absent && has_lasted) return "is not running; is `tidelock receivers`?";
  if (report.is_outdated)
    return "keeps its old command until the new one hears" + (report.trouble.empty() ? "" : ": " + report.trouble);
  if (report.reception == Reception::silent && has_lasted && !report.trouble.empty())
    return "has supplied nothing, and last said: " + report.trouble;
  if (report.reception == Reception::silent && has_lasted && is_heard) return "is getting no packets";
  // With the wrong address or interface on every machine, nothing else would show it.
  if (report.reception == Reception::silent && is_empty && report.unchanged_ms * 1ms >= kFirstPacketPatience)
    return "has supplied nothing, since no packet has come";
  return {};
}

void describe_receivers(const Plan& plan, const Listeners& listeners, LogId feed, LogStatus& log,
                        std::vector<std::string>& troubles) {
  const MachineId head = plan.logs[feed].tail.head();
  const std::vector<MachineId> covering = listeners.covering(feed);
  log.unlogged_s = to_seconds(listeners.waited(feed));
  if (covering.size() > 1) log.standby = covering[covering.front() == head ? 1 : 0];
  const auto hears = [](const ReceiverStatus& each) { return each.report.reception == Reception::hearing; };
  const bool is_heard = std::ranges::any_of(log.receivers, hears);
  for (const auto& [id, listing, report] : log.receivers) {
    if (listing != Listing::listening) continue;
    if (report.pid != 0 && id != log.standby && (log.source_pid == 0 || id == head)) log.source_pid = report.pid;
    if (const std::string trouble = trouble_of(report, is_heard, log.committed == 0); !trouble.empty())
      troubles.push_back(
          fmt::format("the receiver of {} on {} {}", plan.logs[feed].title(), plan.machines[id].name, trouble));
  }
}

void describe_homeless(const Plan& plan, const Graph& graph, const RunReports& reports,
                       std::vector<std::string>& troubles) {
  for (const auto& [feed, source] : plan.options.sources) {
    if (!is_logging(plan.state) || !plan.has_receiver(feed) || plan.listed.contains(feed) || !graph.is_feed(feed))
      continue;
    const StreamHome home(plan, graph, feed);
    const MachineId id = home.machine();
    if (!home.is_fixed() || (id != kNoMachine && reports.takes_work(id))) continue;
    troubles.push_back(
        fmt::format("{} has no receiver, since only {} gets its packets; put that in service, or name another machine",
                    plan.logs[feed].title(), home.name()));
  }
}

void describe_guards(const Plan& plan, const RunReports& reports, const Listeners& listeners, Status& status) {
  std::map<Guard, std::vector<LogId>> alike;
  for (const auto& [feed, machines] : plan.listed) alike[listeners.guard_of(plan, reports, feed)].push_back(feed);
  alike.erase(Guard::enough);
  status.is_redundant &= alike.empty();
  for (const auto& [guard, feeds] : alike) {
    status.problems.push_back(fmt::format("{}{} has {}", plan.logs[feeds.front()].title(),
                                          feeds.size() > 1 ? fmt::format(", like {} more,", feeds.size() - 1) : "",
                                          guard == Guard::one_receiver
                                              ? "one receiver, and would lose samples with its machine"
                                              : "its receivers in one rack, and would lose samples with it"));
  }
}

void describe_backlog(const Plan& plan, const RunNeeds& needs, Status& status) {
  std::set<std::string> late;
  for (const Need& need : needs.needs) {
    if (need.kind == Need::Kind::samples && need.is_a_problem()) late.insert(need.name);
  }
  for (const auto& [feed, list] : plan.listed) {
    if (!late.contains(plan.logs[feed].title())) continue;
    std::vector<std::string> places;
    for (const auto& [id, listing, report] : status.logs[feed].receivers) {
      if (report.unlogged_bytes == 0) continue;
      places.push_back(
          fmt::format("rounds {} up to {} on {}", report.unlogged.first, report.unlogged.end, plan.machines[id].name));
    }
    status.problems.push_back(fmt::format(
        "{}{} has samples that wait to be logged: {}{}", plan.logs[feed].title(),
        late.size() > 1 ? fmt::format(", like {} more,", late.size() - 1) : "", first_few(places),
        is_logging(plan.state) ? "" : "; resume the run, or take them with `read --feed --kept` and delete it"));
    return;
  }
}

// A feed that cannot be opened need cost no sky, since a new recording has no end to prove.
void describe_way_out(const Plan& plan, const Graph& graph, Status& status) {
  constexpr double kLongWaitSeconds = 5;
  const auto waits = [](const LogStatus& log) { return !log.open && log.unlogged_s > kLongWaitSeconds; };
  if (!graph.outputs.empty() || !plan.under_way() || !start_time_of(graph) || std::ranges::none_of(status.logs, waits))
    return;
  status.problems.push_back(
      fmt::format("if its feeds cannot be opened, a new run can take the samples that wait: `tidelock switch --at now "
                  "--next {} NAME GRAPH.toml --give-up`, with a --next for each of its guests too",
                  plan.name));
}

}  // namespace

void describe_sources(const Plan& plan, const RunReports& reports, const RunSteering& run, const RunNeeds& needs,
                      Status& status) {
  std::vector<std::string> troubles;
  describe_commands(plan, reports, status, troubles);
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (reports.latest(id) == nullptr) continue;
    for (const ReceiverReport& report : reports.latest(id)->receivers) {
      const std::optional<Listing> listing = plan.listing(report.feed, id);
      const bool has_volunteers = report.reception != Reception::closed && plan.logs[report.feed].tail.head() == id;
      if (listing || has_volunteers || report.kept_bytes > 0 || report.dropped_bytes > 0)
        status.logs[report.feed].receivers.push_back({id, listing.value_or(Listing::closing), report});
    }
  }
  for (const auto& [feed, machines] : plan.listed) {
    std::vector<ReceiverStatus>& receivers = status.logs[feed].receivers;
    for (const auto& [id, listing] : machines) {
      if (reports.receiver(id, feed) == nullptr) receivers.push_back({id, listing, {feed, Reception::absent}});
    }
    describe_receivers(plan, run.listeners(), feed, status.logs[feed], troubles);
  }
  describe_homeless(plan, run.graph(), reports, troubles);
  status.bridge_s = plan.listed.empty() ? 0 : plan.bridge_s;

  constexpr std::size_t kMostNamed = 4;  // Hundreds of feeds may fail alike.
  if (troubles.size() > kMostNamed) {
    troubles[kMostNamed - 1] = fmt::format("{} more sources are in trouble", troubles.size() - kMostNamed + 1);
    troubles.resize(kMostNamed);
  }
  std::ranges::move(troubles, std::back_inserter(status.problems));
  describe_backlog(plan, needs, status);
  describe_way_out(plan, run.graph(), status);
  describe_guards(plan, reports, run.listeners(), status);
}

}  // namespace tidelock
