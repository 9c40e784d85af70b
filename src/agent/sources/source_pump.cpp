#include "agent/sources/source_pump.hpp"

#include <fmt/format.h>

namespace tidelock {
namespace {
constexpr Duration kPacePeriod = 4ms;
constexpr std::size_t kWindowBytes = 16 * kMiB;
constexpr std::size_t kWorthReadingBytes = 32 * kKiB;
constexpr Duration kLately = 1s;
}  // namespace

SourcePump::SourcePump(LogAccess access, const Plan& plan, const ScheduleAge& schedule_age, LogId feed,
                       SourceProcess& process, std::uint64_t token, Rounds known, std::function<Round()> committed)
    : access_(access),
      plan_(plan),
      schedule_age_(schedule_age),
      feed_(feed),
      process_(process),
      token_(token),
      committed_(std::move(committed)),
      known_end_(known.end),
      next_(known.first),
      reader_(access, feed),
      read_(plan.logs[feed].trimmed),
      frames_(plan.logs[feed].frame_bytes) {
  process_.on_printed = [this](Buffer piece) { take(std::move(piece)); };
  process_.want(1);  // Less than any frame.
}

bool SourcePump::is_catching_up() const { return reader_.busy() || access_.loop.now() - passed_at_ < kLately; }

void SourcePump::open() {
  first_sent_ = next_;
  writer_.emplace(access_, feed_, next_, kWindowBytes, Sender{token_});
  writer_->follow(plan_.options.clock);
  writer_->on_refused = [this](const Refused& refused) {
    is_refused_ = true;
    access_.loop.post(life_.guard([this, refused] { go_back(refused); }));
  };
  writer_->on_acked = [this](const Acked& acked) {
    for (; !sent_.empty() && first_sent_ + sent_.front().size() / frame_bytes() <= acked.end; sent_.pop_front()) {
      first_sent_ += sent_.front().size() / frame_bytes();
      has_added_ = true;
    }
    read_ = std::max(read_, acked.read);
    advance();
    ask_for_more();
  };
}

// Somebody else has logged rounds that were sent, so those are compared instead.
void SourcePump::go_back(const Refused& refused) {
  writer_.reset();
  is_refused_ = false;
  if (refused.reason != Refusal::conflict && refused.reason != Refusal::trimmed) {
    failure_ = "did not follow on from the log's end";
    return;
  }
  waiting_.insert(waiting_.begin(), sent_.begin(), sent_.end());
  sent_.clear();
  next_ = first_sent_;
  known_end_ = std::max(refused.round + (refused.reason == Refusal::conflict ? 1 : 0), committed_());
  advance();
}

void SourcePump::take(Buffer piece) {
  if (!ticker_) ticker_.emplace(access_.loop, kPacePeriod, [this] { ask_for_more(); });
  if (Buffer frames = frames_.add(piece); !frames.empty()) waiting_.push_back(std::move(frames));
  advance();
  // A trickle waits for the next tick, or each frame would wake the agent.
  piece.size() < kWorthReadingBytes ? process_.want(0) : ask_for_more();
}

void SourcePump::advance() {
  while (!reader_.busy() && !is_refused_ && failure_.empty()) {
    if (next_ >= known_end_ && !writer_) open();
    if (waiting_.empty()) return;
    const Round count = waiting_.front().size() / frame_bytes();
    if (writer_) {
      if (count > writer_->room()) return;
      writer_->push(sent_.emplace_back(waiting_.front()));
      waiting_.pop_front();
      next_ += count;
    } else if (const Round end = std::min(next_ + count, known_end_); next_ < plan_.logs[feed_].trimmed) {
      pass_over(std::min(end, plan_.logs[feed_].trimmed) - next_);
    } else {
      return reader_.read({next_, end}, [this](const Frames& logged) { compare(logged); });
    }
  }
}

void SourcePump::compare(const Frames& logged) {
  if (logged.end() <= next_) pass_over(1);  // A round that is trimmed or lost cannot be compared.
  for (; next_ < logged.end(); pass_over(1)) {
    if (is_flagged(logged.at(next_)) ||
        std::ranges::equal(logged.at(next_), waiting_.front().view().first(frame_bytes())))
      continue;
    failure_ =
        fmt::format("printed other bytes for round {} than the feed has; give a new observation a new name", next_);
    return;
  }
  advance();
  ask_for_more();
}

void SourcePump::pass_over(Round count) {
  next_ += count;
  waiting_.front() = waiting_.front().slice(count * frame_bytes());
  if (waiting_.front().empty()) waiting_.pop_front();
  passed_at_ = access_.loop.now();
}

void SourcePump::ask_for_more() {
  if (!waiting_.empty() || is_refused_ || !failure_.empty()) return process_.want(0);
  const Round batch = std::max<Round>(1, kLogBatchBytes / frame_bytes());
  const Rounds due{next_, writer_ ? plan_.rounds_due(feed_, read_, schedule_age_()) : known_end_};
  process_.want(frames_.bytes_for(std::min(due.count(), writer_ ? writer_->room() : batch)));
}

}  // namespace tidelock
