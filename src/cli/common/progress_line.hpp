// Round, rate and time left, on standard error: one line that is redrawn on a terminal, and a new one now and then in a
// file.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <set>

#include "cluster/status.hpp"

namespace tidelock::cli {

class ProgressLine {
 public:
  ~ProgressLine() {
    if (drawn_) std::fputc('\n', stderr);
  }

  void show(const Status& status, Time now) {
    const std::set<std::string> problems(status.problems.begin(), status.problems.end());
    for (const std::string& problem : problems) {
      // Only what lasts: most problems are mended before anyone could read about them.
      if (problems_.contains(problem) && told_.insert(problem).second) fmt::print(stderr, "{}{}\n", clear(), problem);
    }
    problems_ = problems;

    const bool ended = status.state != RunState::starting && status.state != RunState::running;
    if (!terminal_ && !ended && now - shown_at_ < 5s) return;
    const Round round = status.progress();
    std::string line = fmt::format("{}: round {}", status.name, round);
    if (status.options.rounds != kForever) line += fmt::format(" of {}", status.options.rounds);
    if (ended) {
      line += status.state == RunState::done ? ", done" : ", ended";
    } else if (shown_at_ != Time{} && round >= round_) {
      const double rate = static_cast<double>(round - round_) / to_seconds(now - shown_at_);
      line += fmt::format(", {:.0f} rounds/s", rate);
      if (rate > 0 && status.options.rounds != kForever && round < status.options.rounds) {
        line += fmt::format(", {:.0f} s left", static_cast<double>(status.options.rounds - round) / rate);
      }
    }
    fmt::print(stderr, "{}{}{}", clear(), line, terminal_ ? "" : "\n");
    drawn_ = terminal_;
    shown_at_ = now;
    round_ = round;
  }

 private:
  const char* clear() const { return terminal_ ? "\r\033[K" : ""; }

  bool terminal_ = isatty(STDERR_FILENO) != 0;
  bool drawn_ = false;
  Time shown_at_{};
  Round round_ = 0;
  std::set<std::string> problems_;
  std::set<std::string> told_;
};

}  // namespace tidelock::cli
