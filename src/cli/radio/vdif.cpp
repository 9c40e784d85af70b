#include <fcntl.h>
#include <fmt/format.h>

#include <cmath>

#include "cli/command.hpp"
#include "cli/radio/utc.hpp"
#include "cli/radio/vdif_options.hpp"
#include "linux/graph/load_graph.hpp"
#include "linux/host/node_channel.hpp"
#include "linux/os/worker_pool.hpp"
#include "radio/correlator.hpp"

namespace tidelock::cli {

std::vector<CLI::Option*> VdifFlags::add_to(CLI::App& app) {
  return {
      app.add_option("--thread", options.thread, "The VDIF thread to take")->capture_default_str(),
      app.add_option("--channel", options.channel, "The channel of that thread to take")->capture_default_str(),
      app.add_flag("--twos-complement", options.twos_complement, "The samples are not offset binary"),
      app.add_option("--sample-rate", options.sample_rate, "Of one channel; by default, the correlator's"),
      app.add_option("--start", start, "When round 0 was sampled, in UTC; by default, the correlator's start"),
      app.add_option("--until", options.until, "Stop before this round, and flag up to it if the stream ends first"),
      app.add_option("--max-gap", options.max_gap_s, "Refuse a jump in time of more seconds than this")
          ->capture_default_str()};
}

radio::VdifOptions VdifFlags::resolve(const Graph& graph, Round from, std::size_t round_bytes) const {
  radio::VdifOptions resolved = options;
  resolved.from = from;
  resolved.round_bytes = round_bytes;
  if (!start.empty()) resolved.start = parse_utc(start);
  if (!radio::Correlator::is_in(graph)) return resolved;

  const auto correlator = radio::Correlator::in(graph);
  resolved.real = correlator.real;
  if (!resolved.start) resolved.start = correlator.observation.start;
  if (resolved.sample_rate == 0)
    resolved.sample_rate = std::llround(correlator.observation.bandwidth_hz * (correlator.real ? 2 : 1));
  return resolved;
}

namespace {

// Ends by saying on standard error what was flagged.
void convert_standard_input(const radio::VdifOptions& options, int output) {
  radio::VdifConverter converter(options, [output](ByteView frames) { write_all(output, frames); });
  std::vector<std::byte> chunk(256 * kKiB);
  while (!converter.done()) {
    const ssize_t got = ::read(STDIN_FILENO, chunk.data(), chunk.size());
    if (got == 0) break;
    if (got > 0 || errno != EINTR) converter.push(ByteView(chunk).first(or_fail(got, "read standard input")));
  }
  converter.finish();
  const auto& counts = converter.counts();
  fmt::print(stderr, "VDIF thread {}: {} valid frames, {} invalid, {} repeated or too late; {:.1f} rounds flagged\n",
             options.thread, counts.frames, counts.invalid, counts.dropped,
             static_cast<double>(counts.flagged_bytes) / static_cast<double>(options.round_bytes));
}

struct Options {
  VdifFlags vdif;
  std::string graph;
  Round from = 0;
  std::size_t frame_bytes = 4096;
};

int print_frames(const Options& options) {
  const Graph graph = options.graph.empty() ? Graph() : load_graph(options.graph).graph;
  const std::size_t frame_bytes =
      options.graph.empty() ? options.frame_bytes : radio::Correlator::in(graph).channels * sizeof(radio::Cell);
  convert_standard_input(options.vdif.resolve(graph, options.from, frame_bytes), STDOUT_FILENO);
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  auto* graph = app.add_option("graph", options->graph, "The correlator that the frames are for");
  app.add_option("--frame", options->frame_bytes, "Or their size")
      ->check(CLI::Range(std::size_t{4}, kMaxFrameBytes))
      ->excludes(graph);
  app.add_option("--from", options->from, "The first round");
  options->vdif.add_to(app);
  return [options] { return print_frames(*options); };
}

const Command kCommand(Group::radio, "vdif", "Print the frames that `feed --vdif` would send for standard input",
                       define);

}  // namespace

VdifPipe::VdifPipe(const radio::VdifOptions& options) {
  std::array<int, 2> ends{};
  or_fail(pipe2(ends.data(), O_CLOEXEC), "make a pipe");
  frames_ = Fd(ends[0]);
  const auto convert = std::make_shared<std::packaged_task<void()>>([options, end = ends[1]] {
    const Fd output(end);
    convert_standard_input(options, output.get());
  });
  outcome_ = convert->get_future();
  // Detached, since it may be waiting for input that never comes when the feed is refused.
  start_thread("vdif", [convert] { (*convert)(); }).detach();
}

}  // namespace tidelock::cli
