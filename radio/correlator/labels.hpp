// Holds the frames of a labelled output to their graph, and to their order.
#pragma once

#include "core/buffer.hpp"
#include "core/round_set.hpp"
#include "radio/stages/frames.hpp"

namespace tidelock::radio {

class LabelReader {
 public:
  // `contents` is a plural, for messages.
  LabelReader(std::string output, std::string contents, std::uint32_t design)
      : output_(std::move(output)), contents_(std::move(contents)), design_(design) {}

  Label read(ByteView frame);  // Throws BadInput if the frame is not this output's, or does not follow the last.

 private:
  std::string output_;
  std::string contents_;
  std::uint32_t design_;
  Rounds rounds_;
};

}  // namespace tidelock::radio
