#include <fcntl.h>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "cli/common/span_options.hpp"
#include "linux/cluster/cluster_reader.hpp"
#include "linux/cluster/saved_observation.hpp"
#include "linux/disk/file_io.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  std::string output;
  SpanOptions span;
  bool follow = false;
  bool feed = false;
};

void print(const Frames& frames) {
  constexpr std::size_t kWorthNoCopyBytes = 1024;
  if (frames.format.frame_bytes() >= kWorthNoCopyBytes) {
    Buffers parts;
    for (Round round = frames.first; round < frames.end(); ++round) parts.emplace_back(nullptr, frames.at(round));
    if (!write_all(STDOUT_FILENO, parts)) or_fail(-1, "write");
    return;
  }
  static std::vector<std::byte> bytes;
  bytes.clear();
  for (Round round = frames.first; round < frames.end(); ++round)
    bytes.insert(bytes.end(), frames.at(round).begin(), frames.at(round).end());
  write_fully(STDOUT_FILENO, bytes);
}

// A time is looked up in one run, which is then the one that is read.
Rounds resolve(const SpanOptions& span, ClusterLocation& cluster) {
  std::optional<ClientSession> session;
  std::unique_ptr<archive::SavedObservation> run;
  if (span.has_times()) {
    run = cluster.is_stopped() ? stored_observation(cluster.dir, cluster.run)
                               : served_observation(session.emplace(cluster.resolve().read_only()));
    cluster.run = {run->plan().name, run->plan().run};
  }
  const auto [from, to] = run ? span.resolve(run->plan(), run->graph()) : span.resolve({}, {});
  return {from.value_or(ClusterReader::kItsStart), to.value_or(kForever)};
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("output", options->output, "The output")->required();
  options->span.add_to(app);
  app.add_flag("--follow", options->follow, "Wait for more, until --to or the end of the run");
  app.add_flag("--feed", options->feed, "Read what an input node was fed, instead of an output");
  return [options] {
    fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kLogBatchBytes);
    const Rounds rounds = resolve(options->span, options->cluster);
    ClusterReader reader(options->cluster, options->output, options->feed, rounds, options->follow);
    while (const auto frames = reader.next()) print(*frames);
    return 0;
  };
}

const Command kCommand(Group::observe, "read", "Print an output's saved frames", define);

}  // namespace
}  // namespace tidelock::cli
