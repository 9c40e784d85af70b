#include "linux/host/child_source.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <csignal>
#include <fstream>
#include <set>
#include <sstream>

namespace tidelock {
namespace {

constexpr int kPipeBytes = 1 * kMiB;
constexpr std::size_t kLongestLine = 400;
constexpr Duration kErrorsPeriod = 100ms;  // So that one that complains without end costs the agent little.
constexpr std::size_t kMostErrorBytes = 16 * kKiB;
constexpr Duration kWordLifetime = 1s;

std::size_t bytes_waiting(const Fd& pipe) {
  int bytes = 0;
  return ioctl(pipe.get(), FIONREAD, &bytes) == 0 ? bytes : 0;
}

// If a keeper is killed, its command's processes are known only by their environment, which has that start's token.
void kill_all_with(const std::string& setting) {
  std::set<int> killed;
  for (bool found = true; std::exchange(found, false);) {
    std::error_code ignored;
    for (const auto& entry : std::filesystem::directory_iterator("/proc", ignored)) {
      const int pid = std::atoi(entry.path().filename().c_str());  // NOLINT(cert-err34-c)
      std::ifstream environment(entry.path() / "environ");
      for (std::string line; pid > 0 && std::getline(environment, line, '\0');) {
        if (line == setting && killed.insert(pid).second) kill(pid, SIGKILL), found = true;
      }
    }
  }
}

}  // namespace

ChildSource::ChildSource(EventLoop& loop, const SourceEnvironment& environment, DyingProcesses& dying)
    : loop_(loop),
      dying_(dying),
      name_(environment.job.feeds.at(0)),
      ticker_(loop, kErrorsPeriod, [this] { read_news(), read_errors(); }) {
  Pipe output = make_pipe();
  Pipe errors = make_pipe();
  Pipe news = make_pipe();
  ProcessOptions options = options_to_run(environment.job.command);
  options.environment.push_back(environment.setting());
  options.environment.push_back(setting_to_tell(errors.reading));
  options.output = output.writing.get();
  options.errors = errors.writing.get();
  has_keeper_ = options.cleans_up;
  if (has_keeper_) options.fds = {news.writing.get()};
  process_ =
      std::make_unique<Process>(loop, options, life_.guard([this, mark = environment.setting()](ExitStatus status) {
        status_ = status;
        if (has_keeper_ && status.signal != 0) kill_all_with(mark);
        read_errors();
      }));
  output_ = std::move(output.reading);
  errors_ = std::move(errors.reading);
  news_ = std::move(news.reading);
}

ChildSource::~ChildSource() {
  process_->end();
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

void ChildSource::read_news() {
  while (bytes_waiting(news_) >= sizeof told_ && read(news_.get(), &told_, sizeof told_) > 0) {
  }
}

void ChildSource::read_errors() {
  std::string text(std::min(bytes_waiting(errors_), status_ ? 4 * kMostErrorBytes : kMostErrorBytes), '\0');
  if (!text.empty()) text.resize(std::max<ssize_t>(0, read(errors_.get(), text.data(), text.size())));
  if (status_) text += '\n';
  for (const unsigned char letter : text) {
    if (letter != '\n') {
      if (unfinished_line_.size() < kLongestLine)
        unfinished_line_ += std::isprint(letter) != 0 ? static_cast<char>(letter) : '?';
    } else if (!unfinished_line_.empty()) {
      take_line(std::exchange(unfinished_line_, {}));
    }
  }
}

void ChildSource::take_line(std::string line) {
  if (line.starts_with(kSourceIsAt)) {
    std::istringstream(line.substr(kSourceIsAt.size())) >> at_;
    moved_at_ = loop_.now();
  } else {
    last_line_ = std::move(line);
    spoke_at_ = loop_.now();
    spdlog::info("the source of feed {} says: {}", name_, last_line_);
  }
}

std::optional<std::int64_t> ChildSource::is_at() const {
  return loop_.now() - moved_at_ < kWordLifetime ? std::optional(at_) : std::nullopt;
}

std::optional<std::string> ChildSource::ending() const {
  if (!status_ || bytes_waiting(output_) > 0) return std::nullopt;
  return status_->text();
}

}  // namespace tidelock
