// The commands that act on machines: drain, forget and rebalance.
#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "linux/cluster/client_session.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  std::string machine;
  bool undo = false;
};

// What it has of rounds that are lost may be all that is left of them, so it would be needed for ever.
void check_nothing_is_lost(ClientSession& session, const MachineStatus& machine, const std::vector<RunSummary>& runs) {
  for (const RunSummary& run : runs) {
    if (machine.needed_by != run.run) continue;
    session.view().choose({run.name, run.run});
    if (!session.run_until([&] { return session.view().is_current(); }, ClientSession::kPatience)) return;
    for (const LogLayout& log : session.view().plan().logs) {
      if (log.lost.empty() || machine.needed_log != log.title()) continue;
      throw Failure(fmt::format(
          "{0} stays drained, but cannot be released: {1} has lost rounds {2}, and its damaged copy is kept. Read what "
          "is left and delete that run; or once status shows no other problem, stop {0}, keep its disk, and `forget` "
          "it",
          machine.machine.name, machine.needed_for, log.lost.to_string()));
    }
  }
}

void await_drained(ClientSession& session, const std::string& name, Status status) {
  constexpr Duration kLossPatience = 10s;  // A holder that has just been damaged may yet be mended.
  const Time began = session.loop().now();
  for (Time tell_at = session.loop().now() + 2s;; status = session.ask({.verb = Verb::list, .machine = name})) {
    const auto named = [&](const MachineStatus& each) { return each.machine.name == name; };
    const auto machine = std::ranges::find_if(status.machines, named);
    if (machine == status.machines.end() || machine->standing == Standing::in_service) {
      throw Failure(fmt::format("somebody has put {} back in service", name));
    }
    if (machine->needed_for.empty() && machine->is_released) return;
    if (machine->may_have_lost_rounds && machine->needed_log.empty()) {
      throw Failure(fmt::format(
          "{0} stays drained, but cannot be released: it has {1}, which no log has. It can be switched off only if its "
          "disk is kept. To release it, log them to a new run if they are wanted, and delete that run",
          name, machine->needed_for));
    }
    if (session.loop().now() >= tell_at && !machine->needed_for.empty()) {
      fmt::print(stderr, "{} is still needed for {}\n", name, machine->needed_for);
      tell_at = session.loop().now() + 10s;
      if (machine->may_have_lost_rounds && session.loop().now() > began + kLossPatience)
        check_nothing_is_lost(session, *machine, status.runs);
    }
    session.run_for(50ms);
  }
}

int set_standing(const Options& options, Standing standing) {
  ClientSession session(options.cluster.resolve());
  Status status = session.ask({.verb = Verb::set_standing, .machine = options.machine, .standing = standing});
  if (standing != Standing::drained) return 0;
  await_drained(session, options.machine, std::move(status));
  fmt::print("{} can be switched off\n", options.machine);
  return 0;
}

int rebalance(const ClusterOptions& cluster) {
  ClientSession session(cluster.resolve());
  const RunId run = cluster.run.name.empty() ? 0 : session.run_status().run;
  session.ask({.verb = Verb::rebalance, .run = run, .submission = session.loop().random() | 1});
  return 0;
}

std::shared_ptr<Options> define_machine(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("machine", options->machine, "The name that its agent was given")->required();
  return options;
}

Action define_drain(CLI::App& app) {
  const auto options = define_machine(app);
  app.add_flag("--undo", options->undo, "Put it back in service; its nodes return to it");
  app.footer(
      "Returns once all that the machine had has its full redundancy on the others.\n"
      "Interrupting the wait does not stop the drain.\n"
      "From then on it takes no work, whatever fails, until its agent restarts.\n"
      "For a machine that is away, it waits until all that any run needs has been seen on the others.\n"
      "The machine stays drained through restarts and later runs, until --undo.");
  return [options] { return set_standing(*options, options->undo ? Standing::in_service : Standing::drained); };
}

Action define_forget(CLI::App& app) {
  const auto options = define_machine(app);
  app.footer(
      "Nothing is deleted. If an agent of that name joins again, it is in service like any other.\n"
      "After `recover`, this also gives up the former disk of a machine that is up with another. That lets logs be\n"
      "closed without it, but proves nothing: no run goes on because of it, unless that was the only disk missing.\n"
      "A feed that waits for an absent machine counts it as lost from then on, which may be enough to reopen it.");
  return [options] { return set_standing(*options, Standing::forgotten); };
}

Action define_rebalance(CLI::App& app) {
  const auto cluster = std::make_shared<ClusterOptions>();
  cluster->add_to(app);
  app.get_option("--run")->description("Which run (default: all that are running)");
  app.footer("Use it after adding a machine. It first waits until every machine has been up for three seconds.");
  return [cluster] { return rebalance(*cluster); };
}

const Command kDrain(Group::cluster, "drain", "Move all work off a machine, so that it can be switched off",
                     define_drain);
const Command kForget(Group::cluster, "forget", "Stop reporting a machine that is gone for good", define_forget);
const Command kRebalance(Group::cluster, "rebalance", "Spread running graphs afresh over the machines in service",
                         define_rebalance);

}  // namespace
}  // namespace tidelock::cli
