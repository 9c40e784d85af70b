// A program that is started again whenever it ends.
#pragma once

#include "linux/os/process.hpp"

namespace tidelock {

class Service {
 public:
  // Hears of a program that keeps ending as soon as it starts, with the last line of its log. Tries go on, slowly.
  using OnTrouble = std::function<void(const std::string& message)>;
  // Throws Failure if the program cannot be started. `prepare` runs before each start.
  Service(EventLoop& loop, std::string name, ProcessOptions options, OnTrouble on_trouble, Task prepare = {});

  // Null between an end and the next start.
  const Process* process() const { return process_.get(); }

 private:
  void start();
  void on_exit(ExitStatus status);

  EventLoop& loop_;
  std::string name_;
  ProcessOptions options_;
  OnTrouble on_trouble_;
  Task prepare_;
  std::unique_ptr<Process> process_;
  Time started_{};
  int quick_exits_ = 0;
  Lifetime life_;
};

}  // namespace tidelock
