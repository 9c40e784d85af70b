// VDIF on standard input, as an antenna's frames.
#pragma once

#include <future>

#include "linux/os/fd.hpp"
#include "radio/vdif_converter.hpp"

namespace tidelock::cli {

// Writes the frames to the descriptor `output`, and ends by saying on standard error what was flagged.
void convert_standard_input(const radio::VdifOptions& options, int output);

// Converts standard input in the background, so that the frames can be read from a descriptor like any others.
class VdifPipe {
 public:
  explicit VdifPipe(const radio::VdifOptions& options);
  int fd() const { return frames_.get(); }
  // Call it once the frames have ended. Throws whatever ended them early.
  void finish() { outcome_.get(); }

 private:
  Fd frames_;
  std::future<void> outcome_;
};

}  // namespace tidelock::cli
