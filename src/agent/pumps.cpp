#include "agent/pumps.hpp"

#include <cstring>

namespace tidelock {

FeedPump::FeedPump(LogAccess access, LogId log, Ring ring, Bell& bell, Round end)
    : loop_(access.loop), ring_(ring), bell_(bell), end_(end), reader_(access, log), fetched_end_(ring.written()) {}

void FeedPump::fill_ring() {
  Round next = ring_.written();
  for (const Round room_end = ring_.room_end(); next < std::min(room_end, fetched_end_);) {
    const ByteView frame = fetched_.front().at(next);
    std::memcpy(ring_.slot(next), frame.data(), frame.size());
    if (++next == fetched_.front().end()) fetched_.pop_front();
  }
  if (next > ring_.written()) {
    ring_.publish_written(next);
    ring_.notify_reader();
  }
}

void FeedPump::pump() {
  fill_ring();
  if (!fetched_.empty()) {  // Otherwise there is no need to hear of every frame that the node takes.
    bell_.waiting_for = kRoomForInput;
    fill_ring();
  }
  const std::size_t waiting_bytes = (fetched_end_ - ring_.written()) * ring_.place().frame_bytes;
  if (reader_.busy() || fetched_end_ >= end_ || waiting_bytes >= kLogBatchBytes) return;
  reader_.read({fetched_end_, end_}, [this](const Frames& frames) {
    // The round is lost. The graph waits here, and status says why: it must never go on with other bytes.
    if (frames.records.empty()) {
      retry_.renew();
      return loop_.after(1s, retry_.guard([this] { pump(); }));
    }
    fetched_end_ = fetched_.emplace_back(frames).end();
    pump();
  });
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
    const Round count = std::min(std::min(ring_.written(), end_) - writer_.end(), writer_.room());
    if (count == 0) return;
    writer_.push(Buffer::build(count * frame_bytes, [&](std::span<std::byte> frames) {
      for (Round i = 0; i < count; ++i)
        std::memcpy(&frames[i * frame_bytes], ring_.slot(writer_.end() + i), frame_bytes);
    }));
    ring_.publish_read(writer_.end());
    ring_.notify_writer();
  }
  ring_.publish_read(ring_.written());
  ring_.notify_writer();
}

}  // namespace tidelock
