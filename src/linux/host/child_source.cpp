#include "linux/host/child_source.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <csignal>
#include <iterator>
#include <sstream>

namespace tidelock {
namespace {

constexpr int kPipeBytes = 1 * kMiB;
constexpr std::size_t kLongestLine = 400;
constexpr Duration kErrorsPeriod = 100ms;  // So that one that complains without end costs the agent little.
constexpr std::size_t kMostErrorBytes = 16 * kKiB;

// A shell's children outlive it. So it gets a process group, and a watcher that kills the group when descriptor 3
// closes, which it does however the agent ends.
constexpr const char* kShellPreamble =
    "( (read -r _ <&3; kill -KILL 0) >/dev/null 2>&1 & ); exec 3<&-; tidelock() { \"$TIDELOCK_PROGRAM\" \"$@\"; }\n";

std::size_t bytes_waiting(const Fd& pipe) {
  int bytes = 0;
  return ioctl(pipe.get(), FIONREAD, &bytes) == 0 ? bytes : 0;
}

// An upgrade may have put another in its place.
std::string own_program() {
  std::error_code ignored;
  const bool is_in_place = std::filesystem::equivalent(self_exe(), kRunningProgram, ignored);
  return is_in_place ? self_exe() : fmt::format("/proc/{}/exe", getpid());
}

// Tidelock with plain words needs no shell, and stays in the agent's process group as nodes do.
ProcessOptions options_for(const std::string& command) {
  std::istringstream text(command);
  std::vector<std::string> words{std::istream_iterator<std::string>(text), {}};
  if (!words.empty() && words[0] == "tidelock" && command.find_first_of("|&;<>()$`\\\"'*?[#~\n") == std::string::npos) {
    words[0] = self_exe();
    return {.argv = std::move(words), .program = kRunningProgram};
  }
  // For the scripts that it runs. A folder such as /usr/bin is not put before others without need.
  const std::string path = R"sh([ "$(command -v tidelock)" -ef "$TIDELOCK_PROGRAM" ] || PATH="$1:$PATH"; shift; )sh";
  return {
      .argv = {"/bin/sh", "-c", path + kShellPreamble + command, "sh", std::filesystem::path(self_exe()).parent_path()},
      .environment = {"TIDELOCK_PROGRAM=" + own_program()},
      .own_group = true};
}

}  // namespace

ChildSource::ChildSource(EventLoop& loop, const SourceEnvironment& environment, DyingProcesses& dying)
    : loop_(loop),
      dying_(dying),
      name_(environment.job.feeds.at(0)),
      ticker_(loop, kErrorsPeriod, [this] { read_errors(); }) {
  Pipe output = make_pipe();
  Pipe errors = make_pipe();
  Pipe lifeline = make_pipe();
  ProcessOptions options = options_for(environment.job.command);
  options.environment.push_back(environment.setting());
  options.output = output.writing.get();
  options.errors = errors.writing.get();
  if (options.own_group) options.fds = {lifeline.reading.get()};
  process_ = std::make_unique<Process>(loop, options, life_.guard([this](ExitStatus status) {
    status_ = status;
    read_errors();
  }));
  output_ = std::move(output.reading);
  errors_ = std::move(errors.reading);
  lifeline_ = std::move(lifeline.writing);
}

ChildSource::~ChildSource() {
  process_->signal(SIGKILL);
  dying_.push_back(std::move(process_));
  dying_.remove_if([](const std::unique_ptr<Process>& process) { return !process->running(); });
}

void ChildSource::want(std::size_t bytes) {
  wanted_ = bytes;
  if (bytes == 0) watch_ = {};
  if (bytes > 0 && output_ && !watch_)
    watch_ = loop_.watch(output_.get(), EPOLLIN, [this](std::uint32_t) { read_output(); });
}

void ChildSource::read_output() {
  const std::size_t size = std::min(wanted_, bytes_waiting(output_));
  if (size == 0) {  // It has closed the pipe.
    watch_ = {};
    output_ = {};
    return;
  }
  // Only now, since a user may have only so many large pipes, and most sources never print.
  if (!std::exchange(has_printed_, true)) fcntl(output_.get(), F_SETPIPE_SZ, kPipeBytes);
  ssize_t got = 0;
  const Buffer piece =
      Buffer::build(size, [&](std::span<std::byte> to) { got = read(output_.get(), to.data(), size); });
  if (got > 0) on_printed(piece.slice(0, got));
}

void ChildSource::read_errors() {
  std::string text(std::min(bytes_waiting(errors_), status_ ? 4 * kMostErrorBytes : kMostErrorBytes), '\0');
  if (!text.empty()) text.resize(std::max<ssize_t>(0, read(errors_.get(), text.data(), text.size())));
  if (status_) text += '\n';
  for (const unsigned char letter : text) {
    if (letter != '\n') {
      if (unfinished_line_.size() < kLongestLine)
        unfinished_line_ += std::isprint(letter) != 0 ? static_cast<char>(letter) : '?';
    } else if (unfinished_line_ == kStandbyIsCold || unfinished_line_ == kStandbyIsWarm) {
      is_cold_ = std::exchange(unfinished_line_, {}) == kStandbyIsCold;
    } else if (!unfinished_line_.empty()) {
      last_line_ = std::exchange(unfinished_line_, {});
      spdlog::info("the source of feed {} says: {}", name_, last_line_);
    }
  }
}

std::optional<std::string> ChildSource::ending() const {
  if (!status_ || bytes_waiting(output_) > 0) return std::nullopt;
  return status_->text();
}

}  // namespace tidelock
