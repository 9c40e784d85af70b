#include <fmt/format.h>

#include "cli/command.hpp"
#include "linux/host/source_environment.hpp"
#include "radio/cli/frame_flags.hpp"
#include "radio/cli/vdif_flags.hpp"
#include "radio/cli/vdif_input.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  VdifFlags vdif;
  FrameFlags frames;
};

int print_frames(const Options& options) {
  const Graph graph = options.frames.load();
  radio::VdifOptions stream = options.vdif.resolve(graph, options.frames.from, options.frames.round_bytes(graph));
  // While it passes over what the log has, this is all that shows that its antenna is not silent.
  std::int64_t skipped_to = 0;
  std::int64_t told = 0;
  std::chrono::steady_clock::time_point told_at;
  const auto tell = [&] {
    told_at = std::chrono::steady_clock::now();
    if (std::exchange(told, skipped_to) != skipped_to) tell_agent(fmt::format("{}{}", kSourceIsAt, told));
  };
  if (SourceEnvironment::of_this_process() != nullptr) {
    stream.on_skipped = [&](std::int64_t round) {
      skipped_to = round;
      if (std::chrono::steady_clock::now() - told_at > 100ms) tell();
    };
  }
  convert_standard_input(stream, STDOUT_FILENO);
  tell();
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->frames.add_to(app);
  options->vdif.add_to(app);
  return [options] { return print_frames(*options); };
}

const Command kCommand(Group::radio, "vdif", "Print the frames that `feed --vdif` would send for standard input",
                       define);

FeedFormat::Open define_feed(CLI::App& app) {
  const auto flags = std::make_shared<VdifFlags>();
  auto* chosen = app.add_flag("--vdif")->description("Standard input is VDIF, whose time stamps decide the rounds");
  for (CLI::Option* option : flags->add_to(app)) option->needs(chosen);
  return [flags, chosen](const auto& graph, Rounds wanted, std::size_t frame_bytes) -> std::unique_ptr<Decoder> {
    if (!*chosen) return nullptr;
    radio::VdifOptions options = flags->resolve(graph(), wanted.first, frame_bytes);
    // A source has no next file, and nobody to read its exit code.
    if (SourceEnvironment::of_this_process() == nullptr) options.vouches_below = wanted.end;
    return std::make_unique<VdifPipe>(options);
  };
}

const FeedFormat kFeedFormat(define_feed);

}  // namespace
}  // namespace tidelock::cli
