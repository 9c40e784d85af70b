#include "linux/host/kept_receiver.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "linux/host/source_keeper.hpp"
#include "linux/streams/shelver.hpp"

namespace tidelock {
namespace {

constexpr Duration kLongestRest = 500ms;    // After a quick exit. The sky is lost meanwhile.
constexpr Duration kLongestEnding = 10s;    // Packets may be waiting to be judged.
constexpr Duration kLongestFreezing = 10s;  // Until then, what waits for it in the kernel is worth more than a new one.
constexpr std::size_t kLongestLine = 400;

}  // namespace

void KeptReceiver::tick(const JobFile* job, const SampleRing* ring) {
  read_errors();
  switch (state_) {
    case State::resting:
      if (job == nullptr) trouble_.clear();
      if (job != nullptr && loop_.now() - since_ >= rest_) start(*job);
      return;
    case State::running: return job != nullptr && job->opening == opening_ ? watch(ring) : end(ring);
    case State::ending:
      if (ring == nullptr || ring->writer() == 0) process_->end();
      if (loop_.now() - since_ > kLongestEnding) process_->signal(SIGKILL);
      return;
  }
}

void KeptReceiver::start(const JobFile& job) {
  since_ = loop_.now();
  Pipe errors = make_pipe();
  const Fd unread(or_fail(open("/dev/null", O_WRONLY | O_CLOEXEC), "start a receiver"));
  ProcessOptions options = options_to_run(job.job.command);
  options.environment.push_back(fmt::format("{}={}", kStreamVariable, memory_.string()));
  options.output = unread.get();
  options.errors = errors.writing.get();
  options.fds = {unread.get()};  // For a keeper's news.
  options.cleans_up = true;
  process_ = std::make_unique<Process>(loop_, options, [this](ExitStatus status) { note_exit(status); });
  errors_ = std::move(errors.reading);
  fcntl(errors_.get(), F_SETFL, O_NONBLOCK);
  last_line_.clear();
  opening_ = job.opening;
  ticks_without_pulse_ = 0;
  state_ = State::running;
}

void KeptReceiver::watch(const SampleRing* ring) {
  const int writer = ring != nullptr ? ring->writer() : 0;
  if (writer == 0) return;
  const Time pulse_at = std::max(ring->pulse().at, ring->pulse().heard_at);
  const bool has_pulse = std::exchange(pulse_at_, pulse_at) != pulse_at;
  ticks_without_pulse_ = has_pulse ? 0 : ticks_without_pulse_ + 1;
  if (has_pulse && pulse_at > since_) trouble_.clear();
  if (ticks_without_pulse_ * kShelvingPeriod > kLongestFreezing) kill(writer, SIGKILL);
}

// The receiver itself is asked, since a keeper would kill it.
void KeptReceiver::end(const SampleRing* ring) {
  state_ = State::ending;
  since_ = loop_.now();
  const int writer = ring != nullptr ? ring->writer() : 0;
  if (writer == 0) return process_->end();
  kill(writer, SIGTERM);
  kill(writer, SIGCONT);
}

void KeptReceiver::read_errors() {
  std::array<char, 16 * kKiB> text;  // NOLINT(*member-init)
  const ssize_t size = errors_ ? read(errors_.get(), text.data(), text.size()) : 0;
  for (const unsigned char letter : std::span(text).first(std::max<ssize_t>(size, 0))) {
    if (letter != '\n') {
      if (unfinished_line_.size() < kLongestLine)
        unfinished_line_ += std::isprint(letter) != 0 ? static_cast<char>(letter) : '?';
    } else if (!unfinished_line_.empty()) {
      last_line_ = std::exchange(unfinished_line_, {});
      if (rest_ == 0s || !trouble_.ends_with(last_line_))
        spdlog::info("the receiver of stream {} says: {}", memory_.filename().string(), last_line_);
    }
  }
}

void KeptReceiver::note_exit(ExitStatus status) {
  read_errors();
  const bool was_asked = std::exchange(state_, State::resting) == State::ending;
  const bool is_quick = !was_asked && loop_.now() - since_ < 4 * kLongestRest;
  rest_ = is_quick ? std::min(rest_ + kShelvingPeriod, kLongestRest) : 0s;
  since_ = loop_.now();
  process_.reset();
  errors_ = {};
  if (was_asked) return;
  const std::string trouble = status.text() + (last_line_.empty() ? "" : ": " + last_line_);
  if (std::exchange(trouble_, trouble) != trouble)
    spdlog::warn("the receiver of stream {} {}; starting it again", memory_.filename().string(), status.text());
}

}  // namespace tidelock
