#include "linux/host/source_keeper.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <charconv>
#include <climits>
#include <csignal>
#include <fstream>
#include <iterator>
#include <map>
#include <random>
#include <sstream>

namespace tidelock {
namespace {

constexpr int kNewsFd = 3;
constexpr Duration kLookPeriod = 500ms;

// In case the keeper itself is killed, perhaps with its agent, the shell gets a process group and a watcher. When
// descriptor 3 closes, that kills whatever the keeper last named there, whatever has this source's environment, its
// brand or the keeper's session, and all their descendants. Its own command line does not name Tidelock, so that it is
// spared if all that do are killed.
constexpr const char* kShellPreamble =
    R"sh(( (export MARK="TIDELOCK_SOURCE=$TIDELOCK_SOURCE" SESSION=$PPID TIDELOCK_BRAND; unset TIDELOCK_SOURCE; )sh"
    R"sh(exec /bin/sh -c 'known=^none; while read -r line <&3; do known=$line; done; for pass in 1 2 3; do )sh"
    R"sh(all=; found=$(printf "%s\n" "$MARK" | grep -lzxFf - /proc/[0-9]*/environ; )sh"
    R"sh(grep -lE "^Max file locks +$TIDELOCK_BRAND " /proc/[0-9]*/limits; )sh"
    R"sh(grep -lE -e "$known" -e "\) [^Z] [0-9]+ [0-9]+ $SESSION [^)]*\$" /proc/[0-9]*/stat); )sh"
    R"sh(while [ "$found" ]; do parents=none; for each in $found; do each=${each#/proc/}; each=${each%/*}; )sh"
    R"sh([ $each = $$ ] || all="$all $each" parents="$parents|$each"; done; )sh"
    R"sh(found=$(grep -lE "\) [^Z] ($parents) [^)]*\$" /proc/[0-9]*/stat); done; kill -KILL $all; done; )sh"
    R"sh(kill -KILL 0') >/dev/null 2>&1 & ); )sh"
    R"sh(exec 3<&-; unset TIDELOCK_BRAND; tidelock() { "$TIDELOCK_PROGRAM" "$@"; })sh"
    "\n";
// For the scripts that it runs. A folder such as /usr/bin is not put before others without need.
constexpr const char* kPathPreamble =
    R"sh([ "$(command -v tidelock)" -ef "$TIDELOCK_PROGRAM" ] || PATH="$TIDELOCK_FOLDER:$PATH"; )sh";

// Linux does not enforce the limit on file locks. But it is inherited, even by a daemon that leaves its session and
// clears its environment. Returns what tells the shell of it.
std::string brand_descendants() {
  std::random_device random;
  const rlim_t brand = rlim_t{1} << 62 | rlim_t{random()} << 30 | random() >> 2;
  rlimit locks{};
  getrlimit(RLIMIT_LOCKS, &locks);
  locks.rlim_cur = brand;
  setrlimit(RLIMIT_LOCKS, &locks);  // If that is refused, no process has it.
  return fmt::format("TIDELOCK_BRAND={}; ", brand);
}

struct Stat {
  char state = 0;
  pid_t parent = 0;
  std::uint64_t start_time = 0;
};

Stat stat_of(pid_t pid) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line, '\0');
  Stat stat;
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  fields >> stat.state >> stat.parent;
  for (int field = 5; field < 22; ++field) fields >> line;
  fields >> stat.start_time;
  return stat;
}

// Not every kernel lists a process's children. But a stranger never becomes a descendant, so each is read only once.
class Descendants {
 public:
  std::map<pid_t, Stat> look() {
    std::map<pid_t, Stat> candidates;
    std::vector<pid_t> strangers;
    std::error_code error;
    for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
      const std::string name = entry->path().filename();
      pid_t pid = 0;
      if (std::from_chars(name.data(), name.data() + name.size(), pid).ec != std::errc()) continue;
      std::ranges::binary_search(strangers_, pid) ? strangers.push_back(pid) : void(candidates[pid] = stat_of(pid));
    }
    std::map<pid_t, Stat> found;
    const auto is_found = [&](const auto& each) {
      return (each.second.parent == self_ || found.contains(each.second.parent)) && found.insert(each).second;
    };
    while (std::erase_if(candidates, is_found) > 0) {
    }
    for (const auto& [pid, stat] : candidates) {
      if (stat_of(pid).parent == stat.parent) strangers.push_back(pid);  // Or else it has just been orphaned.
    }
    std::ranges::sort(strangers);
    strangers_ = std::move(strangers);
    return found;
  }

 private:
  pid_t self_ = getpid();
  std::vector<pid_t> strangers_;
};

// Matches their lines in /proc, and by the time of its start no later process that gets one of their numbers.
std::string pattern_for(const std::map<pid_t, Stat>& processes) {
  std::string pattern = "^none";
  for (const auto& [pid, stat] : processes) {
    const std::string one = fmt::format(R"(|^{} .*\)( [^ ]+){{19}} {} [^)]*$)", pid, stat.start_time);
    if (stat.start_time != 0 && pattern.size() + one.size() < PIPE_BUF) pattern += one;  // So it is written whole.
  }
  return pattern + "\n";
}

// One that forks meanwhile leaves an orphan, which comes to this process and is found the next time.
void kill_descendants() {
  for (bool any = true; any;) {
    any = false;
    for (const auto& [pid, stat] : Descendants().look()) any |= kill(pid, SIGKILL) == 0;
    while (waitpid(-1, nullptr, WNOHANG) > 0) {
    }
    if (any) usleep(2000);
  }
}

// An upgrade may have put another in its place.
std::string own_program() {
  std::error_code ignored;
  const bool is_in_place = std::filesystem::equivalent(self_exe(), kRunningProgram, ignored);
  return is_in_place ? self_exe() : fmt::format("/proc/{}/exe", getpid());
}

}  // namespace

// Tidelock with plain words needs no shell, and stays in the agent's process group as nodes do.
ProcessOptions options_to_run(const std::string& command) {
  std::istringstream text(command);
  std::vector<std::string> words{std::istream_iterator<std::string>(text), {}};
  if (!words.empty() && words[0] == "tidelock" && command.find_first_of("|&;<>()$`\\\"'*?[#~\n") == std::string::npos) {
    words[0] = self_exe();
    return {.argv = std::move(words), .program = kRunningProgram};
  }
  // A leading space, so that the command is not taken for an option.
  return {.argv = {self_exe(), "keep", " " + command},
          .program = kRunningProgram,
          .environment = {"TIDELOCK_PROGRAM=" + own_program(),
                          "TIDELOCK_FOLDER=" + std::filesystem::path(self_exe()).parent_path().string()},
          .cleans_up = true};
}

int keep_source(const std::string& command) {
  EventLoop loop;
  for (const int number : {SIGTERM, SIGHUP, SIGINT}) loop.on_signal(number, [&] { loop.stop(); });
  std::signal(SIGPIPE, SIG_IGN);
  // It has to outlive the agent's group, which may be killed all at once.
  or_fail(setsid(), "make a session");
  or_fail(prctl(PR_SET_CHILD_SUBREAPER, 1), "take in orphans");
  prctl(PR_SET_NAME, "source-keeper");  // So that it is spared if every `tidelock` is killed by name.
  const Pipe lifeline = make_pipe();
  const ProcessOptions options{
      .argv = {"/bin/sh", "-c", brand_descendants() + kPathPreamble + kShellPreamble + command, "sh"},
      .fds = {lifeline.reading.get()},
      .own_group = true};
  ExitStatus status{.signal = SIGKILL};
  {
    const Process shell(loop, options, [&](ExitStatus ended) { status = ended, loop.stop(); });
    KeeperNews news{shell.pid()};
    const auto tell = [&] { std::ignore = write(kNewsFd, &news, sizeof news); };
    tell();
    Descendants descendants;
    std::string named;
    fcntl(lifeline.writing.get(), F_SETFL, O_NONBLOCK);  // The watcher may be frozen.
    const Ticker ticker(loop, kLookPeriod, [&] {
      int is_frozen = 0;
      const std::map<pid_t, Stat> found = descendants.look();
      if (const std::string line = pattern_for(found);
          line != named && write(lifeline.writing.get(), line.data(), line.size()) > 0)
        named = line;
      for (const auto& [pid, stat] : found) {
        if (stat.state == 'T') is_frozen = 1;
        if (stat.state == 'Z' && pid != shell.pid()) waitpid(pid, nullptr, WNOHANG);
      }
      if (std::exchange(news.is_frozen, is_frozen) != is_frozen) tell();
    });
    loop.run();
  }
  kill_descendants();
  if (status.signal == 0) return status.code;
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  std::signal(status.signal, SIG_DFL);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  return raise(status.signal);
}

}  // namespace tidelock
