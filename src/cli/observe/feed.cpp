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
#include "log/reader.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  std::string node;
  Round from = 0;
  std::vector<FeedFormat::Open> formats;
};

// A feed's client. With a decoder, or as a source, it goes on past rounds that were flagged while its stream was
// silent.
class Feeder {
 public:
  Feeder(ClusterView& view, LogId log, Round from, Decoder* decoder)
      : view_(view),
        log_(log),
        frame_bytes_(view.plan().logs[log].frame_bytes),
        first_kept_(from),
        next_(from),
        decoder_(decoder),
        reader_(view.access(), log),
        end_finder_(view.access(), log) {
    open(from);
  }

  bool settled() const { return !is_refused_ && client_->settled(); }
  Round room() const { return is_refused_ ? 0 : client_->room(); }
  Round reached() const { return first_kept_; }  // Acknowledged or passed over.
  // The log has all its samples below this. What was trimmed may reach beyond the input that has been seen.
  Round vouched_end() const { return std::min({first_kept_, next_, unlogged_.next(0)}); }
  Round passed_over() const { return passed_over_; }
  const RoundSet& unlogged() const { return unlogged_; }  // Those of them for which it had samples.

  void push(Buffer frames) {
    const Round first = std::exchange(next_, next_ + frames.size() / frame_bytes_);
    note_unlogged(first, frames, client_->end());
    if (next_ <= client_->end()) return;
    frames = frames.slice((client_->end() - first) * frame_bytes_);
    if (passes_flags_) kept_.push_back(frames);
    client_->push(std::move(frames));
  }

  // Call it now and then.
  void watch_log() {
    if (decoder_ == nullptr || std::exchange(watched_, next_) != next_ || std::exchange(is_asking_, true)) return;
    end_finder_.ask_end([this](std::optional<LogReader::End> end) {
      is_asking_ = false;
      if (end) decoder_->note_logged(end->committed);
    });
  }

  std::function<void(const Acked&)> on_acked;

 private:
  void open(Round first) {
    forget_before(first);
    is_refused_ = false;
    client_.emplace(view_, log_, first);
    client_->on_acked = [this](const Acked& acked) {
      if (acked.end > first_kept_) written_end_ = acked.end;
      forget_before(acked.end);
      on_acked(acked);
    };
    client_->on_refused = [this](const Refused& refused) { go_on_after(refused); };
    for (const Buffer& frames : kept_) client_->push(frames);
  }

  void forget_before(Round round) {
    while (first_kept_ < round && !kept_.empty()) {
      const Round count = std::min<Round>(round - first_kept_, kept_.front().size() / frame_bytes_);
      kept_.front() = kept_.front().slice(count * frame_bytes_);
      if (kept_.front().empty()) kept_.pop_front();
      first_kept_ += count;
    }
    first_kept_ = std::max(first_kept_, round);
  }

  // The round in which a live stream fell silent could not be sent, since the rest of it might still have come.
  void note_unlogged(Round first, const Buffer& frames, Round end) {
    for (Round round = first; round < std::min(end, first + frames.size() / frame_bytes_); ++round) {
      const ByteView frame = frames.view().subspan((round - first) * frame_bytes_, frame_bytes_);
      const bool fell_silent = round == written_end_ && is_flagged(frame.last(1));
      if (!is_flagged(frame) && !fell_silent) unlogged_.add({round, round + 1});
    }
  }

  void pass_over(Round end) {
    passed_over_ += end - first_kept_;
    for (Round round = first_kept_; const Buffer& frames : kept_)
      note_unlogged(std::exchange(round, round + frames.size() / frame_bytes_), frames, end);
    open(end);
  }

  // If it has been writing, or was told where the log ended, then what was trimmed beyond that is what others logged in
  // its silence. Otherwise it may leave out only its own flags.
  Round end_of_silence(Round trimmed) const {
    if (written_end_ || SourceEnvironment::of_this_process() != nullptr) return std::max(first_kept_, trimmed);
    Round round = first_kept_;
    for (const Buffer& frames : kept_) {
      for (std::size_t at = 0; at < frames.size(); at += frame_bytes_, ++round) {
        if (round >= trimmed || !is_flagged(frames.view().subspan(at, frame_bytes_))) return round;
      }
    }
    return round;
  }

  void go_on_after(const Refused& refused) {
    const Round next = refused.reason == Refusal::trimmed ? end_of_silence(refused.round) : first_kept_;
    if (!passes_flags_ || (refused.reason != Refusal::conflict && next == first_kept_))
      throw BadInput(explain(refused));
    is_refused_ = true;
    if (next > first_kept_) return view_.loop().post(life_.guard([this, next] { pass_over(next); }));
    forget_before(refused.round);
    well_formed(!kept_.empty(), "a conflict in a round that was not sent");
    const Rounds rounds{refused.round, refused.round + kept_.front().size() / frame_bytes_};
    reader_.read(rounds, [this, refused](const Frames& logged) {
      Round round = refused.round;
      while (round < logged.end() && is_flagged(logged.at(round))) ++round;
      if (round == refused.round && !logged.records.empty()) throw BadInput(explain(refused));
      pass_over(round);
    });
  }

  ClusterView& view_;
  LogId log_;
  std::size_t frame_bytes_;
  Round first_kept_;
  Round next_;  // Of the input.
  Decoder* decoder_;
  bool passes_flags_ = decoder_ != nullptr || SourceEnvironment::of_this_process() != nullptr;
  std::deque<Buffer> kept_;  // Until they are acknowledged.
  std::optional<FeedClient> client_;
  LogReader reader_;
  LogReader end_finder_;
  bool is_refused_ = false;
  std::optional<Round> written_end_;  // Of its own frames that were acknowledged.
  bool is_asking_ = false;
  Round watched_ = 0;
  Round passed_over_ = 0;
  RoundSet unlogged_;
  Lifetime life_;
};

// Moves a descriptor's bytes to a feed, as fast as its window allows.
class InputPump {
 public:
  InputPump(EventLoop& loop, int fd, Feeder& feed, std::size_t frame_bytes)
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
      if (wants_more()) read_some();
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
  Feeder& feed_;
  FrameJoiner frames_;
  bool may_block_ = false;
  bool ended_ = false;
  Watch watch_;
};

int feed(const Options& options) {
  const bool is_source = SourceEnvironment::of_this_process() != nullptr;  // What one prints is taken for frames.
  ClientSession session(options.cluster.resolve());
  const LogId log = session.await_feed(options.node);
  const std::size_t frame_bytes = session.view().plan().logs[log].frame_bytes;

  std::unique_ptr<Decoder> decoder;
  const Rounds wanted{options.from, session.view().plan().options.rounds};
  for (const FeedFormat::Open& open : options.formats) {
    if (!decoder) decoder = open(session, log, wanted);
  }
  Feeder client(session.view(), log, options.from, decoder.get());
  InputPump input(session.loop(), decoder ? decoder->fd() : STDIN_FILENO, client, frame_bytes);
  Acked last{.end = options.from};
  Round printed = options.from;
  bool has_warned = false;
  client.on_acked = [&](const Acked& acked) {
    if (!client.unlogged().empty() && !std::exchange(has_warned, true)) {
      fmt::print(stderr,
                 "round {} had been flagged or trimmed already; later rounds are logged, but not acknowledged\n",
                 client.unlogged().runs().front().first);
    }
    if (const Round end = client.vouched_end(); end > printed && !is_source) {
      fmt::print("acked {}\n", printed = end);
      std::fflush(stdout);
    }
    if (acked.notice != last.notice && !acked.notice.empty()) fmt::print(stderr, "{}\n", acked.notice);
    last = acked;
    input.resume();
  };
  const auto finished = [&] { return input.ended() && client.settled(); };
  bool was_unproven = false;
  // While it is behind the log's end, this is all that shows that its antenna is not silent.
  std::int64_t told = 0;
  const auto tell_agent = [&] {
    const std::int64_t skipped_to = decoder ? decoder->skipped_to() : 0;
    const auto reached = client.reached() > options.from ? static_cast<std::int64_t>(client.reached()) : skipped_to;
    if (is_source && std::exchange(told, reached) != reached)
      tidelock::tell_agent(fmt::format("{}{}", kSourceIsAt, told));
  };
  const Ticker teller(session.loop(), 200ms, tell_agent);
  while (!session.run_until(finished, 500ms)) {
    client.watch_log();
    const bool is_unproven = session.view().plan().unproven;
    if (!std::exchange(was_unproven, is_unproven) && is_unproven)
      fmt::print(stderr, "the run takes no input until a recovery has proven where it ends; see `tidelock status`\n");
    if (options.cluster.is_stopped())
      throw Failure(fmt::format("the cluster has ended; resend from round {}", last.end));
  }
  tell_agent();
  if (client.passed_over() > 0)
    fmt::print(stderr, "{} rounds were passed over, since they had been flagged or trimmed already\n",
               client.passed_over());
  if (const RoundSet& unlogged = client.unlogged(); !unlogged.empty() && !is_source) {
    throw Failure(fmt::format("the input has samples for {} of those rounds, from {} to {}, which were not logged",
                              unlogged.count(), unlogged.runs().front().first, unlogged.end() - 1));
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
