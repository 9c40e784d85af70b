// A source's command, as a child of the agent. In it, `tidelock` is the agent's own program.
#pragma once

#include <list>

#include "linux/host/source_environment.hpp"
#include "linux/host/source_keeper.hpp"
#include "linux/os/process.hpp"

namespace tidelock {

// Those that have been killed. One that holds gigabytes takes a while to die, and the agent must not wait for that.
using DyingProcesses = std::list<std::unique_ptr<Process>>;

class ChildSource final : public SourceProcess {
 public:
  ChildSource(EventLoop& loop, const SourceEnvironment& environment, DyingProcesses& dying);
  ~ChildSource() override;

  int pid() const override { return has_keeper_ ? told_.pid : process_->pid(); }
  void want(std::size_t bytes) override;
  bool frozen() const override { return told_.is_frozen != 0 || process_->frozen(); }
  std::optional<std::string> ending() const override;
  std::optional<std::int64_t> is_at() const override;
  Time last_spoke_at() const override { return spoke_at_; }
  std::string last_message() const override { return last_line_; }

 private:
  void read_output();
  void read_news();
  void read_errors();
  void take_line(std::string line);

  EventLoop& loop_;
  DyingProcesses& dying_;
  std::string name_;
  Fd output_;
  Fd errors_;
  Fd news_;
  bool has_keeper_ = false;
  KeeperNews told_;
  std::size_t wanted_ = 0;
  bool has_printed_ = false;
  std::int64_t at_ = 0;
  Time moved_at_ = -kNever;
  Time spoke_at_ = -kNever;
  std::string unfinished_line_;
  std::string last_line_;
  std::optional<ExitStatus> status_;
  std::unique_ptr<Process> process_;
  Watch watch_;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
