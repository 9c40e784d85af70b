// A receiver that reads a capture. A file can wait, so it answers the head from memory.
#include <fmt/format.h>

#include "linux/host/source_environment.hpp"
#include "radio/cli/receive.hpp"
#include "radio/packets/comparer.hpp"

namespace tidelock::cli {
namespace {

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

void answer_from(radio::Backlog& backlog, const Pull& pull, const AnswerPull& done) {
  // What the log has passed is done with if the head says that it took it, and is otherwise compared.
  const ByteSpan logged{static_cast<Round>(backlog.begin()), first_byte_of(pull.committed, backlog.round_bytes())};
  const ByteSet doubtful = pull.sound.missing(logged);
  for (const ByteSpan bytes : doubtful.runs()) {
    for (const auto& [first, values] : backlog.samples(bytes))
      backlog.on_passed_over(static_cast<radio::Position>(first), values);
  }
  backlog.forget_before(pull.committed);
  const auto settled = static_cast<Round>(backlog.end());
  const StreamNews news{
      .reception = Reception::hearing, .held = held_from(backlog.held(), pull.from), .settled = settled};
  done({.streams = {news}}, backlog.samples(pull.wanted));
}

}  // namespace

int receive_capture(const ReceiveOptions& options) {
  ReceiveSession session(options);
  ClusterView& view = session.client.view();
  EventLoop& loop = session.client.loop();
  Intake& intake = session.intake;
  const Round from = session.find_end(kNever).value_or(0);
  const auto receiver = options.packets.make_receiver(session.graph, from, session.frame_bytes, true);
  radio::Backlog& backlog = receiver->backlog();
  const Volunteer volunteer(view, session.feed, loop.random(), false, std::bind_front(answer_from, std::ref(backlog)));
  const auto acked = [&] { return std::max(from, volunteer.acked()); };

  // While a capture is behind the log's end, this is all that shows that its antenna is not silent.
  const bool is_source = SourceEnvironment::of_this_process() != nullptr;
  std::int64_t told = 0;
  const auto tell_place = [&] {
    const std::int64_t round = intake.reached() / static_cast<radio::Position>(session.frame_bytes);
    if (is_source && std::exchange(told, round) != round) tell_agent(fmt::format("{}{}", kSourceIsAt, round));
  };
  const Ticker teller(loop, 50ms, tell_place);
  radio::Comparer comparer(view, session.feed);
  if (!is_source) {  // A source has no next file, and nobody to read its exit code.
    backlog.on_passed_over = std::bind_front(&radio::Comparer::add, &comparer);
    intake.pause_while([&] { return comparer.is_full(); });
    intake.leave_open_below(view.plan().options.rounds);
  }
  intake.start(loop, *receiver);
  const auto is_all_logged = [&] { return intake.ended() && acked() >= backlog.ready() && comparer.is_idle(); };
  const auto print = [&] { session.print_progress(volunteer, backlog.bytes()); };
  session.run_until(is_all_logged, print);
  print();
  tell_place();
  const Plan& plan = view.plan();
  const bool is_cut_short =
      (!is_all_logged() || intake.interrupted()) && !session.is_run_done() && acked() < plan.options.rounds;
  session.report_end();
  if (is_cut_short) {
    throw Failure(
        fmt::format("it was stopped before all of {} was logged; round {} is the next", options.packets.pcap, acked()));
  }
  if (!is_source) vouch_for(options.packets.pcap, *receiver, comparer, plan.options.rounds);
  return 0;
}

}  // namespace tidelock::cli
