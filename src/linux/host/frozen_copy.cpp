#include "linux/host/frozen_copy.hpp"

#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "linux/host/node_channel.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

constexpr Duration kWatchPeriod = 5ms;

struct Copy {
  pid_t pid = 0;
  Round cut = 0;
  ControlBlock* control = nullptr;
};
std::vector<Copy> copies;

bool has(const std::string& text, const char* part) { return text.find(part) != std::string::npos; }
bool is_runtimes(const std::string& name) { return has(name, "/memfd:tidelock-"); }

bool has_one_thread() {
  std::error_code error;
  return std::distance(fs::directory_iterator("/proc/self/task", error), {}) == 1;
}

bool has_no_descriptors() {
  std::error_code error;
  const auto is_other = [&](const fs::path& path) {
    return std::stoi(path.filename()) > kRelayBellFd && !is_runtimes(read_symlink(path, error));
  };
  return std::ranges::count_if(fs::directory_iterator("/proc/self/fd", error), is_other) == 1;  // The listing's own.
}

bool all_mappings_are_copied() {
  std::ifstream lines("/proc/self/smaps");
  std::string mapping;
  for (std::string line; std::getline(lines, line);) {
    if (line.find(' ') < line.find(':')) mapping = line;
    if (!line.starts_with("VmFlags:") || is_runtimes(mapping)) continue;
    if (has(line, " sh") || has(line, " dc") || has(line, " wf")) return false;  // Shared, left out, or wiped.
  }
  return !mapping.empty();
}

// To list the mappings' flags the kernel counts their pages, so they are read only when the mappings have changed.
bool has_only_private_memory() {
  static std::string judged;
  static bool verdict = false;
  std::string mappings;
  std::getline(std::ifstream("/proc/self/maps"), mappings, '\0');
  if (std::exchange(judged, mappings) != mappings) verdict = all_mappings_are_copied();
  return verdict;
}

// The stage neither handles the signal, nor ignores it, nor blocks it to wait for it.
bool has_no_use_for(int signal) {
  struct sigaction action {};
  sigset_t blocked;
  sigaction(signal, nullptr, &action);
  sigprocmask(SIG_BLOCK, nullptr, &blocked);
  return action.sa_handler == SIG_DFL && (action.sa_flags & SA_NOCLDWAIT) == 0 && sigismember(&blocked, signal) == 0;
}

// A copy that has been stopped would not even feel its alarm, so it is woken.
bool has_finished(const Copy& copy) {
  int status = 0;
  if (waitpid(copy.pid, &status, WNOHANG | WUNTRACED | __WALL) == 0) return false;
  if (WIFSTOPPED(status)) {
    kill(copy.pid, SIGCONT);
  } else if (status != 0) {
    copy.control->round = copy.cut;
    if (WIFSIGNALED(status) && WTERMSIG(status) != SIGALRM) raise(WTERMSIG(status));
    raise(SIGKILL);
  }
  return status == 0;
}

}  // namespace

bool can_freeze_stage() {
  return has_no_use_for(SIGCHLD) && has_one_thread() && has_no_descriptors() && has_only_private_memory();
}

// A child that ends with no signal interrupts no call of the stage's, and is hidden from its wait().
Side make_frozen_copy(ControlBlock& control, Round cut) {
  const auto pid = static_cast<pid_t>(syscall(SYS_clone, 0L, nullptr, nullptr, nullptr, nullptr));
  if (pid < 0) return Side::no_copy;
  if (pid > 0) copies.push_back({pid, cut, &control});
  if (pid == 0) prctl(PR_SET_PDEATHSIG, SIGKILL);
  return pid == 0 ? Side::copy : Side::original;
}

Time watch_copies(Time now) {
  static Time look_at{};
  if (copies.empty()) return kNever;
  if (now < look_at) return look_at;
  std::erase_if(copies, has_finished);
  return look_at = now + kWatchPeriod;
}

}  // namespace tidelock
