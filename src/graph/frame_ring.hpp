#pragma once

#include <vector>

#include "core/types.hpp"

namespace tidelock {

// Frames that are packed and aligned as stages expect, start as zeros, and are reused in turn.
class FrameRing {
 public:
  FrameRing(std::size_t frames, std::size_t frame_bytes)
      : frames_(frames), frame_bytes_(frame_bytes), lines_((frames * frame_bytes + sizeof(Line) - 1) / sizeof(Line)) {}

  PortFrame operator[](Round round) {
    return PortFrame{reinterpret_cast<std::byte*>(lines_.data()), frame_bytes_}.later(round % frames_);
  }
  // How many frames follow one another in memory, from that round's on.
  std::size_t in_a_row(Round round) const { return frames_ - round % frames_; }

 private:
  struct alignas(64) Line {
    std::byte bytes[64];
  };
  std::size_t frames_;
  std::size_t frame_bytes_;
  std::vector<Line> lines_;
};

}  // namespace tidelock
