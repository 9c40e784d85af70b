#include "agent/cell/pumps.hpp"

#include <cstring>

#include "core/bulk_copy.hpp"

namespace tidelock {

ReadAhead::ReadAhead(LogAccess access, LogId log, Rounds rounds, Round committed, Task on_frames)
    : loop_(access.loop), reader_(access, log), unread_(rounds), next_(rounds.first), on_frames_(std::move(on_frames)) {
  reader_.note_committed(committed);
}

void ReadAhead::pop() {
  if (++next_ == fetched_.front().end()) fetched_.pop_front();
}

std::vector<Frames> ReadAhead::take(Round end) {
  std::vector<Frames> taken;
  while (!empty() && next_ < end) {
    const Frames& batch = fetched_.front();
    taken.push_back({next_, batch.format, batch.format.slice(batch.records, next_ - batch.first, end - next_)});
    next_ = taken.back().end();
    if (next_ == batch.end()) fetched_.pop_front();
  }
  return taken;
}

void ReadAhead::top_up() {
  // What was committed long ago comes from disks, in larger batches and later.
  const std::size_t enough_bytes = (reader_.is_behind(unread_.first) ? 4 : 1) * kLogBatchBytes;
  if (reader_.busy() || unread_.empty() || (!empty() && (end() - next_) * front().size() >= enough_bytes)) return;
  reader_.read(unread_, [this](const Frames& frames) {
    // The round is lost. The graph waits here, and status says why: it must never go on with other bytes.
    if (frames.records.empty()) {
      retry_.renew();
      return loop_.after(1s, retry_.guard([this] { top_up(); }));
    }
    unread_.first = fetched_.emplace_back(frames).end();
    on_frames_();
  });
}

FeedPump::FeedPump(LogAccess access, LogId log, RegionPtr region, const RingPlace& ring, Round end, Round committed)
    : loop_(access.loop),
      region_(std::move(region)),
      ring_(*region_, ring),
      frames_(access, log, {ring_.written(), end}, committed, [this] { pump(); }) {}

void FeedPump::fill_ring() {
  if (is_copying_) return;
  std::vector<Frames> batches = frames_.take(ring_.room_end());
  if (batches.empty()) return;
  const std::size_t bytes = (batches.back().end() - batches.front().first) * ring_.place().frame_bytes;
  auto copy = [keeps_slots = region_, ring = ring_, bytes, batches = std::move(batches)] {
    const BulkCopy copy_frame(bytes);
    for (const Frames& batch : batches) {
      for (Round round = batch.first, end = batch.end(); round < end; ++round)
        copy_frame(batch.at(round), ring.slot(round), round + 1 < end ? batch.at(round + 1).data() : nullptr);
    }
    return batches.back().end();
  };
  is_copying_ = loop_.would_share(bytes);
  if (!is_copying_) return publish(copy());
  loop_.share(std::move(copy), life_.guard([this](Round end) {
    is_copying_ = false;
    publish(end);
    pump();
  }));
}

void FeedPump::publish(Round end) {
  ring_.publish_written(end);
  ring_.notify_reader();
}

void FeedPump::pump() {
  fill_ring();
  if (!frames_.empty() && !is_copying_) {  // Otherwise there is no need to hear of every frame that the node takes.
    region_->bell(kAgentBell).waiting_for = kRoomForInput;
    fill_ring();
  }
  frames_.top_up();
}

OutputPump::OutputPump(LogAccess access, LogId log, Ring ring, std::size_t window_bytes,
                       std::function<void(const Refused&)> on_refused)
    : ring_(ring),
      end_(access.directory.ended() ? access.directory.logs[log].owed_end : kForever),
      writer_(access, log, ring.read(), window_bytes) {
  writer_.on_acked = [this](const Acked&) { pump(); };
  writer_.on_refused = std::move(on_refused);
}

void OutputPump::pump() {
  const std::size_t frame_bytes = ring_.place().frame_bytes;
  while (writer_.end() < end_) {
    const Round end = std::min(ring_.written(), end_);
    const Round count = std::min(end - writer_.end(), writer_.room());
    if (count == 0) return;
    writer_.push(Buffer::build(count * frame_bytes, [&](std::span<std::byte> frames) {
      for (Round i = 0; i < count; ++i)
        std::memcpy(&frames[i * frame_bytes], ring_.slot(writer_.end() + i), frame_bytes);
    }));
    free_slots(writer_.end());
  }
  free_slots(ring_.written());
}

void OutputPump::free_slots(Round end) {
  ring_.publish_read(end);
  ring_.notify_writer();
}

ComparingPump::ComparingPump(LogAccess access, LogId log, Ring ring, Rounds rounds,
                             std::function<void(Round)> on_difference)
    : ring_(ring),
      rounds_(rounds.within({ring.read(), kForever})),
      on_difference_(std::move(on_difference)),
      saved_(access, log, rounds_, rounds.end, [this] { pump(); }) {}

void ComparingPump::pump() {
  const Round written = ring_.written();
  Round next = std::max(ring_.read(), std::min(written, rounds_.first));
  for (; next < written && !saved_.empty(); ++next, saved_.pop()) {
    const bool differs = std::memcmp(ring_.slot(next), saved_.front().data(), saved_.front().size()) != 0;
    if (differs && on_difference_) std::exchange(on_difference_, nullptr)(next);
  }
  if (next > ring_.read()) {
    ring_.publish_read(next);
    ring_.notify_writer();
  }
  saved_.top_up();
}

}  // namespace tidelock
