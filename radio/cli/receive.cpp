#include "radio/cli/receive.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/command.hpp"
#include "linux/cluster/last_status.hpp"
#include "linux/host/source_environment.hpp"
#include "linux/streams/stream_places.hpp"
#include "log/reader.hpp"

namespace tidelock::cli {
namespace {

// `run` takes its cluster away when the run ends, which may be before a receiver has heard of that.
std::optional<RunState> end_after(Duration unix_time, const ClusterLocation& cluster) {
  try {
    const Status last = load_last_status(cluster);
    const bool ended = last.state == RunState::done || last.state == RunState::stopped;
    return ended && std::chrono::milliseconds(last.unix_ms) >= unix_time ? std::optional(last.state) : std::nullopt;
  } catch (const Failure&) {
    return std::nullopt;
  }
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<ReceiveOptions>();
  options->cluster.add_to(app);
  const char* stream = std::getenv(kStreamVariable);  // NOLINT(*mt-unsafe)
  app.add_option("node", options->node, "The input node")
      ->each([options](const std::string& feed) { options->packets.vdif.board.feed = feed; })
      ->required(stream == nullptr && SourceEnvironment::of_this_process() == nullptr);
  app.add_flag("--json", options->json, "Print the counts of packets each second");
  options->packets.add_to(app);
  app.footer("It goes on from the feed's last round. Two receivers of one stream may run at once, and either may die.");
  return [options, stream] {
    if (stream != nullptr) return receive_for_job(options->packets, stream);
    return options->packets.pcap.empty() ? receive_by_hand(*options) : receive_capture(*options);
  };
}

const Command kCommand(Group::radio, "receive", "Log a digitiser's packets, live or from a capture, to an input node",
                       define);

}  // namespace

ReceiveSession::ReceiveSession(const ReceiveOptions& given)
    : options(given),
      client(options.cluster.resolve()),
      intake(options.packets, true),
      feed(client.await_feed(options.node)),
      frame_bytes(plan().logs[feed].frame_bytes),
      graph(client.graph()),
      alive_at_(client.loop().now()),
      began_(client.loop().unix_time()) {
  if (!options.cluster.resolve().key.may_write()) throw BadInput(kReadOnlyKey);
}

std::optional<Round> ReceiveSession::find_end(Duration patience) {
  std::optional<Round> end;
  LogReader reader(client.view().access(), feed);
  bool is_asking = false;
  const auto ask = [&] {
    if (std::exchange(is_asking, true)) return;
    reader.ask_end([&](std::optional<LogReader::End> found) {
      is_asking = false;
      if (found) end = found->committed;
      if (!found) client.view().hurry();
    });
  };
  const Ticker asker(client.loop(), 20ms, ask);
  ask();
  const auto is_found = [&] { return end.has_value(); };
  patience == kNever ? run_until(is_found, [] {}) : void(client.run_until(is_found, patience));
  if (!plan().under_way() || (!end && patience == kNever)) throw Failure("the run has ended");
  found_end_ = end.value_or(0);
  return end;
}

void ReceiveSession::run_until(const std::function<bool()>& done, const Task& each_second) {
  while (!client.run_until([&] { return done() || !plan().under_way(); }, 1s)) {
    const bool stopped = options.cluster.is_stopped();
    if (stopped) unheard_end_ = end_after(began_, options.cluster);
    if (unheard_end_) return;
    if (!stopped) note_room_to_wait();
    if (to_seconds(client.loop().now() - alive_at_) > options.packets.hold_s + 1)
      throw Failure("the cluster has stopped");
    each_second();
  }
}

void ReceiveSession::print_progress(const Volunteer& volunteer, std::uint64_t held_bytes) {
  const bool is_source = SourceEnvironment::of_this_process() != nullptr;  // What one prints is taken for frames.
  const Round acked = volunteer.is_known() ? volunteer.acked() : found_end_;
  if (options.json && !is_source) {
    const nlohmann::ordered_json line = {{"acked", acked}, {"held_bytes", held_bytes}, {"packets", intake.counts()}};
    fmt::print("{}\n", line.dump());
  } else if (!is_source && std::exchange(acked_, acked) != acked) {
    fmt::print("acked {}\n", acked);
  }
  std::fflush(stdout);
  intake.report_trouble();
  if (std::exchange(notice_, volunteer.notice()) != volunteer.notice() && !notice_.empty())
    fmt::print(stderr, "{}\n", notice_);
}

void ReceiveSession::report_end() {
  intake.report_end();
  if (plan().state == RunState::failed) throw Failure("the run has failed; see `tidelock status`");
}

}  // namespace tidelock::cli
