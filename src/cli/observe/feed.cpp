#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "cli/common/feed_format.hpp"
#include "client/feed_client.hpp"
#include "linux/cluster/client_session.hpp"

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
      : loop_(loop), fd_(fd), feed_(feed), frame_bytes_(frame_bytes) {
    struct stat info {};
    fstat(fd_, &info);
    may_block_ = S_ISFIFO(info.st_mode) || S_ISSOCK(info.st_mode) || isatty(fd_) != 0;
    fcntl(fd_, F_SETPIPE_SZ, kLogBatchBytes);
    resume();
  }

  bool ended() const { return ended_; }
  std::size_t leftover_bytes() const { return partial_bytes_; }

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
    std::size_t size = feed_.room() * frame_bytes_ - partial_bytes_;
    if (int waiting = 0; may_block_ && ioctl(fd_, FIONREAD, &waiting) == 0) {
      size = std::min<std::size_t>(size, std::max(waiting, 1));
    }
    const Buffer piece = Buffer::build(size, [&](std::span<std::byte> to) {
      size = or_fail(TEMP_FAILURE_RETRY(read(fd_, to.data(), to.size())), "read standard input");
    });
    ended_ = size == 0;
    if (!ended_) take(piece.slice(0, size));
  }

  // A large frame comes through a pipe in many pieces, which are joined only once.
  void take(const Buffer& piece) {
    partial_.push_back(piece);
    partial_bytes_ += piece.size();
    if (partial_bytes_ < frame_bytes_) return;
    const Buffer bytes = Buffer::join(std::exchange(partial_, {}));
    partial_bytes_ %= frame_bytes_;
    const std::size_t whole = bytes.size() - partial_bytes_;
    if (partial_bytes_ > 0) partial_.push_back(bytes.slice(whole));
    feed_.push(bytes.slice(0, whole));
  }

  EventLoop& loop_;
  int fd_;
  FeedClient& feed_;
  std::size_t frame_bytes_;
  bool may_block_ = false;
  bool ended_ = false;
  Buffers partial_;
  std::size_t partial_bytes_ = 0;
  Watch watch_;
};

int feed(const Options& options) {
  ClientSession session(options.cluster.resolve());
  session.await_observation();
  const LogId log = session.view().plan().find_log(options.node, true);
  const std::size_t frame_bytes = session.view().plan().logs[log].frame_bytes;

  std::unique_ptr<Decoder> decoder;
  for (const FeedFormat::Open& open : options.formats) {
    if (!decoder) decoder = open([&] { return session.graph(); }, options.from, frame_bytes);
  }
  FeedClient client(session.view(), log, options.from);
  InputPump input(session.loop(), decoder ? decoder->fd() : STDIN_FILENO, client, frame_bytes);
  Acked last{.end = options.from};
  client.on_refused = [](const Refused& refused) { throw BadInput(explain(refused)); };
  client.on_acked = [&](const Acked& acked) {
    if (acked.end > last.end) {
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
  app.add_option("node", options->node, "The input node")->required();
  app.add_option("--from", options->from, "The round of the first frame (default: 0)")->check(is_round());
  for (const FeedFormat::Define define_format : FeedFormat::all()) options->formats.push_back(define_format(app));
  return [options] { return feed(*options); };
}

const Command kCommand(Group::observe, "feed", "Send standard input to an input node, and print how much is durable",
                       define);

}  // namespace
}  // namespace tidelock::cli
