#include "linux/os/process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>

namespace tidelock {
namespace {

// All that the child needs, made beforehand: until it calls exec it borrows our memory, and may not allocate.
struct Launch {
  const ProcessOptions& options;
  std::vector<char*> argv;
  std::vector<char*> environment;
  std::vector<int> fds;  // Each one's position is its number in the child.
  pid_t parent;
  int report;  // A pipe for errno. A successful exec closes it.
};

// Returns only on failure.
void become_child(Launch& launch) {
  if (launch.options.own_group && setpgid(0, 0) < 0) return;
  if (prctl(PR_SET_PDEATHSIG, launch.options.cleans_up ? SIGTERM : SIGKILL) < 0 || getppid() != launch.parent) return;
  if (!launch.options.folder.empty() && chdir(launch.options.folder.c_str()) < 0) return;

  // First out of the way, since one descriptor's new number may be another's old one.
  const int count = static_cast<int>(launch.fds.size());
  const int report = fcntl(launch.report, F_DUPFD_CLOEXEC, count);
  if (report < 0) return;
  launch.report = report;
  for (int& fd : launch.fds) {
    if (fd = fcntl(fd, F_DUPFD_CLOEXEC, count); fd < 0) return;
  }
  for (int number = 0; number < count; ++number) {
    if (dup2(launch.fds[number], number) < 0) return;
  }
  close_range(count, ~0U, CLOSE_RANGE_CLOEXEC);  // Ours are marked already; a library's may not be.

  for (const int number : {SIGHUP, SIGINT, SIGQUIT, SIGPIPE, SIGTERM}) std::signal(number, SIG_DFL);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  execvpe(launch.options.program != nullptr ? launch.options.program : launch.argv[0], launch.argv.data(),
          launch.environment.data());
}

// This is what posix_spawn does, which however has no way to ask for a signal on the parent's death.
[[gnu::noinline]] pid_t fork_and_exec(Launch& launch) {
  const pid_t pid = vfork();  // NOLINT(*vfork)
  if (pid != 0) return pid;
  become_child(launch);  // NOLINT(*Vfork)
  [[maybe_unused]] const ssize_t written = write(launch.report, &errno, sizeof errno);
  _exit(127);
}

pid_t spawn(const ProcessOptions& options) {
  const std::string action = "start " + options.argv.at(0);
  const Fd nothing(or_fail(open("/dev/null", O_RDONLY | O_CLOEXEC), action));
  Fd log;
  if (!options.log.empty()) {
    const std::string open_log = "open " + options.log.string();
    log = Fd(or_fail(open(options.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644), open_log));
  }
  Pipe report = make_pipe();

  Launch launch{.options = options, .parent = getpid(), .report = report.writing.get()};
  for (const std::string& word : options.argv) launch.argv.push_back(const_cast<char*>(word.c_str()));
  launch.argv.push_back(nullptr);
  for (const std::string& setting : options.environment)
    launch.environment.push_back(const_cast<char*>(setting.c_str()));
  for (char** setting = environ; *setting != nullptr; ++setting) {
    if (options.inherits == nullptr || options.inherits(*setting)) launch.environment.push_back(*setting);
  }
  launch.environment.push_back(nullptr);
  launch.fds = {options.input >= 0 ? options.input : nothing.get(), log ? log.get() : STDOUT_FILENO,
                log ? log.get() : STDERR_FILENO};
  if (options.output >= 0) launch.fds[STDOUT_FILENO] = options.output;
  if (options.errors >= 0) launch.fds[STDERR_FILENO] = options.errors;
  launch.fds.insert(launch.fds.end(), options.fds.begin(), options.fds.end());

  const pid_t pid = or_fail(fork_and_exec(launch), action);
  report.writing = {};
  int error = 0;
  if (read(report.reading.get(), &error, sizeof error) <= 0) return pid;
  waitpid(pid, nullptr, 0);
  throw FailedCall(action, error);
}

// That field of the process's status, or `otherwise` if it cannot be read.
std::string status_field(pid_t pid, std::string_view name, const char* otherwise) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(name)) return line.substr(name.size());
  }
  return otherwise;
}

// Its stops and its death are then told to the tracer. We hear of the death only when that has taken note.
bool is_traced(pid_t pid) { return status_field(pid, "TracerPid:\t", "0") != "0"; }

void collect_later(EventLoop& loop, pid_t pid) {
  if (waitpid(pid, nullptr, WNOHANG) == 0) loop.after(1s, [&loop, pid] { collect_later(loop, pid); });
}

}  // namespace

std::string self_exe() {
  static const std::string path = std::filesystem::read_symlink(kRunningProgram);
  return path;
}

std::string ExitStatus::text() const {
  if (signal == 0) return fmt::format("exited with code {}", code);
  return fmt::format("was killed by signal {} ({})", signal, strsignal(signal));
}

Process::Process(EventLoop& loop, const ProcessOptions& options, OnExit on_exit)
    : loop_(loop), pid_(spawn(options)), own_group_(options.own_group), cleans_up_(options.cleans_up) {
  try {
    pidfd_ = Fd(static_cast<int>(or_fail(syscall(SYS_pidfd_open, pid_, 0), "watch a process")));
    watch_ = loop.watch(pidfd_.get(), EPOLLIN,
                        [this, on_exit = std::move(on_exit)](std::uint32_t) { report_exit(on_exit); });
  } catch (const Failure&) {
    reap();
    throw;
  }
}

Process::~Process() {
  if (!running_) return;
  if (is_traced(pid_)) {
    end_with_group();
    collect_later(loop_, pid_);
  } else {
    reap();
  }
}

void Process::report_exit(const OnExit& on_exit) {
  if (is_traced(pid_)) {
    loop_.after(10ms, life_.guard([this, on_exit] { report_exit(on_exit); }));
    watch_ = {};
    return;
  }
  const ExitStatus status = reap();
  if (on_exit) on_exit(status);
}

bool Process::frozen() const {
  if (!running_) return false;
  const char state = status_field(pid_, "State:\t", "R")[0];
  // A tracer such as strace stops it at every call, and lets it go on again.
  const std::string stops = state == 't' ? status_field(pid_, "voluntary_ctxt_switches:\t", "") : "";
  if (std::exchange(stops_when_held_, stops) == stops && !stops.empty()) return true;
  return state == 'T' || (state == 'Z' && is_traced(pid_));
}

void Process::signal(int number) const {
  if (running_) kill(pid_, number);
}

void Process::end() const {
  signal(cleans_up_ ? SIGTERM : SIGKILL);
  if (cleans_up_) signal(SIGCONT);
}

// Until it is waited for, no other process or group can have its number.
void Process::end_with_group() const {
  end();
  if (own_group_) kill(-pid_, SIGKILL);
}

ExitStatus Process::reap() {
  end_with_group();
  int status = 0;
  while (waitpid(pid_, &status, 0) < 0 && errno == EINTR) {
  }
  // Its orphans are ours to wait for only if this process is a subreaper.
  while (own_group_ && waitpid(-pid_, nullptr, 0) > 0) {
  }
  running_ = false;
  watch_ = {};
  pidfd_ = {};
  return WIFSIGNALED(status) ? ExitStatus{.signal = WTERMSIG(status)} : ExitStatus{.code = WEXITSTATUS(status)};
}

}  // namespace tidelock
