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
      fmt::print("  it is drained, but would have taken work if few others were up; start it, so that it is heard\n");
    }
  }
  if (map.unheard.size() >= 2) fmt::print("a run, a stop or a deletion that only those disks knew of is missing\n");
  if (map.awaits_lone_disk())
    fmt::print("  others have restarted, and may have old disks, so the runs wait until it is started or forgotten\n");
}

// Waits a little for the run's end to be proven, and says what is still amiss with it.
void tell_of_run(AnyCluster& cluster, const RunSummary& run, const ClusterOptions& where) {
  ClientSession& session = cluster.session();
  const auto is_closed = [](const LogStatus& log) { return !log.open; };
  const auto is_unsettled = [&](const Status& status) {
    return status.cannot_go_on.empty() && (status.unproven || std::ranges::any_of(status.logs, is_closed));
  };
  Status status = session.ask({.run = run.run});
  for (const Time deadline = session.loop().now() + kSealPatience;
       is_unsettled(status) && session.loop().now() < deadline;)
    status = session.ask({.run = run.run});
  for (const std::string& problem : status.problems_about(Topic::logs)) fmt::print("run {}: {}\n", run.name, problem);
  if (!status.unproven) return;
  std::string command = status.has_start_time ? "submit GRAPH.toml" : "submit --like " + run.name;
  if (cluster.was_stopped()) command = "run GRAPH.toml";
  fmt::print(
      "run {} can be read, but takes no more input until its end is proven. To go on with the night as a new run, from "
      "round 0{}:\n  tidelock {} --name {} {}\n",
      run.name, status.has_start_time ? ", write its graph again with a new start time, and then" : "", command,
      status.next_name, fmt::join(cluster_arguments(where), " "));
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
  const Status listing = session.ask({Verb::list});
  const std::vector<RunSummary>& runs = listing.runs;
  fmt::print("rebuilt from the disks:\n{}", to_text(runs));
  tell_of_absent_disks(map);
  for (const std::string& problem : listing.problems_about(Topic::forks)) fmt::print("{}\n", problem);
  std::vector<std::string> ended;
  for (const RunSummary& run : runs) {
    const bool is_wanted = is_under_way(run.state) || run.run == map.latest;
    try {
      is_wanted ? tell_of_run(cluster, run, options.cluster) : ended.push_back(run.name);
    } catch (const BadInput& refusal) {  // It has been deleted since.
      fmt::print("run {}: {}\n", run.name, refusal.what());
    }
  }
  if ((map.unheard.size() >= 2 || map.awaits_lone_disk()) && !ended.empty())
    fmt::print("these have ended and can be read, but take no more input either: {}\n", fmt::join(ended, ", "));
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
      "other knows of. The runs can then be read, but take no input until all but one of those disks are back. If you\n"
      "cannot wait, go on as a new run; the command for that is printed. `tidelock forget` closes the logs without\n"
      "disks that are gone for good, but does not let a run go on.\n\n"
      "One missing disk is waited for too if other machines have restarted, since theirs may be old. Start it, or\n"
      "`tidelock forget` it, and the runs go on.");
  return [options] { return recover(*options); };
}

const Command kCommand(Group::cluster, "recover", "Rebuild an empty or old etcd from the machines' disks", define);

}  // namespace
}  // namespace tidelock::cli
