#include "cli/archive/archive_options.hpp"
#include "cli/archive/rerun_on_cluster.hpp"
#include "cli/command.hpp"

namespace tidelock::cli {
namespace {

Action define(CLI::App& app) {
  const auto options = std::make_shared<ArchiveOptions>();
  options->add_to(app);
  const auto rerun = std::make_shared<ClusterRerun>();
  rerun->cluster.add_to(app);
  app.add_option("--at-once", rerun->at_once,
                 "How many pieces of a run to audit side by side (default: as there is room)")
      ->check(CLI::Range(1, 16));
  for (const char* option : {"--dir", "--etcd", "--run", "--at-once"}) app.get_option(option)->excludes("folder");
  app.get_option("--graph")->needs("folder");
  app.footer(
      "Prints `identical` (exit code 0), or `different` or `could not tell` (1). It exits with 2 if an archive is\n"
      "damaged, or has no trusted signature.");
  return [options, rerun] {
    if (options->folder.empty()) return audit_on_cluster(rerun->with(*options));
    options->only_compares = true;
    const OpenArchive open(*options, Unvouched::confine);
    const archive::RerunFrom rerun_from = open.rerun_from();
    archive::Rerun rerun = rerun_from(open.start, open.span.end);
    return open.report(audit(open.archive, open.loaded.graph, rerun, open.span, open.changes.empty(), rerun_from));
  };
}

const Command kCommand(Group::archive, "audit",
                       "Repeat a run or an archive, and name the first node and round that differ", define);

}  // namespace
}  // namespace tidelock::cli
