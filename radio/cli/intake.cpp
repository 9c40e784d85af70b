#include "radio/cli/intake.hpp"

#include <fmt/format.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "log/layout.hpp"

namespace tidelock::cli {
namespace {

constexpr int kMostReadsInATurn = 16;  // So that a flood cannot keep the loop from forwarding.
constexpr double kLeastSafeBufferSeconds = 0.1;

}  // namespace

Intake::Intake(const PacketFlags& flags) : flags_(flags) {
  if (flags.listen.empty() && flags.pcap.empty()) throw BadInput("say where the packets are, with --listen or --pcap");
  if (flags.pcap.empty()) {
    socket_.emplace(flags.listen, flags.interface);
  } else {
    capture_.emplace(flags.pcap);
  }
}

void Intake::start(EventLoop& loop, radio::Receiver& receiver) {
  loop_ = &loop;
  receiver_ = &receiver;
  adds_nothing_ = receiver.sequencer().done();
  for (const int signal : {SIGINT, SIGTERM}) {
    loop.on_signal(signal, [this] {
      if (std::exchange(interrupted_, true)) throw Failure("interrupted twice; what was held is lost");
      end();  // A gap that is still open is not flagged, since another receiver may have its samples.
    });
  }
  if (capture_) return void(ticker_.emplace(loop, 1ms, [this] { read_capture(); }));
  watch_ = loop.watch(socket_->fd(), EPOLLIN, [this](std::uint32_t) { read_socket(); });
  ticker_.emplace(loop, 10ms, [this] { read_socket(); });
  fmt::print(stderr, "listening on {}\n", socket_->address());
  if (static_cast<double>(socket_->buffer_bytes()) >= kLeastSafeBufferSeconds * receiver.bytes_per_s()) return;
  fmt::print(
      stderr,
      "the kernel holds only {} KiB of packets; for so fast a stream, run `sysctl net.core.rmem_max=134217728`\n",
      socket_->buffer_bytes() / kKiB);
}

// Time moves on only with the packets, or when there are none, so a receiver that was paused gives none up for late.
void Intake::read_socket() {
  for (int reads = 0; reads < kMostReadsInATurn; ++reads) {
    const Time before = loop_->now();
    const auto datagrams = socket_->read(*loop_);
    for (const radio::Datagram& datagram : datagrams) receiver_->take(datagram);
    if (datagrams.size() == UdpListener::kBatch) continue;
    receiver_->sequencer().advance(before);
    break;
  }
  if (receiver_->sequencer().done()) end();
}

// A file can wait, so it is read no faster than the backlog empties.
void Intake::read_capture() {
  radio::Backlog& backlog = receiver_->backlog();
  try {
    // One that can add nothing is read all the same, to see whether the feed has it.
    for (int packets = 0; !receiver_->sequencer().done() || adds_nothing_; ++packets) {
      if ((backlog.bytes() >= kLogWindowBytes && backlog.has_round()) || packets == 4096) return;
      const auto datagram = capture_->next(receiver_->tally());
      if (!datagram) break;
      receiver_->take(*datagram);
    }
  } catch (const BadInput& error) {
    damage_ = error.what();
  }
  receiver_->sequencer().finish();
  if (damage_.empty() && (receiver_->tally().taken > 0 || receiver_->sequencer().has_only_repeats())) {
    const Round until = flags_.vdif.options.until.value_or(radio::divide_up(backlog.end(), backlog.round_bytes()));
    backlog.flag_up_to(radio::position_of_round(until, backlog.round_bytes()));
  }
  end();
}

void Intake::end() {
  ended_ = true;
  watch_ = {};
  ticker_.reset();
}

nlohmann::ordered_json Intake::counts() const {
  const radio::Tally& tally = receiver_->tally();
  return {{"taken", tally.taken},
          {"missing", tally.missing},
          {"invalid", tally.invalid},
          {"overflowed", tally.overflowed},
          {"stale", tally.stale},
          {"early", tally.early},
          {"before", tally.before},
          {"foreign", tally.foreign},
          {"malformed", tally.malformed},
          {"dropped_by_kernel", socket_ ? socket_->drops() : 0},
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

void Intake::report_trouble() {
  const radio::Tally& tally = receiver_->tally();
  // Other threads, and rounds that are logged already, are to be expected, unless there is nothing else.
  const bool takes_none = std::exchange(taken_, tally.taken) == tally.taken;
  const bool has_others = std::exchange(others_, tally.before + tally.foreign) < tally.before + tally.foreign;
  const std::uint64_t troubles = tally.missing + tally.invalid + tally.overflowed + tally.early + tally.malformed +
                                 tally.saturated + tally.stale + std::min<std::uint64_t>(tally.foreign, 1);
  if ((std::exchange(troubles_, troubles) < troubles || (takes_none && has_others)) && !ended_)
    fmt::print(stderr, "{}\n", summary());
  if (receiver_->advice().empty() || std::exchange(advised_, true)) return;
  fmt::print(stderr, "{}\n", receiver_->advice());
}

void Intake::report_end() {
  end();
  report_trouble();
  const radio::Tally& tally = receiver_->tally();
  const bool all_logged = receiver_->sequencer().has_only_repeats();
  if (capture_ && !interrupted_ && tally.taken == 0 && !all_logged && !receiver_->sequencer().done()) {
    throw BadInput(
        fmt::format("{} has no samples for this feed. {}", flags_.pcap, damage_.empty() ? summary() : damage_));
  }
  fmt::print(stderr, "{}\n", summary());
  if (!damage_.empty()) throw BadInput(damage_);
}

}  // namespace tidelock::cli
