// Makes whole frames of a stream that comes in pieces of any size.
#pragma once

#include <algorithm>

#include "core/buffer.hpp"

namespace tidelock {

// The head logs such frames while a source is away.
inline bool is_flagged(ByteView frame) {
  return std::ranges::all_of(frame, [](std::byte value) { return value == std::byte{0x80}; });
}

class FrameJoiner {
 public:
  explicit FrameJoiner(std::size_t frame_bytes) : frame_bytes_(frame_bytes) {}

  std::size_t leftover_bytes() const { return partial_bytes_; }
  std::size_t bytes_for(std::size_t frames) const { return frames == 0 ? 0 : frames * frame_bytes_ - partial_bytes_; }

  // The frames that this piece completes, if any. A large frame comes in many pieces, which are joined only once.
  Buffer add(const Buffer& piece) {
    partial_.push_back(piece);
    partial_bytes_ += piece.size();
    if (partial_bytes_ < frame_bytes_) return {};
    const Buffer bytes = Buffer::join(std::exchange(partial_, {}));
    partial_bytes_ %= frame_bytes_;
    const std::size_t whole = bytes.size() - partial_bytes_;
    if (partial_bytes_ > 0) partial_.push_back(bytes.slice(whole));
    return bytes.slice(0, whole);
  }

 private:
  std::size_t frame_bytes_;
  Buffers partial_;
  std::size_t partial_bytes_ = 0;
};

}  // namespace tidelock
