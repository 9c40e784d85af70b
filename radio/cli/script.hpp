// Runs other programs as a shell script would, for a command that is made of other commands.
#pragma once

#include <list>

#include "linux/os/process.hpp"

namespace tidelock::cli {

// When a program fails, whichever call is waiting throws Failure. Whatever still runs dies with this object.
class Script {
 public:
  using Words = std::vector<std::string>;
  using Pipeline = std::vector<Words>;

  // What the programs say goes to `log`, and so do their command lines.
  explicit Script(std::filesystem::path log) : log_(std::move(log)) {}

  void start(const Pipeline& pipeline);
  void wait();  // For all that was started.
  void sleep(Duration duration);
  bool busy() const { return running_ > 0; }

  // Runs a program to its end, and gives its standard output, or nothing if it failed.
  std::optional<std::string> output_of(const Words& words);

 private:
  void note(const Pipeline& pipeline) const;

  std::filesystem::path log_;
  EventLoop loop_;
  std::list<Process> processes_;
  std::size_t running_ = 0;
};

}  // namespace tidelock::cli
