#include "radio/cli/vdif_input.hpp"

#include <fmt/format.h>

#include "linux/os/thread.hpp"

namespace tidelock::cli {

void convert_standard_input(const radio::VdifOptions& options, int output) {
  radio::VdifConverter converter(options, [output](ByteView frames) { write_fully(output, frames); });
  std::vector<std::byte> chunk(256 * kKiB);
  while (!converter.done()) {
    const ssize_t got = ::read(STDIN_FILENO, chunk.data(), chunk.size());
    if (got == 0) break;
    if (got > 0 || errno != EINTR) converter.push(ByteView(chunk).first(or_fail(got, "read standard input")));
  }
  converter.finish();
  const auto& counts = converter.counts();
  fmt::print(stderr, "VDIF thread {}: {} valid frames, {} invalid, {} repeated or too late; {:.1f} rounds flagged\n",
             options.choice.thread, counts.frames, counts.invalid, counts.dropped,
             static_cast<double>(counts.flagged_bytes) / static_cast<double>(options.round_bytes));
  if (counts.clipped > 0)
    fmt::print(stderr, "{} frames were flagged since the digitiser clipped too many of their values\n", counts.clipped);
  if (!converter.advice().empty()) fmt::print(stderr, "{}\n", converter.advice());
}

bool VdifPipe::is_flagged(ByteView frame) const {
  return std::ranges::all_of(frame, [](std::byte value) { return value == radio::kFlagByte; });
}

VdifPipe::VdifPipe(radio::VdifOptions options) {
  // A live stream that comes back after an outage agrees with UTC, or with the flags that were logged for it meanwhile.
  options.vouches = [logged = logged_, bytes = options.round_bytes, most_s = options.max_gap_s,
                     rate = options.sample_rate](radio::Position position, std::int64_t second) {
    const std::int64_t now = std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
    const double beyond_log = static_cast<double>(position) - static_cast<double>(*logged * bytes);
    return std::abs(second - now) <= most_s || beyond_log <= static_cast<double>(rate) * most_s;
  };
  Pipe pipe = make_pipe();
  frames_ = std::move(pipe.reading);
  const auto convert = std::make_shared<std::packaged_task<void()>>([options, end = pipe.writing.release()] {
    const Fd output(end);
    convert_standard_input(options, output.get());
  });
  outcome_ = convert->get_future();
  // Detached, since it may be waiting for input that never comes when the feed is refused.
  start_thread("vdif", [convert] { (*convert)(); }).detach();
}

}  // namespace tidelock::cli
