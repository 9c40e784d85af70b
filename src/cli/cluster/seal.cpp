#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/common/any_cluster.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  std::string name;
  bool is_output = false;
  bool accept_loss = false;
};

int seal(const Options& options) {
  AnyCluster cluster(options.cluster);
  ClientSession& session = cluster.ready_session();
  session.await_observation();
  const LogId log = session.view().plan().find_log(options.name, !options.is_output);
  const std::string title = session.view().plan().logs[log].title();
  const LogLayout layout = session.view().plan().logs[log];
  const bool closed = layout.tail.state != TailState::open && !layout.tail.is_final();
  if (!closed && !layout.catching_up()) throw BadInput(title + " is open, and needs no sealing");
  if (!options.accept_loss) throw BadInput("this may give up acknowledged rounds; add --accept-loss if you mean it");

  for (const Abandoned& old : layout.abandoned) session.ask({.verb = Verb::seal, .log = log, .epoch = old.epoch});
  const Request request = closed ? Request{.verb = Verb::seal, .log = log, .epoch = layout.tail.epoch} : Request{};
  const Time deadline = session.loop().now() + ClientSession::kPatience;
  while (session.loop().now() < deadline) {
    const Status status = session.ask(request);
    // A log that has been sealed may still wait for a third machine.
    const bool is_sealed = layout.is_irreplaceable() && session.view().plan().logs.at(log).tail.is_final();
    if (!status.logs.at(log).open && !is_sealed) continue;
    if (!status.cannot_go_on.empty()) fmt::print(stderr, "{}\n", status.cannot_go_on);
    const Round end = status.logs[log].open ? status.logs[log].committed : session.view().plan().logs[log].tail.first;
    fmt::print("{} {} round {}\n", title, status.unproven ? "ends at" : "goes on from", end);
    return 0;
  }
  throw Failure(title + " is still closed; it needs two machines that are up");
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("name", options->name, "The input node, or with --output the output")->required();
  app.add_flag("--output", options->is_output, "Seal an output; whatever that cuts off is computed again");
  // Ends a wait that could last for ever; there is nothing to measure. Off, since acknowledged rounds may be lost. Give
  // it only when the disks will never come back. See journal/recovery/log-seal-model.md.
  app.add_flag("--accept-loss", options->accept_loss, "Yes, acknowledged rounds may be lost");
  app.footer(
      "A feed stays closed when too many of its machines are gone or have restarted, since a restarted machine\n"
      "cannot tell whether its disk is up to date. It also does when too many come back with old disks. Bring a\n"
      "missing machine or disk back if you can. If you cannot, this ends the segment at the last round that\n"
      "anything shows, and opens a new one. After `recover` it only ends the feed, so that it can be read and\n"
      "exported; the run takes no more input.\n\n"
      "On five machines or more, first try `tidelock forget` for a machine that is gone: that may be enough.\n\n"
      "An output that follows from a plugin stays closed as a feed does. Rounds beyond the end that this gives it are\n"
      "made anew, and may differ from what a reader was given.\n\n"
      "Any other output reopens by itself and catches up, unless the input for that has been trimmed. But if it\n"
      "depends on no feed and the run has no last round, nothing shows when it has caught up, and `read` keeps\n"
      "failing at its end. This declares that it has.");
  return [options] { return seal(*options); };
}

const Command kCommand(Group::cluster, "seal", "Reopen a feed or an output whose machines cannot show where it ends",
                       define);

}  // namespace
}  // namespace tidelock::cli
