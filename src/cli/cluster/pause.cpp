#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "client/pause_call.hpp"
#include "client/resumption.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/network/handshake.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  bool undo = false;
  std::optional<std::uint32_t> machines;
  double wait_s = 60;
};

void pause(ClientSession& session, Duration timeout) {
  ClusterView& view = session.view();
  if (view.cluster().phase != Phase::paused) session.await_pulse(timeout);
  const PauseCall call(view);
  session.run_until([&] { return call.has_paused() || !call.refusal().empty(); }, timeout);
  if (call.has_paused()) return fmt::print("paused; each agent exits, and waits once it is started again\n");
  if (!call.refusal().empty()) throw Failure(call.refusal());
  throw Failure("the cluster has not paused, and goes on unless `tidelock status` says otherwise; " +
                (call.last_error().empty() ? "no agent answers" : call.last_error()));
}

std::string name_awaited(const Resumption& resumption) {
  std::map<std::string, std::vector<std::string>> by_reason;
  for (const auto& [name, reason] : resumption.awaited()) by_reason[reason].push_back(name);
  std::string text;
  constexpr std::size_t kMostReasons = 8;
  for (std::size_t told = 0; const auto& [reason, names] : by_reason) {
    if (++told <= kMostReasons) text += fmt::format("not ready: {}: {}\n", first_few(names), reason);
  }
  return text;
}

void undo(ClientSession& session, const Options& options) {
  const Resumption resumption(session.loop(), session.view().network(), session.store(), wire_version(),
                              options.machines);
  const Ticker reminder(session.loop(), 5s, [&] { fmt::print(stderr, "{}", name_awaited(resumption)); });
  session.run_until([&] { return resumption.is_done(); }, from_seconds(options.wait_s));
  if (resumption.is_done() && !resumption.has_written())
    return fmt::print("the cluster is not paused; nothing was changed\n");
  fmt::print(stderr, "{}", name_awaited(resumption));
  if (resumption.is_done()) return fmt::print("it goes on, with {} machines ready\n", resumption.ready());
  if (!resumption.has_read_record() || resumption.has_written())
    throw Failure("etcd does not answer; give the command again");
  if (!resumption.rival().empty()) {
    throw Failure(fmt::format("the cluster is not paused, and machine {} has another release; pause it with that one",
                              resumption.rival()));
  }
  throw Failure(fmt::format("nothing was changed; start those agents, or go on without them by --machines {}",
                            resumption.ready()));
}

int run(const Options& options) {
  if (!options.cluster.dir.empty())
    throw BadInput("a cluster that `run` started is not paused; end it, and give the new release's `run`");
  const ClusterAccess access = options.cluster.resolve();
  if (!access.key.may_write()) throw BadInput(kReadOnlyKey);
  ClientSession session(access);
  session.await_store(from_seconds(options.wait_s));
  options.undo ? undo(session, options) : pause(session, from_seconds(options.wait_s));
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.remove_option(app.get_option("--run"));
  auto* undo = app.add_flag("--undo", options->undo, "Go on, with the agents of this program's release");
  app.add_option("--machines", options->machines, "How many of them must be ready (default: all that were up)")
      ->needs(undo);
  app.add_option("--wait", options->wait_s, "How many seconds to allow")->capture_default_str();
  app.footer(
      "Every log is closed, and every agent exits. Receivers go on, and keep the samples for as long as --bridge.\n"
      "An agent that is started meanwhile changes nothing until --undo, so a release that fails can be taken back.\n"
      "It is refused while a feed waits. After --undo, every run goes on with its own options.");
  return [options] { return run(*options); };
}

const Command kCommand(Group::cluster, "pause", "Stop every agent at once, to change their release or their key",
                       define);

}  // namespace
}  // namespace tidelock::cli
