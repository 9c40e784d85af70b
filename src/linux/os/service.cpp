#include "linux/os/service.hpp"

#include <spdlog/spdlog.h>

#include <csignal>
#include <fstream>

namespace tidelock {
namespace {

constexpr Duration kQuickExit = 2s;
constexpr int kTroublingExits = 5;
constexpr Duration kBackoffStep = 50ms;
constexpr Duration kMaxBackoff = 2s;

std::string last_line(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::ate);
  file.seekg(std::max<std::streamoff>(0, std::streamoff(file.tellg()) - 4096));
  std::string last;
  for (std::string line; std::getline(file, line);) {
    if (!line.empty()) last = line;
  }
  return last;
}

}  // namespace

Service::Service(EventLoop& loop, std::string name, ProcessOptions options, OnTrouble on_trouble, Task prepare)
    : loop_(loop),
      name_(std::move(name)),
      options_(std::move(options)),
      on_trouble_(std::move(on_trouble)),
      prepare_(std::move(prepare)) {
  start();
}

void Service::start() {
  if (prepare_) prepare_();
  started_ = loop_.now();
  process_ = std::make_unique<Process>(loop_, options_, [this](ExitStatus status) { on_exit(status); });
}

void Service::on_exit(ExitStatus status) {
  process_.reset();
  const bool own_fault = status.signal != SIGKILL && status.signal != SIGTERM;
  quick_exits_ = own_fault && loop_.now() - started_ < kQuickExit ? quick_exits_ + 1 : 0;
  loop_.after(std::min(quick_exits_ * kBackoffStep, kMaxBackoff), life_.guard([this] { start(); }));
  if (quick_exits_ <= 1) spdlog::warn("{} {}; starting it again", name_, status.text());
  if (quick_exits_ != kTroublingExits) return;
  OnTrouble{on_trouble_}(fmt::format("{} {} as soon as it started, {} times over. {} ends: {}", name_, status.text(),
                                     quick_exits_, options_.log.string(), last_line(options_.log)));
}

}  // namespace tidelock
