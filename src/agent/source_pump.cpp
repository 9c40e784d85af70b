#include "agent/source_pump.hpp"

#include <fmt/format.h>

namespace tidelock {
namespace {
constexpr Duration kPacePeriod = 4ms;
constexpr std::size_t kWindowBytes = 16 * kMiB;
constexpr std::size_t kWorthReadingBytes = 32 * kKiB;

// The attendant logs such frames while a source is away.
bool is_flagged(ByteView frame) {
  return std::ranges::all_of(frame, [](std::byte value) { return value == std::byte{0x80}; });
}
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
      next_known_(known.first),
      reader_(access, feed),
      read_(plan.logs[feed].trimmed),
      frames_(plan.logs[feed].frame_bytes) {
  process_.on_printed = [this](Buffer piece) { take(std::move(piece)); };
  skip_ahead();
  process_.want(1);  // Less than any frame.
}

void SourcePump::open() {
  writer_.emplace(access_, feed_, first_, kWindowBytes, Sender{token_});
  writer_->on_refused = [this](const Refused&) { failure_ = "did not follow on from the log's end"; };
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
  } else if (next_known_ < first_) {
    unchecked_ = frames_.add(piece);
    if (!unchecked_.empty()) check();
  } else if (Buffer frames = frames_.add(piece); !frames.empty()) {
    writer_->push(std::move(frames));
  }
  // A trickle waits for the next tick, or each frame would wake the agent.
  piece.size() < kWorthReadingBytes ? process_.want(0) : ask_for_more();
}

void SourcePump::check() {
  const std::size_t frame_bytes = plan_.logs[feed_].frame_bytes;
  reader_.read({next_known_, next_known_ + unchecked_.size() / frame_bytes}, [this, frame_bytes](const Frames& logged) {
    // A round that is trimmed or lost cannot be compared.
    for (const Round end = std::max(logged.end(), next_known_ + 1); next_known_ < end; ++next_known_) {
      if (next_known_ < logged.end() && !is_flagged(logged.at(next_known_)) &&
          !std::ranges::equal(logged.at(next_known_), unchecked_.view().first(frame_bytes))) {
        failure_ = fmt::format("printed other bytes for round {} than the feed has; give a new observation a new name",
                               next_known_);
        return;
      }
      unchecked_ = unchecked_.slice(frame_bytes);
    }
    if (!unchecked_.empty()) return check();
    skip_ahead();
    ask_for_more();
  });
}

void SourcePump::skip_ahead() {
  const LogLayout& layout = plan_.logs[feed_];
  const Round next = std::clamp(layout.trimmed, next_known_, first_);
  if (frames_.leftover_bytes() > 0) return;
  bytes_to_skip_ = (next - next_known_) * layout.frame_bytes;
  next_known_ = next;
}

void SourcePump::ask_for_more() {
  if (!unchecked_.empty()) return process_.want(0);
  if (bytes_to_skip_ > 0) return process_.want(std::min<std::uint64_t>(bytes_to_skip_, kLogBatchBytes));
  if (next_known_ < first_) {
    const Round most = std::max<Round>(1, kLogBatchBytes / plan_.logs[feed_].frame_bytes);
    return process_.want(frames_.bytes_for(std::min(most, first_ - next_known_)));
  }
  const Rounds due{writer_->end(), plan_.rounds_due(feed_, read_, schedule_age_())};
  process_.want(frames_.bytes_for(std::min(due.count(), writer_->room())));
}

}  // namespace tidelock
