// A child process that cannot outlive its owner, or the thread that started it.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "linux/os/event_loop.hpp"

namespace tidelock {

// This program's path, for starting more of it.
std::string self_exe();
// The very code that is running, even if an upgrade has since removed its file or put another in its place. A process
// that is started from it is named "exe" until it names itself.
inline constexpr const char* kRunningProgram = "/proc/self/exe";

struct ProcessOptions {
  std::vector<std::string> argv;         // A first word with no slash is sought in PATH.
  const char* program = nullptr;         // What to run, if not that first word.
  std::vector<std::string> environment;  // As NAME=value, ahead of ours.
  std::vector<int> fds;                  // The child gets these as 3, 4, ..., and no others. The caller keeps its own.
  int input = -1;                        // Standard input; /dev/null if not given.
  int output = -1;                       // Standard output, if it is not to go where standard error goes.
  int errors = -1;                       // Standard error, if not as `log` says.
  std::filesystem::path log;             // Standard output and error are appended to it; ours if not given.
  std::filesystem::path folder;          // Its working directory; ours if not given.
  bool own_group = false;                // It leads a new process group, which is killed when it ends.
  bool cleans_up = false;                // It is ended by SIGTERM and not SIGKILL, since it has others to end first.
  bool (*inherits)(std::string_view setting) = nullptr;  // Which of our NAME=value it gets, if not all.
};

struct ExitStatus {
  int code = 0;    // If `signal` is 0.
  int signal = 0;  // The one that killed it.

  bool ok() const { return code == 0 && signal == 0; }
  std::string text() const;  // Such as "exited with code 2".
};

class Process {
 public:
  using OnExit = std::function<void(ExitStatus)>;
  // Throws Failure if the program cannot be started. `on_exit` runs on the loop, and may destroy this.
  Process(EventLoop& loop, const ProcessOptions& options, OnExit on_exit);
  // Kills it and waits for it, with no callback. To end many, signal them all first, so that they die side by side.
  // One that a debugger holds is killed, and not waited for.
  ~Process();
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  pid_t pid() const { return pid_; }
  bool running() const { return running_; }
  // Stopped by a signal, held by a debugger since the last call, or dead and kept by one.
  bool frozen() const;
  void signal(int number) const;
  void end() const;  // Without waiting for it.

 private:
  void report_exit(const OnExit& on_exit);
  void end_with_group() const;
  ExitStatus reap();

  EventLoop& loop_;
  pid_t pid_;
  bool own_group_;
  bool cleans_up_;
  bool running_ = true;
  mutable std::string stops_when_held_;  // How often it had stopped, if a tracer held it at the last look.
  Fd pidfd_;
  Watch watch_;
  Lifetime life_;
};

}  // namespace tidelock
