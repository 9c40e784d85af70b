#include "agent/source_pump.hpp"

namespace tidelock {
namespace {
constexpr Duration kPacePeriod = 4ms;
constexpr std::size_t kWindowBytes = 16 * kMiB;
constexpr std::size_t kWorthReadingBytes = 32 * kKiB;
}  // namespace

SourcePump::SourcePump(LogAccess access, const Plan& plan, const ScheduleAge& schedule_age, LogId feed,
                       SourceProcess& process, std::uint64_t token, Rounds known)
    : access_(access),
      plan_(plan),
      schedule_age_(schedule_age),
      feed_(feed),
      process_(process),
      token_(token),
      first_(known.end),
      bytes_to_skip_(known.count() * plan.logs[feed].frame_bytes),
      read_(plan.logs[feed].trimmed),
      frames_(plan.logs[feed].frame_bytes) {
  process_.on_printed = [this](Buffer piece) { take(std::move(piece)); };
  process_.want(1);  // Less than any frame.
}

void SourcePump::open() {
  writer_.emplace(access_, feed_, first_, kWindowBytes, Sender{token_});
  writer_->on_refused = [this](const Refused&) { is_refused_ = true; };
  writer_->on_acked = [this](const Acked& acked) {
    read_ = std::max(read_, acked.read);
    ask_for_more();
  };
  ticker_.emplace(access_.loop, kPacePeriod, [this] { ask_for_more(); });
}

void SourcePump::take(Buffer piece) {
  if (!writer_) open();
  if (bytes_to_skip_ > 0) {
    bytes_to_skip_ -= piece.size();
  } else if (Buffer frames = frames_.add(piece); !frames.empty()) {
    writer_->push(std::move(frames));
  }
  // A trickle waits for the next tick, or each frame would wake the agent.
  piece.size() < kWorthReadingBytes ? process_.want(0) : ask_for_more();
}

void SourcePump::ask_for_more() {
  if (bytes_to_skip_ > 0) return process_.want(std::min<std::uint64_t>(bytes_to_skip_, kLogBatchBytes));
  const Rounds due{writer_->end(), plan_.rounds_due(feed_, read_, schedule_age_())};
  process_.want(frames_.bytes_for(std::min(due.count(), writer_->room())));
}

}  // namespace tidelock
