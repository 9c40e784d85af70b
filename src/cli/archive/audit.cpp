#include "cli/archive/archive_options.hpp"
#include "cli/command.hpp"

namespace tidelock::cli {
namespace {

Action define(CLI::App& app) {
  const auto options = std::make_shared<ArchiveOptions>();
  options->add_to(app);
  app.footer(
      "Exits with 0 if identical, 1 if different, and 2 if the archive is damaged, or has no trusted signature.");
  return [options] {
    const OpenArchive open(*options);
    const Graph& graph = open.loaded.graph;
    archive::Rerun rerun(open.archive, graph, open.loaded.catalog, open.start, open.end, all_cores(graph));
    return open.report(audit(open.archive, graph, rerun, open.changes.empty()));
  };
}

const Command kCommand(Group::archive, "audit",
                       "Run an archive again here, and name the first node and round that differ", define);

}  // namespace
}  // namespace tidelock::cli
