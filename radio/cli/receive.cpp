#include "radio/cli/receive.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "cluster/live_run.hpp"
#include "core/codec.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/cluster/last_status.hpp"
#include "linux/host/source_environment.hpp"
#include "linux/streams/stream_places.hpp"
#include "radio/cli/intake.hpp"
#include "radio/cli/spool_folder.hpp"
#include "radio/correlator/correlator.hpp"
#include "radio/packets/comparer.hpp"
#include "radio/packets/forwarder.hpp"

namespace tidelock::cli {
namespace {

constexpr Duration kEndPatience = 500ms;  // Packets wait in the kernel meanwhile.

// Says on standard output how much is durable.
class Progress {
 public:
  Progress(bool json, Intake& intake, const radio::Backlog& backlog, const radio::Forwarder& forwarder)
      : json_(json), intake_(intake), backlog_(backlog), forwarder_(forwarder) {}

  void print() {
    const bool is_source = SourceEnvironment::of_this_process() != nullptr;  // What one prints is taken for frames.
    if (json_ && !is_source) {
      const nlohmann::ordered_json line = {{"acked", forwarder_.acked()},
                                           {"held_bytes", backlog_.bytes() + backlog_.away_bytes()},
                                           {"conflicts", forwarder_.conflicts()},
                                           {"packets", intake_.counts()}};
      fmt::print("{}\n", line.dump());
    } else if (!is_source && std::exchange(acked_, forwarder_.acked()) != forwarder_.acked()) {
      fmt::print("acked {}\n", acked_);
    }
    std::fflush(stdout);
    intake_.report_trouble();
    if (std::exchange(notice_, forwarder_.notice()) != forwarder_.notice() && !notice_.empty())
      fmt::print(stderr, "{}\n", notice_);
  }

 private:
  bool json_;
  Intake& intake_;
  const radio::Backlog& backlog_;
  const radio::Forwarder& forwarder_;
  Round acked_ = 0;
  std::string notice_;
};

// `run` takes its cluster away when the run ends, which may be before a receiver has heard of that.
bool ended_after(Duration unix_time, const ClusterLocation& cluster) {
  try {
    const Status last = load_last_status(cluster);
    const bool ended = last.state == RunState::done || last.state == RunState::stopped;
    return ended && std::chrono::milliseconds(last.unix_ms) >= unix_time;
  } catch (const Failure&) {
    return false;
  }
}

// However long there has been no receiver, the wall clock can vouch for the first packets. Their stamps agree with
// UTC, with the time at which the run was submitted, or with that at which the log's last rounds began to be written.
void expect_stream(radio::Sequencer& sequencer, const ClusterView& view, LogId log, Round from,
                   const radio::VdifOptions& stream, double bytes_per_s) {
  const LogLayout& layout = view.plan().logs[log];
  const Duration now = view.loop().unix_time();
  const auto expect = [&](Round round, double unix_s) {
    const double age_s = to_seconds(now) - unix_s;
    const double logged_s = static_cast<double>(from - std::min(from, round)) * layout.frame_bytes / bytes_per_s;
    if (age_s < 0 || age_s - logged_s > radio::kLongestOutageSeconds) return;
    sequencer.expect(radio::position_of_round(round, layout.frame_bytes), view.loop().now() - from_seconds(age_s));
  };
  const auto seconds = [](std::uint64_t order) { return static_cast<double>(order) / 1e6; };
  const Plan& plan = view.plan();
  const double submitted_s = seconds(plan.first_submitted_at != 0 ? plan.first_submitted_at : plan.submitted_at);
  // A start that lies long before the run's submission is probably a mistake, which would log all that time as flags.
  if (stream.start && (from > 0 || static_cast<double>(*stream.start) > submitted_s - to_seconds(kStaleStart)))
    expect(0, static_cast<double>(*stream.start));
  if (from > 0) expect(0, submitted_s), expect(0, seconds(plan.submitted_at));
  if (from > layout.tail.first) expect(layout.tail.first, seconds(layout.tail.opened.at));
  if (layout.last_written && !layout.sealed.empty())
    expect(layout.sealed.back().rounds.first, seconds(layout.last_written->at));
}

// For a log that does not say where it ends: how far it would have got by now.
Round furthest_end(const ClusterView& view, LogId log, double bytes_per_s) {
  const LogLayout& layout = view.plan().logs[log];
  if (layout.tail.state == TailState::idle || layout.tail.opened.at == 0) return layout.tail.first;
  const double open_s = to_seconds(view.loop().unix_time()) - static_cast<double>(layout.tail.opened.at) / 1e6;
  return layout.tail.first + 1 + static_cast<Round>(std::max(0.0, open_s) * bytes_per_s / layout.frame_bytes);
}

// All that decides which packets are taken, what bytes they give, and where in the feed those belong.
std::string meaning_of(const PacketFlags& flags, const radio::VdifOptions& stream, double bytes_per_s) {
  const radio::VdifChoice& vdif = stream.choice;
  const radio::MeerkatOptions& spead = flags.meerkat;
  return std::string(
      encode(std::tuple(flags.format, flags.listen, flags.to, flags.senders, flags.station, stream.start, bytes_per_s,
                        vdif.thread, vdif.channel, vdif.twos_complement, vdif.symmetric, vdif.lower_sideband,
                        flags.sync_time, spead.first_sample, spead.polarisation, spead.shift, spead.wide))
          .text());
}

// Throws Failure unless the feed has every sample of a capture that has been read to its end.
void vouch_for(const std::string& capture, radio::Receiver& receiver, const radio::Comparer& comparer, Round run_end) {
  if (const std::string shortfall = comparer.shortfall(); !shortfall.empty()) throw Failure(capture + " " + shortfall);
  if (const RoundSet& late = receiver.sequencer().out_of_order(); !late.empty()) {
    throw Failure(
        fmt::format("{} is out of order: packets of {} rounds, from round {} on, came too late or too soon; put its "
                    "parts in order, or raise --patience",
                    capture, late.count(), late.runs().front().first));
  }
  const radio::Backlog& backlog = receiver.backlog();
  const auto is_wanted = [&](std::optional<radio::Position> place) {
    return place && *place >= 0 && *place < receiver.sequence().end && *place / backlog.round_bytes() < run_end;
  };
  if (const auto first = receiver.omissions().first(); is_wanted(first)) {
    throw Failure(
        fmt::format("{} has packets of the stream that cannot be read, the first near round {}; they are in fragments, "
                    "cut short, or of another format",
                    capture, *first / backlog.round_bytes()));
  }
  const radio::Position end =
      receiver.sequencer().unfinished_end() + (receiver.selector().format().has_begun_more() ? 1 : 0);
  const bool is_whole = end == backlog.end() && (end % backlog.round_bytes() == 0 || backlog.bytes() == 0);
  if (is_whole || receiver.sequencer().done() || backlog.ready() >= run_end) return;
  throw Failure(
      fmt::format("{} ends within round {}, which is not logged since the next file may have the rest; give "
                  "the files as one capture, or, if this is the last, give it again with --until {}",
                  capture, backlog.ready(), radio::divide_up(end, backlog.round_bytes())));
}

int receive(const ReceiveOptions& options) {
  ClientSession session(options.cluster.resolve());
  Intake intake(options.packets, true);
  const LogId log = session.await_feed(options.node);
  const std::size_t frame_bytes = session.view().plan().logs[log].frame_bytes;
  const Graph graph = session.graph();

  // A cluster in a folder is given as long to come back as the samples can be held.
  Time alive_at = session.loop().now();
  const Duration began = session.loop().unix_time();
  const auto run_until = [&](const std::function<bool()>& done, const Task& each_second) {
    while (!session.run_until([&] { return done() || !session.view().plan().under_way(); }, 1s)) {
      const bool stopped = options.cluster.is_stopped();
      if (stopped && ended_after(began, options.cluster)) return;
      if (!stopped) alive_at = session.loop().now();
      if (to_seconds(session.loop().now() - alive_at) > options.packets.hold_s + 1)
        throw Failure("the cluster has stopped");
      each_second();
    }
  };
  std::optional<Round> from;
  radio::EndFinder finder(session.view(), log);
  finder.find([&](Round end) { from = from.value_or(end); });
  // The sky does not wait for a log that is closed.
  const bool lacks_end =
      options.packets.pcap.empty() && !session.run_until([&] { return from.has_value(); }, kEndPatience);
  if (lacks_end) from = session.view().plan().logs[log].tail.first;
  run_until([&] { return from.has_value(); }, [] {});
  if (!from || !session.view().plan().under_way()) throw Failure("the run has ended");

  const auto receiver = options.packets.make_receiver(graph, *from, frame_bytes, true);
  const radio::VdifOptions stream = options.packets.vdif.resolve(graph, *from, frame_bytes);
  std::optional<SpoolFolder> folder;
  std::optional<radio::Spool> spool;
  if (options.packets.pcap.empty()) {
    const Round end = lacks_end ? furthest_end(session.view(), log, receiver->bytes_per_s()) : *from;
    expect_stream(receiver->sequencer(), session.view(), log, end, stream, receiver->bytes_per_s());
    folder.emplace(session.loop(), session.view().plan().run, log);
    spool.emplace(*folder, receiver->backlog(), receiver->sequence(),
                  meaning_of(options.packets, stream, receiver->bytes_per_s()));
    if (receiver->backlog().away_bytes() > 0)
      receiver->sequencer().expect(receiver->backlog().end(), session.loop().now());
  }
  // Again and again, since the wall clock may be set, or the other may stand still.
  const Ticker clock_reader(session.loop(), 100ms, [&] {
    if (!stream.start || !options.packets.pcap.empty()) return;
    const double age_s = to_seconds(session.loop().unix_time()) - static_cast<double>(*stream.start);
    if (age_s > 0) receiver->sequencer().set_origin(session.loop().now() - from_seconds(age_s));
  });
  const bool is_attended = radio::Correlator::is_in(graph) && radio::Correlator::in(graph).flag_silent_s > 0;
  radio::Forwarder forwarder(session.view(), log, *receiver, is_attended);
  if (lacks_end) {
    forwarder.await_end([&](Round end) {
      receiver->sequencer().expect(radio::position_of_round(end, frame_bytes), session.loop().now());
      if (end >= stream.until.value_or(kForever)) receiver->backlog().flag_up_to(receiver->sequence().end);
    });
  }
  std::string trouble;
  std::size_t spooled_bytes = 0;
  forwarder.on_scanned = [&] {
    if (!spool) return;
    spool->tick(session.loop().now());
    const std::size_t away_bytes = receiver->backlog().away_bytes();
    if (std::exchange(spooled_bytes, away_bytes) < away_bytes) alive_at = session.loop().now();
    if (trouble != spool->trouble() && !(trouble = spool->trouble()).empty()) fmt::print(stderr, "{}\n", trouble);
  };
  Progress progress(options.json, intake, receiver->backlog(), forwarder);
  std::optional<Ticker> teller;
  const bool reads_capture = !options.packets.pcap.empty();
  // While a capture is behind the log's end, this is all that shows that its antenna is not silent.
  std::int64_t told = 0;
  const auto tell_place = [&] {
    const std::int64_t round = intake.reached() / static_cast<radio::Position>(frame_bytes);
    if (reads_capture && teller && std::exchange(told, round) != round)
      tell_agent(fmt::format("{}{}", kSourceIsAt, round));
  };
  if (SourceEnvironment::of_this_process() != nullptr) teller.emplace(session.loop(), 50ms, tell_place);
  // A source has no next file, and nobody to read its exit code.
  const bool vouches = reads_capture && !teller;
  radio::Comparer comparer(session.view(), log);
  if (vouches) {
    receiver->backlog().on_passed_over = std::bind_front(&radio::Comparer::add, &comparer);
    intake.pause_while([&] { return comparer.is_full(); });
    intake.leave_open_below(session.view().plan().options.rounds);
  }
  intake.start(session.loop(), *receiver);
  const auto is_all_logged = [&] {
    return intake.ended() && forwarder.acked() >= receiver->backlog().ready() && comparer.is_idle();
  };
  run_until(is_all_logged, [&] { progress.print(); });
  progress.print();
  tell_place();
  const Plan& plan = session.view().plan();
  const bool is_cut_short = (!is_all_logged() || intake.interrupted()) && plan.state != RunState::done &&
                            forwarder.acked() < plan.options.rounds;
  if (folder && ((is_all_logged() && !spool->has_others()) || plan.state == RunState::done)) folder->discard();
  intake.report_end();
  if (session.view().plan().state == RunState::failed) throw Failure("the run has failed; see `tidelock status`");
  if (reads_capture && is_cut_short)
    throw Failure(fmt::format("it was stopped before all of {} was logged; round {} is the next", options.packets.pcap,
                              forwarder.acked()));
  if (vouches) vouch_for(options.packets.pcap, *receiver, comparer, plan.options.rounds);
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<ReceiveOptions>();
  options->cluster.add_to(app);
  const char* stream = std::getenv(kStreamVariable);  // NOLINT(*mt-unsafe)
  app.add_option("node", options->node, "The input node")
      ->required(stream == nullptr && SourceEnvironment::of_this_process() == nullptr);
  app.add_flag("--json", options->json, "Print the counts of packets each second");
  options->packets.add_to(app);
  app.footer("It goes on from the feed's last round. Two receivers of one stream may run at once, and either may die.");
  return
      [options, stream] { return stream != nullptr ? receive_for_job(options->packets, stream) : receive(*options); };
}

const Command kCommand(Group::radio, "receive", "Log a digitiser's packets, live or from a capture, to an input node",
                       define);

}  // namespace
}  // namespace tidelock::cli
