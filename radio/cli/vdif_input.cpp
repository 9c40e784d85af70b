#include "radio/cli/vdif_input.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <utility>

#include "linux/os/thread.hpp"

namespace tidelock::cli {

void convert_standard_input(const radio::VdifOptions& options, int output) {
  constexpr int kPauseMs = 200;
  constexpr int kTicksBeyondTheEnd = 10;  // Of a pipe, which may never end.
  radio::VdifConverter converter(options, [output](ByteView frames) { write_fully(output, frames); });
  std::vector<std::byte> chunk(256 * kKiB);
  const bool is_file = lseek(STDIN_FILENO, 0, SEEK_CUR) >= 0;
  auto ticked_at = std::chrono::steady_clock::now();
  for (int ticks_since_done = 0; converter.wants_more() && (is_file || ticks_since_done < kTicksBeyondTheEnd);) {
    if (const auto now = std::chrono::steady_clock::now(); now - ticked_at >= kPauseMs * 1ms) {
      // A longer time was spent waiting for the log, and not for the input.
      converter.tick(std::min<Duration>(now - std::exchange(ticked_at, now), 2 * kPauseMs * 1ms));
      ticks_since_done += converter.done() ? 1 : 0;
    }
    if (pollfd input = {STDIN_FILENO, POLLIN}; poll(&input, 1, kPauseMs) == 0) {
      converter.pause();
      continue;
    }
    const ssize_t got = ::read(STDIN_FILENO, chunk.data(), chunk.size());
    if (got == 0) break;
    if (got > 0 || errno != EINTR) converter.push(ByteView(chunk).first(or_fail(got, "read standard input")));
  }
  converter.finish();
  const auto& counts = converter.counts();
  fmt::print(stderr, "VDIF thread {}: {} valid frames, {} invalid, {} repeated or too late; {:.1f} rounds flagged\n",
             options.choice.thread, counts.frames, counts.invalid, counts.dropped,
             static_cast<double>(counts.flagged_bytes) / static_cast<double>(options.round_bytes));
  if (counts.damaged > 0)
    fmt::print(stderr, "{} damaged frames or stretches were passed over; the first was {}\n", counts.damaged,
               converter.first_damage());
  if (counts.clipped > 0)
    fmt::print(stderr, "{} frames were flagged since the digitiser clipped too many of their values\n", counts.clipped);
  if (!converter.advice().empty()) fmt::print(stderr, "{}\n", converter.advice());
  converter.vouch();
}

VdifPipe::VdifPipe(radio::VdifOptions options) {
  options.needs_start = options.from > 0;
  // The log's end is asked for while the input is idle, so this waits for the second answer, which is a fresh one.
  options.is_logged = [logged = logged_, bytes = options.round_bytes](radio::Position position) {
    const auto is_far_enough = [&] { return position <= radio::position_of_round(logged->end, bytes); };
    const std::uint64_t fresh = logged->answers + 2;
    for (int tries = 0; tries < 1000 && !is_far_enough() && logged->answers < fresh; ++tries)
      std::this_thread::sleep_for(10ms);
    return is_far_enough();
  };
  options.on_skipped = [logged = logged_](std::int64_t round) { logged->skipped_to = round; };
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
