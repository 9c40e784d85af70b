#include "radio/cli/intake.hpp"

#include <fmt/format.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "log/layout.hpp"

namespace tidelock::cli {
namespace {

constexpr int kMostCapturedInATurn = 4096;
constexpr Duration kListingTime = 2s;   // For which streams are looked for, once it is clear that none will be taken.
constexpr double kSurveyedSeconds = 3;  // Of a capture whose stream is declared in full.
constexpr Duration kLookBeyondTheEnd = 2s;
constexpr double kLeastSafeBufferSeconds = 0.1;
constexpr Duration kLongestStop = 6s;  // A jump's trial is over by then, and the service has yet to kill it.
constexpr Duration kIdlePeriod = 10ms;
constexpr Duration kInterfacePeriod = 50ms;
// To be woken for a packet costs several times as much as to read it. So they gather in the kernel for this long, but
// only if its buffer could take all that a fast link brings meanwhile.
constexpr Duration kLongestGathering = 4ms;
constexpr double kFastLinkBytesPerSecond = 25e9 / 8;

}  // namespace

Intake::Intake(const PacketFlags& flags, bool logs) : flags_(flags) {
  if (flags.listen.empty() && flags.pcap.empty()) throw BadInput("say where the packets are, with --listen or --pcap");
  lacks_declaration_ = logs && !flags.declaration().names_its_senders();
  if (flags.pcap.empty()) {
    listeners_.emplace(flags.listen, flags.interface, flags.declaration().senders);
    return;
  }
  if (file_.emplace(flags.pcap).can_be_read_twice()) lacks_declaration_ = false;
  if (lacks_declaration_) {
    fmt::print(stderr, "with no --sender, nothing is logged until all of {} has been read\n", flags.pcap);
    lacks_declaration_ = !file_->spool();
  }
  capture_.emplace(*file_);
}

void Intake::start(EventLoop& loop, radio::Receiver& receiver) {
  loop_ = &loop;
  receiver_ = &receiver;
  adds_nothing_ = receiver.sequencer().done();
  for (const int signal : {SIGINT, SIGTERM}) {
    loop.on_signal(signal, [this] {
      if (std::exchange(interrupted_, true)) throw Failure("interrupted twice; what was held is lost");
      if (capture_ && capture_->close_pipe()) return;  // What has been read of that is nowhere else.
      if (capture_ || survey_) return end();
      stop_at_ = loop_->now();
    });
  }
  if (lacks_declaration_ || (file_ && file_->can_be_read_twice())) {
    survey_.emplace(Survey{receiver.selector().copy(), loop.now()});
  }
  if (!capture_ && !survey_) return listen();
  ticker_.emplace(loop, 1ms, [this] { survey_ ? survey() : read_capture(); });
}

void Intake::Survey::take(const radio::Datagram& datagram) {
  if (const auto samples = selector.take(datagram, tally)) reached = samples->end(), bytes += samples->size;
  while (selector.format().has_more_parts()) bytes += selector.format().next_part().size;
}

void Intake::survey() {
  bool is_over = false;
  if (listeners_) listeners_->read(*loop_, loop_->now(), std::bind_front(&Survey::take, &*survey_));
  try {
    for (int packets = 0; capture_ && !is_over && packets < kMostCapturedInATurn && capture_->is_ready(); ++packets) {
      if (const auto datagram = capture_->next(survey_->tally)) survey_->take(*datagram);
      is_over = capture_->has_ended();
    }
  } catch (const BadInput&) {
    is_over = true;  // The receiver comes to the same place, and has taken what is before it by then.
  }
  is_over |= survey_->selector.declaration().is_complete() &&
             static_cast<double>(survey_->bytes) > kSurveyedSeconds * receiver_->bytes_per_s();
  const bool will_refuse = lacks_declaration_ || survey_->selector.has_heard_several();
  if (!is_over && !(will_refuse && loop_->now() - survey_->began > kListingTime)) return;
  if (lacks_declaration_) {
    std::string heard = survey_->selector.heard();
    if (heard.empty())
      heard = survey_->tally.complaint.empty() ? "nothing"
                                               : "only packets that are left out because " + survey_->tally.complaint;
    throw BadInput("say whose packets are the feed's, with --sender HOST, or --station N --sender 0.0.0.0; heard " +
                   heard);
  }
  radio::insist_on_one_stream(survey_->selector);
  survey_.reset();
  capture_.emplace(*file_);
}

void Intake::listen() {
  std::vector<Address> addresses;
  for (const UdpListener& socket : listeners_->sockets()) addresses.push_back(socket.address());
  const auto room = static_cast<double>(listeners_->sockets().front().buffer_bytes());
  gathering_ = std::min(kLongestGathering, from_seconds(room / kFastLinkBytesPerSecond));
  await_packets();
  interface_checker_.emplace(*loop_, kInterfacePeriod, [this] { check_interface(); });
  fmt::print(stderr, "listening on {}\n", fmt::join(addresses, ", "));
  const std::size_t buffer_bytes = addresses.size() * listeners_->sockets().front().buffer_bytes();
  if (listeners_->sockets().front().buffer_bytes() >= kWantedBufferBytes) return;
  if (static_cast<double>(buffer_bytes) >= kLeastSafeBufferSeconds * receiver_->bytes_per_s()) return;
  fmt::print(
      stderr,
      "the kernel holds only {} KiB of packets; for so fast a stream, run `sysctl net.core.rmem_max=134217728`\n",
      buffer_bytes / kKiB);
}

void Intake::check_interface() {
  is_cut_off_ = !std::exchange(has_had_packets_, false) && !listeners_->rejoin();
  if (is_cut_off_) cut_off_at_ = loop_->now();
}

void Intake::await_packets() {
  for (const UdpListener& socket : listeners_->sockets())
    watches_.push_back(loop_->watch(socket.fd(), EPOLLIN, [this](std::uint32_t) { read_socket(); }));
  ticker_.emplace(*loop_, kIdlePeriod, [this] { read_socket(); });
}

// Time moves on only with the packets, or when there are none, so a receiver that was paused gives none up for late.
void Intake::read_socket() {
  const Time before = loop_->now();
  int packets = 0;
  Time newest{};
  const bool is_emptied = listeners_->read(*loop_, before, [&](const radio::Datagram& datagram) {
    ++packets;
    newest = datagram.arrival;
    receiver_->take(datagram);
  });
  if (is_emptied) receiver_->quarantine().advance(before), receiver_->sequencer().advance(before);
  has_had_packets_ |= packets > 0;
  if ((is_emptied && !is_cut_off_) || packets > 0) listened_at_ = is_emptied ? before : newest;
  if (receiver_->sequencer().done()) return end();
  if (stop_at_ && (is_emptied || newest >= *stop_at_) && has_judged_all_before_the_stop(before)) return end();
  // Even a watch that asks for no events would cost the kernel something for each packet.
  const bool gathers = packets > 0 && is_emptied && gathering_ >= kLongestGathering / 32;
  if (gathers == watches_.empty()) return;
  if (!gathers) return await_packets();
  watches_.clear();
  ticker_.emplace(*loop_, gathering_, [this] { read_socket(); });
}

// Only later packets, or a silence, can judge those that wait. A stray may wait for ever, and so may a long --patience.
bool Intake::has_judged_all_before_the_stop(Time now) {
  if (receiver_->quarantine().holds_any_that_came_by(*stop_at_)) return false;
  radio::Sequencer& sequencer = receiver_->sequencer();
  if (!sequencer.holds_any_that_came_by(*stop_at_)) return true;
  if (now - *stop_at_ < kLongestStop) return false;
  sequencer.lose_patience();
  sequencer.advance(now);
  return true;
}

// One that can add nothing more is read all the same, to see whether the feed lacks any of it. A pipe may never end.
bool Intake::wants_more_of_capture() {
  const radio::Sequencer& sequencer = receiver_->sequencer();
  if (!sequencer.done() || adds_nothing_) return true;
  done_at_ = done_at_.value_or(loop_->now());
  return sequencer.has_flagged_gaps() && open_below_ > 0 &&
         (file_->can_be_read_twice() || loop_->now() - *done_at_ < kLookBeyondTheEnd);
}

// A file can wait, so it is read no faster than the backlog empties.
void Intake::read_capture() {
  radio::Backlog& backlog = receiver_->backlog();
  const radio::OnCut on_cut = std::bind_front(&radio::Omissions::note_cut, &receiver_->omissions());
  try {
    for (int packets = 0; wants_more_of_capture(); ++packets) {
      if ((backlog.bytes() >= kLogWindowBytes && backlog.has_round()) || is_busy_()) return;
      if (packets == kMostCapturedInATurn) return;
      if (!capture_->is_ready()) return receiver_->quarantine().advance(loop_->now());
      if (const auto datagram = capture_->next(receiver_->tally(), on_cut)) receiver_->take(*datagram);
      if (capture_->has_ended()) break;
    }
  } catch (const BadInput& error) {
    if (!done_at_) damage_ = error.what();
  }
  const auto note_damage_of = [&](const Task& step) {
    try {
      step();
    } catch (const BadInput& error) {
      if (damage_.empty()) damage_ = error.what();
    }
  };
  note_damage_of([&] { receiver_->quarantine().finish(); });
  note_damage_of([&] { receiver_->sequencer().finish(!damage_.empty() || interrupted_ ? 0 : open_below_); });
  const bool is_finished = receiver_->sequencer().unfinished_end() == backlog.end();
  if (damage_.empty() && !interrupted_ && !is_finished && open_below_ == 0) {
    damage_ =
        radio::doubt_about_last_stamp(backlog.end(), receiver_->sequencer().unfinished_end(), backlog.round_bytes());
  }
  if (damage_.empty() && !interrupted_ && is_finished &&
      (receiver_->tally().taken > 0 || receiver_->sequencer().has_only_repeats())) {
    const Round last = radio::divide_up(backlog.end(), backlog.round_bytes());
    const Round until = flags_.vdif.options.until.value_or(last < open_below_ ? backlog.ready() : last);
    backlog.flag_up_to(radio::position_of_round(until, backlog.round_bytes()));
  }
  end();
}

void Intake::end() {
  ended_ = true;
  watches_.clear();
  ticker_.reset();
  interface_checker_.reset();
}

nlohmann::ordered_json Intake::counts() const {
  const radio::Tally& tally = receiver_->tally();
  std::uint64_t drops = 0;
  if (listeners_) {
    for (const UdpListener& socket : listeners_->sockets()) drops += socket.drops();
  }
  const auto packets = [&](std::uint64_t parts) {
    return radio::divide_up(parts, receiver_->selector().format().parts_of_a_packet());
  };
  return {{"taken", packets(tally.taken)},       {"missing", packets(tally.missing)},
          {"invalid", packets(tally.invalid)},   {"overflowed", packets(tally.overflowed)},
          {"stale", packets(tally.stale)},       {"early", packets(tally.early)},
          {"before", packets(tally.before)},     {"foreign", tally.foreign},
          {"malformed", tally.malformed},        {"dropped_by_kernel", drops},
          {"saturated_samples", tally.saturated}};
}

std::string Intake::summary() const {
  std::vector<std::string> parts;
  const nlohmann::ordered_json all = counts();
  for (const auto& [name, count] : all.items()) {
    if (count != 0 || parts.empty()) parts.push_back(fmt::format("{} {}", count.dump(), name));
  }
  const std::string& complaint = receiver_->tally().complaint;
  return fmt::format("packets: {}{}{}", fmt::join(parts, ", "), complaint.empty() ? "" : "; the last left out because ",
                     complaint);
}

std::string Intake::report_trouble() {
  const radio::Tally& tally = receiver_->tally();
  // Other threads, and rounds that are logged already, are to be expected, unless there is nothing else.
  const bool takes_none = std::exchange(taken_, tally.taken) == tally.taken;
  const bool has_others = std::exchange(others_, tally.before + tally.foreign) < tally.before + tally.foreign;
  const std::uint64_t troubles = tally.missing + tally.invalid + tally.overflowed + tally.early + tally.malformed +
                                 tally.saturated + tally.stale + std::min<std::uint64_t>(tally.foreign, 1);
  std::string line;
  if ((std::exchange(troubles_, troubles) < troubles || (takes_none && has_others)) && !ended_) line = summary();
  if (is_cut_off_) line = "the interface of " + flags_.listen + " is missing or down";
  if (!line.empty()) fmt::print(stderr, "{}\n", line);
  if (!receiver_->advice().empty() && !std::exchange(advised_, true)) fmt::print(stderr, "{}\n", receiver_->advice());
  return line;
}

void Intake::report_end() {
  end();
  report_trouble();
  const radio::Tally& tally = receiver_->tally();
  const bool all_logged = receiver_->sequencer().has_only_repeats();
  const bool is_unfinished = receiver_->sequencer().unfinished_end() > receiver_->backlog().end();
  if (capture_ && !interrupted_ && tally.taken == 0 && !all_logged && !is_unfinished &&
      !receiver_->sequencer().done()) {
    throw BadInput(
        fmt::format("{} has no samples for this feed. {}", flags_.pcap, damage_.empty() ? summary() : damage_));
  }
  fmt::print(stderr, "{}\n", summary());
  if (!damage_.empty()) throw BadInput(damage_);
}

}  // namespace tidelock::cli
