#include <fmt/format.h>

#include "cli/archive/archive_options.hpp"
#include "cli/archive/rerun_on_cluster.hpp"
#include "cli/command.hpp"

namespace tidelock::cli {
namespace {

int check_copy(const OpenArchive& open, const SpanOptions& span) {
  const auto [from, to] = open.resolve(span);
  const archive::Manifest& manifest = open.archive.manifest();
  if (to > manifest.rounds) throw BadInput(fmt::format("the archive goes only up to round {}", manifest.rounds));
  archive::check_everything(open.archive, {from.value_or(0), to.value_or(kForever)});
  fmt::print("intact\n");
  fmt::print(stderr, "{}: every byte is as it was signed; nothing was run again, since it has only its {}\n",
             manifest.name, manifest.contents == archive::Contents::input ? "input" : "outputs");
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<ArchiveOptions>();
  options->add_to(app);
  const auto rerun = std::make_shared<ClusterRerun>();
  rerun->cluster.add_to(app);
  app.add_option("--at-once", rerun->at_once,
                 "How many pieces of a run to audit side by side (default: as there is room)")
      ->check(CLI::Range(1, 16));
  app.add_flag("--json", rerun->json, "Print a run's verdict as JSON: identical, node, round and text");
  for (const char* option : {"--dir", "--etcd", "--run", "--at-once", "--json"})
    app.get_option(option)->excludes("folder");
  app.get_option("--graph")->needs("folder");
  app.footer(
      "Prints `identical` (exit code 0), or `different` or `could not tell` (1). It exits with 2 if an archive is\n"
      "damaged, or has no trusted signature. One of only input, or only outputs, is `intact` (0).");
  return [options, rerun] {
    if (options->folder.empty()) return audit_on_cluster(rerun->with(*options));
    options->only_compares = true;
    const OpenArchive open(*options, Unvouched::confine);
    if (!open.can_be_run()) return check_copy(open, options->span);
    const archive::RerunFrom rerun_from = open.rerun_from();
    archive::Rerun rerun = rerun_from(open.start, open.span.end);
    return open.report(audit(open.archive, open.loaded.graph, rerun, open.span, open.changes.empty(), rerun_from));
  };
}

const Command kCommand(Group::archive, "audit",
                       "Repeat a run or an archive, and name the first node and round that differ", define);

}  // namespace
}  // namespace tidelock::cli
