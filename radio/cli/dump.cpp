#include <fmt/format.h>
#include <sys/file.h>
#include <sys/utsname.h>

#include "cli/archive/archive_options.hpp"
#include "cli/command.hpp"
#include "cli/common/any_cluster.hpp"
#include "cli/common/span_options.hpp"
#include "core/checksum.hpp"
#include "radio/cli/voltage_files.hpp"

namespace tidelock::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  ClusterOptions cluster;
  ArchiveOptions archive;
  std::string folder;
  SpanOptions span;
  std::vector<std::string> antennas;
  bool unpin = false;
};

// It is this dump's alone while the result is open.
Fd take_folder(const fs::path& folder) {
  std::error_code error;
  fs::create_directories(folder, error);
  if (error) throw BadInput(fmt::format("cannot make the folder {}: {}", folder.string(), error.message()));
  Fd lock(or_fail(open(folder.c_str(), O_RDONLY | O_CLOEXEC), "open " + folder.string()));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
    throw BadInput(fmt::format("another dump is writing to {}; choose a new folder", folder.string()));
  for (const fs::path& file : fs::directory_iterator(folder)) {
    if (file.extension() == ".vdif") throw BadInput(folder.string() + " has VDIF files already; choose a new folder");
    if (file.extension() == ".dada") throw BadInput(folder.string() + " has DADA files already; choose a new folder");
  }
  return lock;
}

void check_it_has(const Status& run, const VoltageFiles& files, Round end) {
  for (const VoltageFiles::Feed& wanted : files.feeds()) {
    const auto feed = std::ranges::find(run.logs, wanted.name, &LogStatus::name);
    if (wanted.run.run != run.run || is_under_way(run.state) || feed == run.logs.end() || feed->committed >= end)
      continue;
    throw BadInput(
        fmt::format("run {} has ended, and has {} only up to round {}", run.name, feed->name, feed->committed));
  }
}

// A pin that it will remove must be no other dump's. The same command on the same host finds its own again.
std::string name_of_pin(const Options& options, Rounds span) {
  std::string name = fmt::format("dump-{}-{}", span.first, span.end);
  if (!options.unpin) return name;
  utsname host{};
  or_fail(uname(&host), "find this host's name");
  const std::string place = host.nodename + fs::canonical(options.folder).string();
  return fmt::format("{}-{:08x}", name, checksum(encode(std::tie(place, options.antennas)).view()));
}

Rounds span_between(std::pair<std::optional<Round>, std::optional<Round>> ends) {
  const Rounds span{ends.first.value_or(0), ends.second.value_or(0)};
  if (span.empty()) throw BadInput(fmt::format("there are no rounds from {} up to {}", span.first, span.end));
  return span;
}

int dump_archive(const Options& options) {
  const OpenArchive open(options.archive);
  const Rounds span = span_between(open.resolve(options.span));
  const VoltageFiles files({}, open.loaded.graph, options.antennas);
  for (const VoltageFiles::Feed& feed : files.feeds()) open.log(feed.name, true).choose(span.first, span.end);
  const Fd lock = take_folder(options.folder);
  files.write(open, span, options.folder);
  fmt::print(stderr, "{}\n", files.describe(span, options.folder));
  return 0;
}

int dump(const Options& options) {
  if (options.unpin && options.cluster.resolve().key.rights() == Rights::astronomer)
    throw BadInput("this key cannot unpin; leave out --unpin");
  AnyCluster cluster(options.cluster);
  ClientSession& session = cluster.ready_session();
  session.run_status();  // It refuses a run that there is not.
  session.await_observation();
  const Graph graph = session.graph();
  const Rounds span = span_between(options.span.resolve(session.view().plan(), graph));
  const VoltageFiles files(session.view().plan(), graph, options.antennas);
  const Fd lock = take_folder(options.folder);

  std::map<RunId, std::string> runs;
  for (const VoltageFiles::Feed& feed : files.feeds()) {
    if (runs.contains(feed.run.run)) continue;
    const Status status = session.ask({.run = feed.run.run, .links_of = kNoLinks});
    check_it_has(status, files, span.end);
    runs[feed.run.run] = status.name;
  }
  const RunId pinned = runs.size() == 1 ? runs.begin()->first : session.view().plan().run;  // A guest's pin holds both.
  const std::string pin = name_of_pin(options, span);
  session.ask({.verb = Verb::pin, .run = pinned, .name = pin, .span = span});
  files.write(options.cluster, span, options.folder);
  fmt::print(stderr, "{}\n", files.describe(span, options.folder));
  if (options.unpin) {
    session.ask({.verb = Verb::unpin, .run = pinned, .name = pin});
  } else {
    fmt::print(stderr, "they stay in the cluster too, until `tidelock unpin --run {} {}`\n", runs.at(pinned), pin);
  }
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("folder", options->folder, "For the files, one for each input in each band")->required();
  options->cluster.add_to(app);
  options->archive.add_instead_of_cluster(app);
  options->span.add_to(app);
  for (const char* option : {"--from", "--to"}) app.get_option(option)->required();
  app.add_option("--antennas", options->antennas, "Only these antennas or inputs")
      ->type_name("NAME[,NAME]")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_flag("--unpin", options->unpin, "Let the cluster trim the span once the files are written")
      ->excludes("--archive");
  app.footer("It waits for rounds that are still to come. `tidelock feed --vdif` makes the same frames of a file.");
  return [options] { return options->archive.folder.empty() ? dump(*options) : dump_archive(*options); };
}

const Command kCommand(Group::radio, "dump", "Pin a span of the antennas' voltages, and write it as VDIF", define);

}  // namespace
}  // namespace tidelock::cli
