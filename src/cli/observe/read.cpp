#include <fcntl.h>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "client/read_client.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/disk/stored_reader.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  std::string output;
  Rounds rounds{0, kForever};
  bool follow = false;
  bool feed = false;
};

void print(const Frames& frames) {
  static std::vector<std::byte> bytes;
  bytes.clear();
  for (Round round = frames.first; round < frames.end(); ++round)
    bytes.insert(bytes.end(), frames.at(round).begin(), frames.at(round).end());
  write_fully(STDOUT_FILENO, bytes);
}

// Advances `rounds`, and says whether it came to the end. It does not if the cluster in --dir stops first.
bool read_from_cluster(const Options& options, Rounds& rounds) {
  ClientSession session(options.cluster.resolve().read_only());
  if (options.cluster.is_stopped()) return false;
  session.run_until([&] {
    return !session.view().plan().logs.empty() || options.cluster.dir.empty() || options.cluster.is_stopped();
  });
  if (options.cluster.is_stopped()) return false;
  session.await_observation();

  ReadClient client(session.view(), session.view().plan().find_log(options.output, options.feed), rounds,
                    options.follow);
  bool ended = false;
  const std::function<void(std::optional<Frames>)> take = [&](const std::optional<Frames>& frames) {
    ended = !frames;
    if (ended) return session.loop().stop();
    print(*frames);
    rounds.first = frames->end();
    client.next(take);
  };
  client.next(take);
  while (!session.run_until([&] { return ended; }, 200ms) && !options.cluster.is_stopped()) {
  }
  return ended;
}

void read_from_folders(const Options& options, Rounds rounds) {
  StoredReader reader(options.cluster.dir, options.output, options.feed, rounds);
  while (const auto frames = reader.next()) print(*frames);
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("output", options->output, "The output")->required();
  app.add_option("--from", options->rounds.first, "The first round (default: 0)")->check(is_round());
  app.add_option("--to", options->rounds.end, "The round to stop before")->check(is_round());
  app.add_flag("--follow", options->follow, "Wait for more, until --to or the end of the run");
  app.add_flag("--feed", options->feed, "Read what an input node was fed, instead of an output");
  return [options] {
    fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kLogBatchBytes);
    Rounds rounds = options->rounds;
    if (!read_from_cluster(*options, rounds)) read_from_folders(*options, rounds);
    return 0;
  };
}

const Command kCommand(Group::observe, "read", "Print an output's saved frames", define);

}  // namespace
}  // namespace tidelock::cli
