// The commands that `tidelock` hands over to `tidelock-ms`.
#include <fmt/format.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <list>
#include <mutex>

#include "cli/archive/archive_options.hpp"
#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "linux/cluster/cluster_reader.hpp"
#include "linux/cluster/described_run.hpp"
#include "linux/graph/load_graph.hpp"
#include "linux/os/limits.hpp"
#include "radio/ms/exporter.hpp"
#include "radio/ms/order_history.hpp"
#include "radio/ms/picture.hpp"

namespace tidelock::cli {
namespace {

struct SetOptions {
  std::string graph;
  std::string to;
  ClusterOptions cluster;
  ArchiveOptions archive;
  std::string output;
  bool follow = false;
  std::optional<Round> from;
  radio::Flagging flagging;
};

// A signal to end takes effect only between two writes, so that it leaves nothing half done.
constexpr int kIsWriting = 1 << 16;
std::atomic<int> state = 0;  // That, and the signal that has come. A library's thread may be the one that gets it.

void end_by(int signal) {
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void note_signal(int signal) {
  int before = state;
  while (!state.compare_exchange_weak(before, (before & kIsWriting) | signal)) {
  }
  if ((before & kIsWriting) == 0) end_by(signal);
}

void without_interruption(const std::function<void()>& write) {
  static std::mutex one_at_a_time;
  const std::lock_guard lock(one_at_a_time);
  if (const int signal = state.fetch_or(kIsWriting)) end_by(signal);
  write();
  if (const int signal = state.fetch_and(~kIsWriting) & ~kIsWriting) end_by(signal);
}

radio::Exporter::Options export_options(const SetOptions& options, const std::string& run, bool lacks_the_start = false,
                                        RunId id = 0) {
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) {
    if (std::signal(signal, note_signal) == SIG_IGN) std::signal(signal, SIG_IGN);
  }
  return {run,
          options.to,
          options.flagging,
          without_interruption,
          [](const std::string& line) { fmt::print(stderr, "{}\n", line); },
          lacks_the_start,
          id};
}

int export_standard_input(const SetOptions& options) {
  const Graph graph = load_graph(options.graph).graph;
  static std::array<char, 64 * kKiB> buffer;
  std::setvbuf(stdin, buffer.data(), _IOFBF, buffer.size());
  // The first label says which output this is, and so how large its frames are.
  radio::Label label;
  std::size_t got = std::fread(static_cast<void*>(&label), 1, sizeof label, stdin);
  const std::string& run = options.cluster.run.name;
  const bool is_amid_a_scan = label.scan.intent != radio::Intent::idle;
  radio::Exporter exporter(radio::Correlator::that_made(label, graph), graph,
                           export_options(options, run.empty() ? graph.name : run, is_amid_a_scan));
  if (got == sizeof label && label.tag == radio::Label::kTag && options.from.value_or(label.round) != label.round) {
    throw BadInput(fmt::format("the input begins with round {}; leave out --from", label.round));
  }
  std::vector<std::byte> frame(exporter.correlator().frame_bytes);
  std::memcpy(frame.data(), &label, got);
  for (; (got += std::fread(frame.data() + got, 1, frame.size() - got, stdin)) == frame.size(); got = 0)
    exporter.add(frame);
  if (std::ferror(stdin) != 0) throw Failure("cannot read standard input");
  if (got != 0) {
    throw BadInput(
        fmt::format("the input ends inside a frame; is it output '{}' of this graph?", exporter.correlator().output));
  }
  exporter.finish(true);
  return 0;
}

// night.ms becomes night-visibilities0.ms.
std::string path_for(const std::string& output, const std::string& given) {
  std::filesystem::path path = given.substr(0, given.find_last_not_of('/') + 1);
  return path.replace_filename(fmt::format("{}-{}{}", path.stem().string(), output, path.extension().string()));
}

class SubBand {
 public:
  SubBand(const ClusterLocation& cluster, const DescribedRun& run, std::string output, SetOptions options)
      : cluster_(cluster),
        run_(run),
        output_(std::move(output)),
        options_(std::move(options)),
        rounds_(run.kept_from(output_, options_.from)) {
    export_from(rounds_.first);
    read();
    const RoundSet pinned = run.plan.logs[run.plan.find_log(output_, false)].pinned.within({0, rounds_.first});
    if (!options_.from && !pinned.empty())
      fmt::print(stderr, "pins keep earlier rounds of {}, which --from gives: {}\n", output_, pinned.to_string());
    if (rounds_.end != kForever)
      fmt::print(stderr, "the pinned rounds of {} end at {}, and so will this\n", output_, rounds_.end);
  }

  Round next_round() const { return rounds_.first; }

  // False once it has finished. If it can read no further, it closes its set and notes why.
  bool advance(std::exception_ptr& failure) {
    std::optional<Frames> frames;
    try {
      frames = reader_->next();
    } catch (const Failure& error) {
      if (run_.graph.outputs.size() > 1) fmt::print(stderr, "{} goes no further: {}\n", output_, error.what());
      failure = std::current_exception();
      return break_off(), false;
    }
    // A run that has failed may be resumed. A follower is told of that by the reader.
    const bool has_ended = options_.follow || (run_.plan.ended() && !run_.plan.failed());
    if (!frames) return exporter_->finish(rounds_.end == kForever && has_ended), false;
    if (frames->first != rounds_.first) export_from(frames->first);
    for (; rounds_.first < frames->end(); ++rounds_.first) {
      exporter_->add(frames->at(rounds_.first));
      if (const std::optional<Round> first = exporter_->outgrown_scan()) return export_from(*first), read(), true;
    }
    return true;
  }

 private:
  void break_off() {
    try {
      exporter_->finish(false);
    } catch (const BadInput&) {  // It had no integration, and the reader's failure says why.
    }
  }

  void export_from(Round first) {
    rounds_.first = first;
    radio::Exporter::Options own = export_options(options_, run_.plan.name, first > run_.began(), run_.plan.run);
    own.orders_during = [this](Rounds sampled) { return radio::order_history(cluster_, run_.graph, sampled); };
    exporter_.emplace(radio::Correlator::in(run_.graph, output_), run_.graph, std::move(own));
  }

  void read() {
    reader_.emplace(cluster_, output_, false, rounds_, options_.follow);
    if (!options_.from) reader_->begin_with_what_is_kept();
  }

  const ClusterLocation& cluster_;
  const DescribedRun& run_;
  std::string output_;
  SetOptions options_;
  Rounds rounds_;  // Still to be read.
  std::optional<radio::Exporter> exporter_;
  std::optional<ClusterReader> reader_;
};

std::vector<std::string> chosen_outputs(const SetOptions& options, const Graph& graph) {
  if (options.output.empty()) return radio::Correlator::in(graph).outputs;
  return {radio::Correlator::in(graph, options.output).output};
}

// An archive does not say whether its run went on, so its last scan may be a part of one.
int export_archive(const SetOptions& options) {
  const OpenArchive open(options.archive);
  const Graph& graph = open.loaded.graph;
  const archive::Manifest& manifest = open.archive.manifest();
  radio::insist(!graph.outputs.empty(), "the archive is of a recording, and has no visibilities");
  const std::vector<std::string> outputs = chosen_outputs(options, graph);
  for (const std::string& output : outputs) {
    SetOptions own = options;
    if (outputs.size() > 1) own.to = path_for(output, options.to);
    archive::ArchivedLog log = open.log(output, false);
    const Rounds rounds = log.choose(options.from, std::nullopt);
    radio::Exporter exporter(radio::Correlator::in(graph, output), graph,
                             export_options(own, manifest.name, rounds.first > manifest.late.from));
    for (Round round = rounds.first; round < rounds.end; ++round) exporter.add(log.at(round));
    exporter.finish(false);
  }
  return 0;
}

int export_run(const SetOptions& options) {
  ClusterLocation cluster = options.cluster;
  const DescribedRun run = DescribedRun::at(cluster);
  radio::insist(!run.graph.outputs.empty(),
                fmt::format("run {} is a recording, and has no visibilities; give --run a guest of it", run.plan.name));
  const std::vector<std::string> outputs = chosen_outputs(options, run.graph);
  descriptor_limit();  // Which raises it: each sub-band's set has some 50 files open.
  std::list<SubBand> bands;
  for (const std::string& output : outputs) {
    SetOptions own = options;
    if (outputs.size() > 1) own.to = path_for(output, options.to);
    bands.emplace_back(cluster, run, output, own);
  }
  std::exception_ptr failure;
  while (!bands.empty()) {
    const auto last = std::ranges::min_element(bands, {}, &SubBand::next_round);
    if (!last->advance(failure)) bands.erase(last);
  }
  if (failure) std::rethrow_exception(failure);
  return 0;
}

Action define_ms(CLI::App& app) {
  const auto options = std::make_shared<SetOptions>();
  options->cluster.add_to(app);
  auto* graph =
      app.add_option("graph", options->graph, "In place of a cluster: the graph file of the output on standard input");
  options->archive.add_instead_of_cluster(app);
  graph->excludes("--archive");
  app.add_option("--to", options->to,
                 "The Measurement Set to make; with {scan} and perhaps {field} in it, one for each scan")
      ->required();
  app.add_option("--output", options->output,
                 "Only this one of several sub-bands; by default, each gets sets with its name")
      ->excludes(graph);
  app.add_flag("--follow", options->follow, "Wait for more, until the end of the run")
      ->excludes(graph)
      ->excludes("--archive");
  app.add_option("--from", options->from, "The output's first round. Standard input must begin with it")
      ->check(is_round());
  app.add_option("--flag-edges", options->flagging.edge_channels, "Flag this many channels at each end of the band");
  app.add_option("--max-saturated", options->flagging.max_saturated,
                 "Flag an input's channel in an integration if more than this share of it was saturated")
      ->capture_default_str()
      ->check(CLI::Range(0.0, 1.0));
  app.add_flag("--plain-weights", options->flagging.plain_weights,
               "Weigh by good seconds alone, and not by the inputs' powers; very short integrations need it");
  return [options] {
    if (!options->archive.folder.empty()) return export_archive(*options);
    return options->graph.empty() ? export_run(*options) : export_standard_input(*options);
  };
}

struct PictureOptions {
  std::string image;
  std::string sky;
  std::string to;
};

Action define_picture(CLI::App& app) {
  const auto options = std::make_shared<PictureOptions>();
  app.add_option("image", options->image, "A FITS image, such as WSClean makes")->required();
  app.add_option("--to", options->to, "The PNG file to write")->required();
  app.add_option("--sky", options->sky, "Draw a ring around each source in this file");
  return [options] {
    const auto sky = options->sky.empty() ? radio::SkyModel() : radio::parse_sky(read_file(options->sky), options->sky);
    radio::draw_picture(options->image, sky, options->to);
    return 0;
  };
}

const Command kMs(Group::radio, "ms", "Write a correlator's output as Measurement Sets", define_ms);
const Command kPicture(Group::radio, "picture", "Draw a FITS image of the sky as a PNG file", define_picture);

}  // namespace
}  // namespace tidelock::cli
