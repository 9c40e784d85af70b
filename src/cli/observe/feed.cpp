#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "cli/common/feed_format.hpp"
#include "client/feed_client.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/host/source_environment.hpp"
#include "log/frame_joiner.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  std::string node;
  Round from = 0;
  std::vector<FeedFormat::Open> formats;
};

// Moves a descriptor's bytes to a feed, as fast as its window allows.
class InputPump {
 public:
  InputPump(EventLoop& loop, int fd, FeedClient& feed, std::size_t frame_bytes)
      : loop_(loop), fd_(fd), feed_(feed), frames_(frame_bytes) {
    struct stat info {};
    fstat(fd_, &info);
    may_block_ = S_ISFIFO(info.st_mode) || S_ISSOCK(info.st_mode) || isatty(fd_) != 0;
    fcntl(fd_, F_SETPIPE_SZ, kLogBatchBytes);
    resume();
  }

  bool ended() const { return ended_; }
  std::size_t leftover_bytes() const { return frames_.leftover_bytes(); }

  void resume() {
    while (!may_block_ && wants_more()) read_some();
    if (!may_block_ || watch_ || !wants_more()) return;
    watch_ = loop_.watch(fd_, EPOLLIN, [this](std::uint32_t) {
      read_some();
      if (!wants_more()) watch_ = {};
    });
  }

 private:
  bool wants_more() const { return !ended_ && feed_.room() > 0; }

  void read_some() {
    std::size_t size = frames_.bytes_for(feed_.room());
    if (int waiting = 0; may_block_ && ioctl(fd_, FIONREAD, &waiting) == 0) {
      size = std::min<std::size_t>(size, std::max(waiting, 1));
    }
    const Buffer piece = Buffer::build(size, [&](std::span<std::byte> to) {
      size = or_fail(TEMP_FAILURE_RETRY(read(fd_, to.data(), to.size())), "read standard input");
    });
    ended_ = size == 0;
    if (Buffer frames = frames_.add(piece.slice(0, size)); !frames.empty()) feed_.push(std::move(frames));
  }

  EventLoop& loop_;
  int fd_;
  FeedClient& feed_;
  FrameJoiner frames_;
  bool may_block_ = false;
  bool ended_ = false;
  Watch watch_;
};

int feed(const Options& options) {
  ClientSession session(options.cluster.resolve());
  const LogId log = session.await_feed(options.node);
  const std::size_t frame_bytes = session.view().plan().logs[log].frame_bytes;

  std::unique_ptr<Decoder> decoder;
  for (const FeedFormat::Open& open : options.formats) {
    if (!decoder) decoder = open([&] { return session.graph(); }, options.from, frame_bytes);
  }
  FeedClient client(session.view(), log, options.from);
  InputPump input(session.loop(), decoder ? decoder->fd() : STDIN_FILENO, client, frame_bytes);
  const bool is_source = SourceEnvironment::of_this_process() != nullptr;  // What one prints is taken for frames.
  Acked last{.end = options.from};
  client.on_refused = [](const Refused& refused) { throw BadInput(explain(refused)); };
  client.on_acked = [&](const Acked& acked) {
    if (acked.end > last.end && !is_source) {
      fmt::print("acked {}\n", acked.end);
      std::fflush(stdout);
    }
    if (acked.notice != last.notice && !acked.notice.empty()) fmt::print(stderr, "{}\n", acked.notice);
    last = acked;
    input.resume();
  };
  const auto finished = [&] { return input.ended() && client.settled(); };
  bool was_unproven = false;
  while (!session.run_until(finished, 500ms)) {
    const bool is_unproven = session.view().plan().unproven;
    if (!std::exchange(was_unproven, is_unproven) && is_unproven)
      fmt::print(stderr, "the run takes no input until a recovery has proven where it ends; see `tidelock status`\n");
    if (options.cluster.is_stopped())
      throw Failure(fmt::format("the cluster has ended; resend from round {}", last.end));
  }
  if (decoder) decoder->finish();
  if (input.leftover_bytes() > 0) {
    throw BadInput(fmt::format("the input ends {} bytes into a frame of {}; that frame was not sent",
                               input.leftover_bytes(), frame_bytes));
  }
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("node", options->node, "The input node")->required(SourceEnvironment::of_this_process() == nullptr);
  app.add_option("--from", options->from, "The round of the first frame (default: 0)")->check(is_round());
  for (const FeedFormat::Define define_format : FeedFormat::all()) options->formats.push_back(define_format(app));
  return [options] { return feed(*options); };
}

const Command kCommand(Group::observe, "feed", "Send standard input to an input node, and print how much is durable",
                       define);

}  // namespace
}  // namespace tidelock::cli
