// `export --follow`: an archive for each span of a run, as soon as that is saved.
//
// All that it remembers is a pin, from the first span that has not been dealt with onwards. So nothing is trimmed
// before the user's command has had it, and the same command goes on from there after any interruption.
#pragma once

#include <filesystem>

#include "archive/manifest.hpp"
#include "cli/common/span_options.hpp"
#include "linux/cluster/cluster_location.hpp"

namespace tidelock::cli {

struct Following {
  ClusterLocation cluster;
  std::filesystem::path folder;
  SpanOptions span;
  std::string every;    // Rounds, or a time with its unit.
  std::string command;  // For the shell, with the archive as $1.
  bool only_outputs = false;
  // Writes one archive, or finishes it.
  std::function<void(const ClusterLocation&, const std::filesystem::path&, Rounds)> write;
};

archive::Contents contents_for(const Graph& graph, bool only_outputs);

// Returns when the run or the span has ended, and all of it has been dealt with.
void follow(Following following);

}  // namespace tidelock::cli
