#include "radio/correlator/feeds.hpp"

#include "radio/stages/control.hpp"

namespace tidelock::radio {
namespace {

// Pushes `frames`, which are all alike, over and over.
void push_up_to(FeedWriter& writer, Round end, const Buffer& frames, std::size_t frame_bytes) {
  while (writer.end() < end && writer.room() > 0) {
    const Round count = std::min({end - writer.end(), writer.room(), Round{frames.size() / frame_bytes}});
    writer.push(frames.slice(0, count * frame_bytes));
  }
}

}  // namespace

void push_flags(FeedWriter& antenna, Round end, const Correlator& correlator) {
  thread_local Buffer flags;
  const std::size_t bytes = std::max<std::size_t>(kMiB, correlator.feed_bytes());
  if (flags.size() < bytes) flags = Buffer(std::string(bytes, kFlagged.re));
  push_up_to(antenna, end, flags, correlator.feed_bytes());
}

void push_idle(FeedWriter& control, Round end) {
  static const Buffer kZeros(std::string(kMiB, '\0'));
  push_up_to(control, end, kZeros, sizeof(ControlFrame));
}

}  // namespace tidelock::radio
