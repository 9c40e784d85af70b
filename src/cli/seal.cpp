#include <fmt/format.h>

#include "cli/cluster_options.hpp"
#include "cli/command.hpp"
#include "linux/client_session.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  std::string feed;
  bool accept_loss = false;
};

int seal(const Options& options) {
  const auto [urls, key] = options.cluster.resolve();
  EventLoop loop;
  ClientSession session(loop, urls, key);
  session.await_observation();
  const LogId log = session.view().plan().find_log(options.feed, true);
  const Tail tail = session.view().plan().logs[log].tail;
  if (tail.state == TailState::open) throw BadInput(fmt::format("feed {} is open, and needs no sealing", options.feed));
  if (!options.accept_loss) throw BadInput("this may give up acknowledged rounds; add --accept-loss if you mean it");

  const Time deadline = loop.now() + ClientSession::kPatience;
  while (loop.now() < deadline) {
    const LogStatus state = session.ask({.verb = Verb::seal, .log = log, .epoch = tail.epoch}).logs.at(log);
    if (!state.open) continue;
    fmt::print("feed {} goes on from round {}\n", options.feed, state.committed);
    return 0;
  }
  throw Failure("the feed is still closed; it needs two machines that are up");
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("node", options->feed, "The input node")->required();
  app.add_flag("--accept-loss", options->accept_loss, "Yes, acknowledged rounds may be lost");
  app.footer(
      "A feed stays closed when one of its two machines is gone and the other has restarted, since a restarted "
      "machine\n"
      "cannot tell whether its disk is up to date. Bring the missing machine back if you can. If you cannot, this "
      "ends\n"
      "the feed's segment at what the remaining machines have, and opens a new one.");
  return [options] { return seal(*options); };
}

const Command kCommand("seal", "Reopen a feed whose machines cannot show where it ends", define);

}  // namespace
}  // namespace tidelock::cli
