#include "log/append_session.hpp"

#include <cstring>

#include "core/wire.hpp"
#include "log/frame_joiner.hpp"

namespace tidelock {
namespace {
constexpr Duration kComparePatience = 1s;
constexpr Duration kClaimLifetime = 2s;
}  // namespace

AppendSession::AppendSession(LogAccess access, LogId log, Head& head, const Round& furthest_read,
                             ConnectionPtr connection, const Message& first, OwnCopy own_copy,
                             std::uint64_t source_token)
    : access_(access),
      log_(log),
      head_(head),
      furthest_read_(furthest_read),
      own_copy_(std::move(own_copy)),
      connection_(std::move(connection)),
      sender_(expect<Append>(first).sender),
      next_(expect<Append>(first).first),
      received_(next_) {
  connection_->on_message = [this](const Message& message) { receive(message); };
  connection_->on_close = [this](const std::string&) {
    reader_.reset();
    connection_.reset();
  };
  if (!connection_->may_write()) {
    refuse(Refusal::read_only, next_);
  } else if (next_ > head.end()) {
    gap_ = Gap{head.end(), head.probe()};
  }
  fence_unless(source_token);
  receive(first);
}

void AppendSession::fence_unless(std::uint64_t token) {
  if (sender_.token != 0 && sender_.token != token && !closed() && !refused_) refuse(Refusal::fenced, next_);
}

void AppendSession::receive(const Message& message) {
  if (refused_ || gap_) return;
  const std::size_t frame_bytes = layout().frame_bytes;
  const auto append = expect<Append>(message);
  head_.note_heard(append.heard);
  claim_ = append.claim;
  if (claim_) head_.note_claim(*claim_);
  if (append.echo_ms) round_trip_ms_.add(static_cast<std::int32_t>(now_ms() - *append.echo_ms), access_.loop.now());
  well_formed(append.first == received_, "frames out of order");
  well_formed(message.body.size() % frame_bytes == 0, "part of a frame");
  well_formed((received_ - next_) * frame_bytes <= kLogWindowBytes, "frames beyond the window");
  if (!message.body.empty()) waiting_.push_back(message.body);
  received_ += message.body.size() / frame_bytes;
  flagged_.add(append.flagged.within({append.first, received_}));
  append.has_more ? seams_.add({received_, received_ + 1}) : advance();
}

void AppendSession::advance() {
  if (closed() || refused_) return;
  if (gap_) return head_.was_head_at(gap_->probe) ? refuse(Refusal::gap, gap_->end) : void();
  while (!waiting_.empty() && settle_known_rounds() && head_.has_room()) {
    reader_.reset();
    const Round first = next_;
    Buffers batch;
    for (Round end = 0; !waiting_.empty() && (end = end_of_unclaimed()) > next_;) {
      batch.push_back(waiting_.front().slice(0, (end - next_) * layout().frame_bytes));
      head_.note_flagged(flagged_.within({next_, end}));
      consume(end - next_);
      if (!seams_.covers({end, end + 1})) break;
    }
    if (next_ == first) break;
    head_.append(batch);
  }
  if (!refused_) acknowledge();
}

// Of the oldest waiting frames: where they first have flags for a round that another writer has samples for.
Round AppendSession::end_of_unclaimed() const {
  const std::size_t frame_bytes = layout().frame_bytes;
  const ByteView frames = waiting_.front().view();
  const Rounds rounds{next_, next_ + frames.size() / frame_bytes};
  for (const auto& [round, claimed_at] : head_.claims()) {
    if (rounds.contains(round) && round != claim_ && access_.loop.now() - claimed_at < kClaimLifetime &&
        is_flagged(frames.subspan((round - next_) * frame_bytes, frame_bytes)))
      return round;
  }
  return rounds.end;
}

// Works through the waiting frames whose rounds the log has. True if a frame for a new round is next.
bool AppendSession::settle_known_rounds() {
  while (next_ < std::min(received_, head_.end())) {
    if (layout().recompute.next(next_) == next_) return restore(), false;
    const Round end = std::min({received_, head_.committed(), layout().recompute.next(next_)});
    if (next_ >= end) return false;  // Someone else sent it, and it is about to be committed.
    if (next_ < layout().trimmed && layout().is_feed) return refuse(Refusal::trimmed, layout().trimmed), false;
    if (next_ < layout().trimmed) {
      reader_.reset();
      consume(std::min(end, layout().trimmed) - next_);
      continue;
    }
    // Output is the same every time, so there is no need to wait for a copy to compare it with.
    const Segment segment = layout().segment_of(next_);
    const bool overdue = reader_ && reader_->busy() && access_.loop.now() - asked_at_ > kComparePatience;
    const bool available = access_.directory.any_up(segment.holders) && !overdue;
    const Round beyond = available ? layout().lost.reach(next_) : segment.rounds.end;
    if (!layout().is_feed && beyond > next_) {
      reader_.reset();
      consume(std::min(end, beyond) - next_);
      continue;
    }
    if (!reader_) reader_ = std::make_unique<LogReader>(access_, log_);
    reader_->note_committed(end);
    if (!reader_->busy() && !reader_->obstacle(next_)) {
      asked_at_ = access_.loop.now();
      reader_->read({next_, end}, [this](const Frames& logged) { compare(logged); });
    }
    return false;
  }
  return !waiting_.empty();
}

// They are not acknowledged until the plan shows that they can be read again, so the writer keeps them for a new head.
void AppendSession::restore() {
  reader_.reset();
  // What it has stored may be damaged again before the plan shows it.
  const Replica* own = own_copy_(layout().segment_of(next_).epoch);
  if (own != nullptr && own->idle() && !own->durable().covers({next_, next_ + 1})) restored_end_ = next_;
  Round first = next_;
  for (const Buffer& frames : waiting_) {
    const std::size_t frame_bytes = layout().frame_bytes;
    const Round end = first + frames.size() / frame_bytes;
    while ((restored_end_ = std::max(restored_end_, first)) < end) {
      const Round round = layout().recompute.next(restored_end_);
      if (round >= end) break;
      const Segment segment = layout().segment_of(round);
      Replica* copy = own_copy_(segment.epoch);
      if (copy == nullptr) return;
      restored_end_ = std::min({end, segment.rounds.end, layout().recompute.reach(round)});
      const Buffer part = frames.slice((round - first) * frame_bytes, (restored_end_ - round) * frame_bytes);
      copy->store(round, copy->format().make(round, part.view(), round));
    }
    first = end;
  }
}

void AppendSession::compare(const Frames& logged) {
  if (refused_) return;  // The rounds were trimmed while they were being read, and nothing is waiting any more.
  while (next_ < logged.end()) {
    const ByteView frame = logged.at(next_);
    if (std::memcmp(frame.data(), waiting_.front().data(), frame.size()) != 0) {
      acknowledge();
      return refuse(Refusal::conflict, next_);
    }
    consume(1);
  }
  advance();
}

void AppendSession::consume(Round count) {
  next_ += count;
  flagged_.remove({0, next_});
  seams_.remove({0, next_});
  for (std::size_t bytes = count * layout().frame_bytes; bytes > 0;) {
    Buffer& oldest = waiting_.front();
    const std::size_t taken = std::min(bytes, oldest.size());
    bytes -= taken;
    oldest = oldest.slice(taken);
    if (oldest.empty()) waiting_.pop_front();
  }
}

void AppendSession::acknowledge() {
  Acked ack{std::min(next_, head_.committed()), furthest_read_, head_.notice(), head_.epoch(),
            access_.directory.fenced_at};
  if (ack.notice.empty() && reader_) ack.notice = reader_->obstacle(next_).value_or("");
  if (last_ack_ == ack) return;
  last_ack_ = ack;
  ack.sent_ms = now_ms();
  send(*connection_, ack);
}

void AppendSession::keep_alive() {
  last_ack_.reset();
  advance();
}

// The writer closes the connection, so that the reason is sure to reach it.
void AppendSession::refuse(Refusal reason, Round round) {
  refused_ = true;
  waiting_.clear();
  send(*connection_, Refused{reason, round});
}

}  // namespace tidelock
