// VDIF on standard input, as an antenna's frames.
#pragma once

#include <atomic>
#include <future>

#include "cli/common/feed_format.hpp"
#include "core/loop.hpp"
#include "linux/os/fd.hpp"
#include "radio/vdif/vdif_converter.hpp"

namespace tidelock::cli {

// Writes the frames to the descriptor `output`, and ends by saying on standard error what was flagged.
void convert_standard_input(const radio::VdifOptions& options, int output);

class VdifPipe final : public Decoder {
 public:
  explicit VdifPipe(radio::VdifOptions options);
  void meanwhile(Loop& loop, Duration period, Task task) { ticker_.emplace(loop, period, std::move(task)); }
  int fd() const override { return frames_.get(); }
  void finish() override { outcome_.get(); }
  void note_logged(Round end) override { logged_->end = end, ++logged_->answers; }
  std::int64_t skipped_to() const override { return logged_->skipped_to; }

 private:
  struct Logged {
    std::atomic<Round> end;
    std::atomic<std::uint64_t> answers;
    std::atomic<std::int64_t> skipped_to;
  };

  std::shared_ptr<Logged> logged_ = std::make_shared<Logged>();
  Fd frames_;
  std::future<void> outcome_;
  std::optional<Ticker> ticker_;
};

}  // namespace tidelock::cli
