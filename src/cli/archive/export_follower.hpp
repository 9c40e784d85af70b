// `export --follow`: an archive for each span of a run, as soon as that is saved.
//
// A pin of its own holds all from the first span that has not been dealt with. So nothing is trimmed before the user's
// command has had it, and the same command goes on from there after any interruption. A span is:
//
//   unfinished  while its folder has an export's notes, which go only once it has passed its check;
//   written     while every byte of it can be verified. Any other remains are removed, and written again;
//   dealt with  once the command has exited 0, and the pin has moved past it.
#pragma once

#include <filesystem>

#include "archive/manifest.hpp"
#include "cli/common/span_options.hpp"
#include "linux/cluster/cluster_location.hpp"

namespace tidelock::cli {

// An archive has been written, and has not been found identical when it was run again.
struct FailedCheck : Failure {
  using Failure::Failure;
};

struct Following {
  ClusterLocation cluster;
  std::filesystem::path folder;
  SpanOptions span;
  std::string every;    // Rounds, or a time with its unit.
  std::string command;  // For the shell, with the archive as $1.
  bool only_outputs = false;
  // Writes one archive, or finishes it. See archive::plan_copy() for `whole_from`.
  std::function<void(const ClusterLocation&, const std::filesystem::path&, Rounds, Round whole_from)> write;
};

archive::Contents contents_for(const Graph& graph, bool only_outputs);

// Returns when the run or the span has ended, and all of it has been dealt with.
void follow(Following following);

}  // namespace tidelock::cli
