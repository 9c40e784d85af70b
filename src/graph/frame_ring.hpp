#pragma once

#include <vector>

#include "core/types.hpp"

namespace tidelock {

// Frames that are aligned as stages expect, start as zeros, and are reused in turn.
class FrameRing {
 public:
  FrameRing(std::size_t frames, std::size_t frame_bytes)
      : frames_(frames),
        frame_bytes_(frame_bytes),
        frame_lines_((frame_bytes + sizeof(Line) - 1) / sizeof(Line)),
        lines_(frames * frame_lines_) {}

  PortFrame operator[](Round round) { return {lines_[round % frames_ * frame_lines_].bytes, frame_bytes_}; }

 private:
  struct alignas(64) Line {
    std::byte bytes[64];
  };
  std::size_t frames_;
  std::size_t frame_bytes_;
  std::size_t frame_lines_;
  std::vector<Line> lines_;
};

}  // namespace tidelock
