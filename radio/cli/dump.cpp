// Voltages for a trigger. They come from the feeds' logs, so no graph is waited for.
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/utsname.h>

#include <cmath>

#include "cli/archive/archive_options.hpp"
#include "cli/command.hpp"
#include "cli/common/any_cluster.hpp"
#include "cli/common/span_options.hpp"
#include "core/checksum.hpp"
#include "linux/cluster/cluster_reader.hpp"
#include "radio/correlator/correlator.hpp"
#include "radio/correlator/dada.hpp"
#include "radio/correlator/layout.hpp"
#include "radio/vdif/vdif_writer.hpp"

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

struct Antenna {
  std::string name;
  RunId run = 0;  // That logs it.
  std::optional<radio::VdifWriter> writer = {};
  std::string dada_header = {};  // In its place, at a rate that VDIF cannot have.
};

std::vector<Antenna> choose_antennas(const Options& options, const Plan& plan, const Graph& graph, Rounds span) {
  const auto correlator = radio::Correlator::in(graph);
  radio::insist(correlator.boards.empty() && !correlator.is_channelised,
                "only voltages of one input and band in each feed can be dumped; `pin` the span, and `read --feed` it");
  const std::vector<std::string> names = correlator.input_names();
  std::set<std::size_t> chosen;
  for (const std::string& name : options.antennas) {
    for (const std::size_t input : radio::inputs_named(names, name)) chosen.insert(input);
  }
  const double second_bytes = correlator.observation.bandwidth_hz * sizeof(radio::Sample);
  const bool fits_vdif = std::fmod(second_bytes, 8) == 0;  // A second is whole frames, and a frame whole words.
  radio::VdifHeader first = radio::VdifHeader::at(correlator.observation.start);
  first.format.parts = correlator.real ? 1 : 2;
  std::vector<Antenna> antennas;
  for (std::size_t input = 0; input < names.size(); ++input) {
    if (!chosen.empty() && !chosen.contains(input)) continue;
    const auto feed = std::ranges::find(graph.feeds, names[input], &LogSpec::name);
    if (feed == graph.feeds.end()) throw BadInput(names[input] + " is simulated, so its voltages are not logged");
    const std::optional<Guest>& guest = plan.options.guest;
    first.format.station = input;
    Antenna& antenna =
        antennas.emplace_back(Antenna{feed->name, guest && guest->follows(feed->name) ? guest->host : plan.run});
    if (fits_vdif) {
      antenna.writer.emplace(first, std::llround(second_bytes), feed->frame_bytes);
    } else {
      antenna.dada_header = radio::dada_header(correlator, span);
    }
  }
  return antennas;
}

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

void check_it_has(const Status& run, const std::vector<Antenna>& antennas, Round end) {
  for (const Antenna& antenna : antennas) {
    const auto feed = std::ranges::find(run.logs, antenna.name, &LogStatus::name);
    if (antenna.run != run.run || is_under_way(run.state) || feed == run.logs.end() || feed->committed >= end) continue;
    throw BadInput(
        fmt::format("run {} has ended, and has {} only up to round {}", run.name, feed->name, feed->committed));
  }
}

// Gives an antenna's frames in order, for as long as they are taken.
using Take = std::function<bool(ByteView frame)>;
using Read = std::function<void(const Antenna&, const Take&)>;

// False if it must begin again.
bool write_file(const Read& read, Antenna& antenna, Rounds span, const fs::path& path) {
  const Fd file(or_fail(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666), "make " + path.string()));
  write_fully(file.get(), std::as_bytes(std::span(antenna.dada_header)));
  std::vector<std::byte> bytes;
  bool fits = true;
  read(antenna, [&](ByteView frame) {
    if (!antenna.writer) bytes.insert(bytes.end(), frame.begin(), frame.end());
    fits = !antenna.writer || antenna.writer->write(span.first, frame, bytes);
    ++span.first;
    if (bytes.size() >= kLogBatchBytes) {
      write_fully(file.get(), bytes);
      bytes.clear();
    }
    return fits;
  });
  if (!fits) return false;
  write_fully(file.get(), bytes);
  if (!span.empty()) throw Failure(fmt::format("feed {} has ended at round {}", antenna.name, span.first));
  or_fail(fdatasync(file.get()), "sync " + path.string());
  return true;
}

// The files get their names only when all are whole.
void write_files(const Options& options, std::vector<Antenna>& antennas, const Read& read, Rounds span) {
  constexpr std::size_t kMostAtOnce = 16;
  const auto path_of = [&](const Antenna& antenna, const char* ending) {
    return fs::path(options.folder) / (antenna.name + ending);
  };
  all_cores(std::min(antennas.size(), kMostAtOnce))(antennas.size(), [&](std::size_t i) {
    while (!write_file(read, antennas[i], span, path_of(antennas[i], ".part"))) continue;
  });
  for (const Antenna& antenna : antennas)
    fs::rename(path_of(antenna, ".part"), path_of(antenna, antenna.writer ? ".vdif" : ".dada"));
  or_fail(fsync(Fd(open(options.folder.c_str(), O_RDONLY | O_CLOEXEC)).get()), "sync " + options.folder);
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

void tell(const Options& options, const Graph& graph, const std::vector<Antenna>& antennas, Rounds span) {
  const auto correlator = radio::Correlator::in(graph);
  fmt::print(stderr, "rounds {} up to {} of {} inputs are in {}, at {} samples a second{}\n", span.first, span.end,
             antennas.size(), options.folder, correlator.observation.bandwidth_hz * (correlator.real ? 2 : 1),
             antennas[0].writer ? "" : "; as DADA, since VDIF cannot have that rate");
}

Rounds span_between(std::pair<std::optional<Round>, std::optional<Round>> ends) {
  const Rounds span{ends.first.value_or(0), ends.second.value_or(0)};
  if (span.empty()) throw BadInput(fmt::format("there are no rounds from {} up to {}", span.first, span.end));
  return span;
}

int dump_archive(const Options& options) {
  const OpenArchive open(options.archive);
  const Rounds span = span_between(open.resolve(options.span));
  std::vector<Antenna> antennas = choose_antennas(options, {}, open.loaded.graph, span);
  for (const Antenna& antenna : antennas) open.log(antenna.name, true).choose(span.first, span.end);
  const Fd lock = take_folder(options.folder);
  const auto read = [&](const Antenna& antenna, const Take& take) {
    archive::ArchivedLog log = open.log(antenna.name, true);
    for (Round round = span.first; round < span.end && take(log.at(round)); ++round) continue;
  };
  write_files(options, antennas, read, span);
  tell(options, open.loaded.graph, antennas, span);
  return 0;
}

int dump(const Options& options) {
  AnyCluster cluster(options.cluster);
  ClientSession& session = cluster.ready_session();
  session.run_status();  // It refuses a run that there is not.
  session.await_observation();
  const Graph graph = session.graph();
  const Rounds span = span_between(options.span.resolve(session.view().plan(), graph));
  std::vector<Antenna> antennas = choose_antennas(options, session.view().plan(), graph, span);
  const Fd lock = take_folder(options.folder);

  std::map<RunId, std::string> runs;
  for (const Antenna& antenna : antennas) {
    if (runs.contains(antenna.run)) continue;
    const Status status = session.ask({.run = antenna.run, .links_of = kNoLinks});
    check_it_has(status, antennas, span.end);
    runs[antenna.run] = status.name;
  }
  const RunId pinned = runs.size() == 1 ? runs.begin()->first : session.view().plan().run;  // A guest's pin holds both.
  const std::string pin = name_of_pin(options, span);
  session.ask({.verb = Verb::pin, .run = pinned, .name = pin, .span = span});
  const auto read = [&](const Antenna& antenna, const Take& take) {
    ClusterLocation location = options.cluster;
    location.run = {runs.at(antenna.run), antenna.run};
    ClusterReader reader(location, antenna.name, true, span, true);
    while (const std::optional<Frames> frames = reader.next()) {
      for (Round round = frames->first; round < frames->end(); ++round) {
        if (!take(frames->at(round))) return;
      }
    }
  };
  write_files(options, antennas, read, span);
  tell(options, graph, antennas, span);
  if (options.unpin) {
    session.ask({.verb = Verb::unpin, .run = pinned, .name = pin});
  } else {
    fmt::print(stderr, "they stay in the cluster too, until `tidelock unpin --run {} {}`\n", runs.at(pinned), pin);
  }
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("folder", options->folder, "For the files, one for each input")->required();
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
