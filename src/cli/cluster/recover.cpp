#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/common/any_cluster.hpp"

namespace tidelock::cli {
namespace {

constexpr Duration kSealPatience = 5s;

struct Options {
  ClusterOptions cluster;
  std::uint32_t machines = 2;
  double wait_s = 3600;
};

void tell_of_absent_disks(const ClusterMap& map) {
  for (const auto& [id, disk] : map.unheard) {
    if (map.standing(id) == Standing::forgotten) continue;
    const Machine& machine = map.machines[id];
    fmt::print("not heard: machine {}, which {}\n", machine.name,
               machine.up ? "has another disk than it had" : "is absent");
    if (map.standing(id) == Standing::drained && !machine.up) {
      fmt::print(
          "  it is drained, but would have taken work if few others were up; if it was off, `tidelock forget` it\n");
    }
  }
  if (map.unheard.size() >= 2) fmt::print("a run, a stop or a deletion that only those disks knew of is missing\n");
}

// Waits a little for the run's logs to be sealed, and names those that have not been.
void tell_of_closed_logs(ClientSession& session, const RunSummary& run) {
  const auto is_closed = [](const LogStatus& log) { return !log.open; };
  Status status = session.ask({.run = run.run});
  for (const Time deadline = session.loop().now() + kSealPatience;
       std::ranges::any_of(status.logs, is_closed) && session.loop().now() < deadline;) {
    status = session.ask({.run = run.run});
  }
  for (const std::string& problem : status.problems) {
    const bool of_a_log = problem.starts_with("feed ") || problem.starts_with("output ");
    if (of_a_log) fmt::print("run {}: {}\n", run.name, problem);
  }
}

int recover(const Options& options) {
  AnyCluster cluster(options.cluster);
  ClientSession& session = cluster.session();
  const Ticker reminder(session.loop(), 10s, [&] {
    const ClusterRecord& record = session.view().cluster();
    if (record.phase == Phase::recovering) return fmt::print(stderr, "reading the machines' plans\n");
    fmt::print(stderr, "waiting for {} machines; {} up\n", options.machines,
               std::ranges::count(record.machines, true, &Machine::up));
  });
  if (!session.recover(options.machines, from_seconds(options.wait_s))) {
    fmt::print("etcd is current; nothing was changed\n");
    return 0;
  }
  const ClusterMap map = session.load_map();
  const std::vector<RunSummary> runs = session.ask({Verb::list}).runs;
  fmt::print("rebuilt from the disks:\n{}", to_text(runs));
  tell_of_absent_disks(map);
  for (const RunSummary& run : runs) {
    if (run.state < RunState::done || run.run == map.latest) tell_of_closed_logs(session, run);
  }
  if (map.unheard.size() >= 2 && runs.size() > 1) fmt::print("the feeds of the other runs stay closed as well\n");
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("--machines", options->machines, "How many agents to wait for")
      ->required()
      ->check(CLI::Range(2, 1 << 20));
  app.add_option("--wait", options->wait_s, "How many seconds to allow for it all")->capture_default_str();
  app.footer(
      "Start as many of the machines as you can first. If two or more disks are missing, they may have rounds that no\n"
      "other knows of, so the feeds that this could be true of stay closed, and are named. They reopen by themselves "
      "when\n"
      "all but one of those machines are back. If they are gone for good, `tidelock forget` them, or\n"
      "`tidelock seal --accept-loss` one feed.");
  return [options] { return recover(*options); };
}

const Command kCommand(Group::cluster, "recover", "Rebuild an empty or old etcd from the machines' disks", define);

}  // namespace
}  // namespace tidelock::cli
