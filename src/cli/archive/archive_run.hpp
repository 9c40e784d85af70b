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

// Submits it, has it fed, and returns once it is done. Throws Failure if it ends otherwise.
Status run_archive(const OpenArchive& open, const ClusterLocation& cluster, ClientSession& session,
                   const ArchiveRun& run);

// Compares what that saved with the archive.
Verdict compare_with_archive(const OpenArchive& open, ClientSession& session);

}  // namespace tidelock::cli
