#include <fmt/format.h>

#include "cli/command.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/host/source_environment.hpp"
#include "linux/os/thread.hpp"
#include "radio/cli/flag_watch.hpp"
#include "radio/cli/frame_flags.hpp"
#include "radio/cli/vdif_flags.hpp"
#include "radio/cli/vdif_input.hpp"
#include "radio/correlator/correlator.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  VdifFlags vdif;
  FrameFlags frames;
};

CLI::Option* add_live(CLI::App& app, VdifFlags& flags) {
  return app.add_flag("--live", flags.options.is_live,
                      "It is no recording, so with a date before round 0 it is silent");
}

void refuse_boards(const Graph& graph) {
  if (radio::Correlator::is_in(graph) && !radio::Correlator::in(graph).boards.empty())
    throw BadInput(
        "a recording gives one input in one band, and this graph's feeds are boards; `receive` their packets");
}

// The frames do not wait for the cluster, and go on whatever becomes of the watch.
void convert_as_watched_source(radio::VdifOptions stream, const SourceJob& job) {
  FlagWatch watch(job.feeds.front());
  stream.is_spared = std::bind_front(&FlagWatch::is_spared, &watch);
  std::jthread watcher;
  const auto converting = std::make_shared<bool>();  // It ends before the thread is joined.
  watcher = start_thread("flag-watch", [&watch, converting = std::weak_ptr(converting)] {
    try {
      ClientSession session(ClusterLocation{}.resolve());
      std::optional<ControlCall> call;
      const Ticker ticker(session.loop(), FlagWatch::kPeriod, [&] { watch.look(session.view(), call); });
      session.run_until([&] { return converting.expired(); });
    } catch (const std::exception& error) {
      fmt::print(stderr, "cannot follow the run: {}\n", error.what());
    }
  });
  convert_standard_input(stream, STDOUT_FILENO);
}

int print_frames(const Options& options) {
  const Graph graph = options.frames.load();
  refuse_boards(graph);
  radio::VdifOptions stream = options.vdif.resolve(graph, options.frames.from, options.frames.round_bytes(graph));
  // While it passes over what the log has, this is all that shows that its antenna is not silent.
  std::int64_t skipped_to = 0;
  std::int64_t told = 0;
  std::chrono::steady_clock::time_point told_at;
  const auto tell = [&] {
    told_at = std::chrono::steady_clock::now();
    if (std::exchange(told, skipped_to) != skipped_to) tell_agent(fmt::format("{}{}", kSourceIsAt, told));
  };
  const SourceEnvironment* source = SourceEnvironment::of_this_process();
  if (source != nullptr) {
    stream.on_skipped = [&](std::int64_t round) {
      skipped_to = round;
      if (std::chrono::steady_clock::now() - told_at > 100ms) tell();
    };
  }
  if (source != nullptr && stream.flag_silent != kNever) {
    convert_as_watched_source(stream, source->job);
  } else {
    convert_standard_input(stream, STDOUT_FILENO);
  }
  tell();
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->frames.add_to(app);
  options->vdif.add_to(app);
  add_live(app, options->vdif);
  return [options] { return print_frames(*options); };
}

const Command kCommand(Group::radio, "vdif", "Print the frames that `feed --vdif` would send for standard input",
                       define);

FeedFormat::Open define_feed(CLI::App& app) {
  const auto flags = std::make_shared<VdifFlags>();
  auto* chosen = app.add_flag("--vdif")->description("Standard input is VDIF, whose time stamps decide the rounds");
  for (CLI::Option* option : flags->add_to(app)) option->needs(chosen);
  add_live(app, *flags)->needs(chosen);
  return [flags, chosen](ClientSession& session, LogId feed, Rounds wanted) -> std::unique_ptr<Decoder> {
    if (!*chosen) return nullptr;
    const Graph graph = session.graph();
    refuse_boards(graph);
    const LogLayout& log = session.view().plan().logs[feed];
    radio::VdifOptions options = flags->resolve(graph, wanted.first, log.frame_bytes);
    // A source has no next file, and nobody to read its exit code.
    if (SourceEnvironment::of_this_process() == nullptr) options.vouches_below = wanted.end;
    if (options.flag_silent == kNever) return std::make_unique<VdifPipe>(options);
    const auto watch = std::make_shared<FlagWatch>(log.name);
    options.is_spared = std::bind_front(&FlagWatch::is_spared, watch);
    auto pipe = std::make_unique<VdifPipe>(options);
    const auto call = std::make_shared<std::optional<ControlCall>>();
    pipe->meanwhile(session.loop(), FlagWatch::kPeriod, [=, &session] { watch->look(session.view(), *call); });
    return pipe;
  };
}

const FeedFormat kFeedFormat(define_feed);

}  // namespace
}  // namespace tidelock::cli
