// What `audit`, `replay` and `import` share: an archive whose signature has been checked, with the code to run it.
#pragma once

#include "archive/archived_log.hpp"
#include "cli/command_line.hpp"
#include "cli/common/span_options.hpp"
#include "linux/disk/archive_folder.hpp"
#include "linux/graph/load_graph.hpp"

namespace tidelock::cli {

// Must stay where it is from add_to() until the options are parsed.
struct ArchiveOptions {
  std::string folder;
  std::vector<std::string> trust;
  bool trust_code = false;
  SpanOptions span;
  std::string graph;
  bool other_code = false;
  std::vector<std::string> plugins;
  bool takes_recording = false;
  bool only_compares = false;  // No output leaves, so none need say that another graph made it.

  bool is_only_read = false;  // So it need not be one that can be run again, and `span` is left to its reader.

  // For a command that otherwise reads a cluster, and has its options already.
  void add_instead_of_cluster(CLI::App& app);
  void add_folder_to(CLI::App& app);
  void add_to(CLI::App& app);  // That, and the ways to run it otherwise.
};

// What becomes of code for which neither the archive's signer nor this user has vouched.
enum class Unvouched { refuse, confine };

struct OpenArchive {
  // Throws BadInput unless it has a trusted signature, and loads none of its code before that. Frames and checkpoints
  // are checked as they are read. A process that is confined can do no more than audit.
  explicit OpenArchive(const ArchiveOptions& options, Unvouched unvouched = Unvouched::refuse);

  archive::RerunFrom rerun_from() const;  // In this process.
  archive::ArchivedLog log(const std::string& name, bool is_feed) const {
    return {archive, loaded.graph, name, is_feed, rerun_from()};
  }
  std::pair<std::optional<Round>, std::optional<Round>> resolve(const SpanOptions& span) const;
  bool can_be_run() const { return archive.manifest().contents == archive::Contents::everything; }

  // Prints the verdict, and returns the exit code.
  int report(const Verdict& verdict) const;

  ArchiveFolder folder;
  archive::Archive archive;
  std::vector<std::string> changes;     // To the code or the graph, that the options ask for.
  std::vector<NodeId> begin_otherwise;  // With another state than was observed, so no checkpoint serves them.
  LoadedGraph loaded;
  archive::Checkpoint start;
  Rounds span;  // That a verdict is about.
};

// Shares so many tasks at a time among this machine's cores.
archive::ForEach all_cores(std::size_t tasks);

// Those in the folder that are no part of that archive. Throws BadInput if it cannot see them all.
std::vector<std::filesystem::path> unlisted_files(const std::filesystem::path& folder,
                                                  const archive::Manifest& manifest);

}  // namespace tidelock::cli
