// An archive as an ordinary run on a cluster, which is what `replay` and `import` both make of it.
#pragma once

#include "cli/archive/archive_options.hpp"
#include "linux/cluster/client_session.hpp"

namespace tidelock::cli {

struct ArchiveRun {
  std::string name;
  std::uint64_t id = 0;  // Under the same name and id, it is resumed.
  std::uint32_t machines = 2;
};

struct ArchiveOutcome {
  Status status;
  Verdict verdict;
};

// Submits it, has it fed, and once it is done compares what it saved with the archive. Throws Failure if it ends
// otherwise.
ArchiveOutcome run_archive(const OpenArchive& open, const ClusterLocation& cluster, ClientSession& session,
                           const ArchiveRun& run);

// Logs the feeds of a recording's archives, which are one span after another, in any order. It checks them all before
// it asks for the `session`.
Status import_recording(ArchiveOptions options, const std::vector<std::string>& folders, const ClusterLocation& cluster,
                        const std::function<ClientSession&()>& session, const ArchiveRun& run);

}  // namespace tidelock::cli
