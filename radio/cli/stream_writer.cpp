#include "radio/cli/stream_writer.hpp"

#include "linux/streams/stream_texts.hpp"

namespace tidelock::cli {
namespace {

constexpr Duration kPeriod = 4ms;
constexpr Duration kLeastSilence = 200ms;

}  // namespace

StreamWriter::StreamWriter(Loop& loop, const std::filesystem::path& memory, const Intake& intake,
                           radio::Receiver& receiver, std::uint64_t opening)
    : loop_(loop),
      intake_(intake),
      receiver_(receiver),
      opening_(opening),
      ring_(memory / kRingFile, receiver.bytes_per_s(), receiver.sequence().hold),
      seasoned_(receiver.backlog().end()),
      heard_at_(loop.now()),
      dropped_bytes_(ring_.ring().dropped_bytes()),
      ticker_(loop, kPeriod, [this] { write(); }) {}

StreamWriter::~StreamWriter() {
  seasoned_ = receiver_.backlog().end();
  write();
}

void StreamWriter::write() {
  ring_.renew_if_deleted();
  radio::Backlog& backlog = receiver_.backlog();
  const Time now = loop_.now();
  const radio::Position settled = backlog.hand_over(std::exchange(seasoned_, backlog.end()), [&](const auto& stretch) {
    packet_bytes_ = std::max<std::uint64_t>(packet_bytes_, stretch.values.size());
    return ring_.add(stretch.span().first, stretch.values.view(), now);
  });
  packet_time_ = from_seconds(static_cast<double>(packet_bytes_) / receiver_.bytes_per_s());

  // Each of the two counts takes in the other's losses.
  std::uint64_t& overflowed = receiver_.tally().overflowed;
  const std::uint64_t refused_bytes = (overflowed - overflowed_) * packet_bytes_;
  if (refused_bytes > 0) ring_.ring().count_dropped(refused_bytes);
  dropped_bytes_ += refused_bytes;
  const std::uint64_t dropped = packet_bytes_ > 0 ? (ring_.ring().dropped_bytes() - dropped_bytes_) / packet_bytes_ : 0;
  dropped_bytes_ += dropped * packet_bytes_;
  overflowed_ = overflowed += dropped;

  const Time listened_at = intake_.ended() ? now : intake_.listened_at();
  heard_at_ = std::max({heard_at_, receiver_.sequencer().heard_at(), intake_.cut_off_at()});
  const std::uint64_t opening = intake_.interrupted() ? 0 : opening_;
  ring_.tell({listened_at, heard_at_, static_cast<Round>(settled), is_hearing(listened_at), opening});
}

bool StreamWriter::is_hearing(Time now) const {
  return now - receiver_.sequencer().heard_at() < std::max(kLeastSilence, 2 * packet_time_) ||
         receiver_.backlog().bytes() > 0 || receiver_.sequencer().holds_back() ||
         receiver_.quarantine().awaits_judgement();
}

}  // namespace tidelock::cli
