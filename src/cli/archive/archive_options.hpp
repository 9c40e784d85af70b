// What `audit` and `replay` share: an archive that has been checked, with the code to run it.
#pragma once

#include <CLI/CLI.hpp>

#include "archive/audit.hpp"
#include "cli/common/span_options.hpp"
#include "linux/disk/archive_folder.hpp"
#include "linux/graph/load_graph.hpp"

namespace tidelock::cli {

// Must stay where it is from add_to() until the options are parsed.
struct ArchiveOptions {
  std::string folder;
  SpanOptions span;
  bool other_code = false;
  std::vector<std::string> plugins;

  void add_to(CLI::App& app);
};

struct OpenArchive {
  // Throws BadInput if any byte has changed, or if the code has and the options do not allow that.
  explicit OpenArchive(const ArchiveOptions& options);

  // Prints the verdict, and returns the exit code.
  int report(const archive::Verdict& verdict) const;

  ArchiveFolder folder;
  archive::Archive archive;
  archive::Checkpoint start;
  std::vector<std::string> changed_code;
  LoadedGraph loaded;
};

// Shares a re-run among this machine's cores.
archive::ForEach all_cores(const Graph& graph);

}  // namespace tidelock::cli
