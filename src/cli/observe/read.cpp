#include <fcntl.h>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "linux/cluster/cluster_reader.hpp"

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
    ClusterReader reader(options->cluster, options->output, options->feed, options->rounds, options->follow);
    while (const auto frames = reader.next()) print(*frames);
    return 0;
  };
}

const Command kCommand(Group::observe, "read", "Print an output's saved frames", define);

}  // namespace
}  // namespace tidelock::cli
