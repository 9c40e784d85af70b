// A live receiver that a user has started. It is a small machine of its own: it has a ring, a shelf and bookmarks, and
// answers the head from them as an agent would.
#include <fmt/format.h>

#include "agent/sources/feed_streams.hpp"
#include "cluster/live_run.hpp"
#include "linux/disk/stored_plans.hpp"
#include "linux/streams/folder_streams.hpp"
#include "linux/streams/own_folder.hpp"
#include "linux/streams/shelver.hpp"
#include "radio/cli/receive.hpp"
#include "radio/cli/stream_writer.hpp"

namespace tidelock::cli {
namespace {

constexpr Duration kStartPatience = 500ms;  // Packets wait in the kernel meanwhile.
constexpr Duration kLongestLeave = 3s;
constexpr Duration kLongestShelving = 30s;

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

// The samples of one receiver, from its ring until the log has them.
class OwnStream {
 public:
  OwnStream(ReceiveSession& session, const std::string& meaning)
      : session_(session),
        folder_(session.plan().run, session.feed, meaning, session.client.loop().random()),
        streams_(session.client.loop(), folder_.path()),
        job_{.command = "tidelock receive", .frame_bytes = static_cast<std::uint32_t>(session.frame_bytes)},
        id_(streams_.name_of(job_)),
        feed_(session.client.view().access(), streams_, session.feed),
        shelver_(session.client.loop(), streams_.places(), id_),
        ticker_(session.client.loop(), kShelvingPeriod, [this] { tick(); }) {
    // Here the disk's work shares a process, and often a core, with the packets, which cannot wait.
    shelver_.keep_in_memory_for(from_seconds(session.options.packets.hold_s / 2));
    const Folder shelves(streams_.places().disk());
    folder_.take_in_spool(id_);
    feed_.listen(job_, session.plan().options.rounds, true);
    streams_.tick();
  }

  VolunteerId name() const { return name_of_stream(folder_.path().filename()); }
  std::filesystem::path memory() { return streams_.places().memory(id_); }
  Round held_end() { return streams_.look(id_).held.end(); }
  FeedStreams& feed() { return feed_; }

  // Once the ring has no writer. What the log lacks stays, and so does what it may yet turn out to lack.
  void close(const Volunteer& volunteer) {
    is_open_ = false;
    feed_.stop_listening();
    shelver_.finish();
    const auto has_left = [&] { return volunteer.has_taken_leave() && !has_unchecked_samples(volunteer); };
    session_.client.run_until([&] { return has_left() || !session_.is_under_way(); }, kLongestLeave);
    const auto has_compared = [&] {
      return !has_unchecked_samples(volunteer) || session_.options.cluster.is_stopped();
    };
    if (session_.is_run_done()) session_.client.run_until(has_compared, kLongestLeave);
    session_.client.run_until([&] { return shelver_.is_done() || feed_.empty(); }, kLongestShelving);
    const ReceiverReport report = feed_.report();
    const bool is_whole = session_.is_run_done();
    const ByteSet unchecked = unchecked_samples(volunteer);
    const bool has_waiting = report.unlogged_bytes > 0 && !is_whole;
    if (!has_waiting && unchecked.empty() && report.kept_bytes == 0) return folder_.remove();
    if (has_waiting) {
      fmt::print(stderr, "samples of rounds {} up to {} wait in {} for the next such receiver\n", report.unlogged.first,
                 report.unlogged.end, folder_.path().string());
    }
    if (report.kept_bytes > 0) tell_of_kept(report.kept, "did not take");
    if (is_whole && !unchecked.empty()) tell_of_kept(rounds_of(hull_of(unchecked), session_.frame_bytes), "may lack");
    if (shelver_.has_samples_in_memory())
      throw Failure(fmt::format("{}; some are only in memory, until this host restarts", shelver_.trouble()));
  }

 private:
  // No flag in the log lies beyond this round. A receiver that is cut off is told of no progress, but sees the run end.
  Round end_of_flags(const Volunteer& volunteer) {
    if (!session_.is_run_done()) return volunteer.acked();
    const ClusterLocation& cluster = session_.options.cluster;
    const bool has_gone = cluster.is_stopped();  // Then no log can be read, and its count of flags has to do.
    const Plan plan = has_gone ? stored_plan(cluster.dir, {.run = session_.plan().run}) : session_.plan();
    if (has_gone && !plan.flagged.contains(session_.feed)) return 0;
    const Tail& tail = plan.logs[session_.feed].tail;
    return tail.is_final() ? tail.first : plan.options.rounds;
  }

  // The log may have flags for them, and has not been compared with them.
  ByteSet unchecked_samples(const Volunteer& volunteer) {
    const std::vector<Bookmark> marks = streams_.bookmarks(id_);
    if (marks.empty()) return {};
    const ByteSpan passed{0, first_byte_of(end_of_flags(volunteer), session_.frame_bytes)};
    return streams_.look(id_).held.within(marks.front().wanted.within(passed));
  }
  bool has_unchecked_samples(const Volunteer& volunteer) { return !unchecked_samples(volunteer).empty(); }

  void tell_of_kept(Rounds rounds, std::string_view verdict) {
    fmt::print(stderr,
               "samples of rounds {} up to {}, which the log {}, are kept in {}; "
               "`tidelock read --feed {} --kept` on this host prints them\n",
               rounds.first, rounds.end, verdict, folder_.path().string(), session_.plan().logs[session_.feed].name);
  }

  void tick() {
    if (is_open_) feed_.listen(job_, session_.plan().options.rounds, true);
    shelver_.tick();
    if (std::exchange(trouble_, shelver_.trouble()) != shelver_.trouble() && !trouble_.empty())
      fmt::print(stderr, "{}\n", trouble_);
    const ReceiverReport report = feed_.report();
    if (std::exchange(unlogged_bytes_, report.unlogged_bytes) < report.unlogged_bytes && trouble_.empty())
      session_.note_room_to_wait();
    if (is_open_ && report.kept_bytes > 0 && !std::exchange(has_told_of_kept_, true))
      tell_of_kept(report.kept, "did not take");
  }

  ReceiveSession& session_;
  OwnFolder folder_;
  FolderStreams streams_;
  StreamJob job_;
  StreamId id_;
  FeedStreams feed_;
  Shelver shelver_;
  bool is_open_ = true;
  std::string trouble_;
  std::uint64_t unlogged_bytes_ = 0;
  bool has_told_of_kept_ = false;
  Ticker ticker_;
};

}  // namespace

int receive_by_hand(const ReceiveOptions& options) {
  ReceiveSession session(options);
  ClusterView& view = session.client.view();
  EventLoop& loop = session.client.loop();
  const std::optional<Round> end = session.find_end(kStartPatience);  // The sky does not wait for a log that is closed.
  const Round from = end.value_or(view.plan().logs[session.feed].tail.first);
  const radio::VdifOptions stream = options.packets.vdif.resolve(session.graph, from, session.frame_bytes);
  const auto receiver = options.packets.make_receiver(stream, true);
  const double bytes_per_s = receiver->bytes_per_s();
  radio::Sequencer& sequencer = receiver->sequencer();
  expect_stream(sequencer, view, session.feed, end.value_or(furthest_end(view, session.feed, bytes_per_s)), stream,
                bytes_per_s);
  // Again and again, since the wall clock may be set, or the other may stand still.
  const Ticker clock_reader(loop, 100ms, [&] {
    const double age_s = to_seconds(loop.unix_time()) - static_cast<double>(stream.start.value_or(INT64_MAX));
    if (age_s > 0) sequencer.set_origin(loop.now() - from_seconds(age_s));
  });

  OwnStream own(session, meaning_of(options.packets, stream, bytes_per_s));
  if (own.held_end() > 0) sequencer.expect(static_cast<radio::Position>(own.held_end()), loop.now());
  std::optional<StreamWriter> writer(std::in_place, loop, own.memory(), session.intake, *receiver);
  bool lacks_end = !end;
  const Volunteer volunteer(view, session.feed, own.name(), true, [&](const Pull& pull, AnswerPull done) {
    if (std::exchange(lacks_end, false)) {
      sequencer.expect(radio::position_of_round(pull.committed, session.frame_bytes), loop.now());
      if (pull.committed >= stream.until.value_or(kForever)) session.intake.end();
    }
    own.feed().answer(pull, std::move(done));
  });
  if (end) session.client.run_until([&] { return volunteer.is_known(); }, kStartPatience);
  session.intake.start(loop, *receiver);

  const auto is_all_logged = [&] {
    return writer->is_done() && std::max(from, volunteer.acked()) >= receiver->backlog().ready();
  };
  const auto print = [&] { session.print_progress(volunteer, own.feed().report().unlogged_bytes); };
  std::exception_ptr failure;
  try {
    session.run_until(is_all_logged, print);
  } catch (const std::runtime_error&) {
    failure = std::current_exception();
  }
  print();
  session.intake.end();
  writer.reset();
  own.close(volunteer);
  if (failure) std::rethrow_exception(failure);
  session.report_end();
  return 0;
}

}  // namespace tidelock::cli
