#include "linux/os/core_times.hpp"

#include <sched.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <sstream>

namespace tidelock {
namespace {

namespace fs = std::filesystem;

// The first number in a file, or the one after a word; 0 if there is none, as in "max 100000".
double number_in(const fs::path& path, const std::string& after = {}) {
  std::ifstream file(path);
  for (std::string word; word != after && file >> word;) {
  }
  double number = 0;
  file >> number;
  return number;
}

// Under a quota the other cores' work does not count, so the time is that group's own.
void apply_quota(const fs::path& group, CoreTimes& times) {
  double quota_us = 0;
  double period_us = 0;
  const bool is_unified = static_cast<bool>(std::ifstream(group / "cpu.max") >> quota_us >> period_us);
  if (!is_unified) quota_us = number_in(group / "cpu.cfs_quota_us");
  if (!is_unified && quota_us > 0) period_us = number_in(group / "cpu.cfs_period_us");
  if (quota_us <= 0 || period_us <= 0 || quota_us / period_us >= times.quota) return;
  times.quota = quota_us / period_us;
  times.busy_s =
      is_unified ? number_in(group / "cpu.stat", "usage_usec") / 1e6 : number_in(group / "cpuacct.usage") / 1e9;
}

void apply_quotas(const fs::path& root, CoreTimes& times) {
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controllers, path;
       std::getline(groups, id, ':') && std::getline(groups, controllers, ':') && std::getline(groups, path);) {
    if (!controllers.empty() && ("," + controllers + ",").find(",cpu,") == std::string::npos) continue;
    const fs::path mount = root / "sys/fs/cgroup" / (controllers.empty() ? "" : "cpu");
    for (fs::path group = fs::path(path).relative_path();; group = group.parent_path()) {
      apply_quota(mount / group, times);
      if (group.empty()) break;
    }
  }
}

}  // namespace

CoreTimes core_times_of(const std::set<int>& cores, const fs::path& root) {
  const double tick_s = 1 / static_cast<double>(sysconf(_SC_CLK_TCK));
  CoreTimes times;
  std::ifstream stat(root / "proc/stat");
  for (std::string line; std::getline(stat, line) && line.starts_with("cpu");) {
    std::istringstream words(line.substr(3));
    int core = 0;
    if (words.peek() == ' ' || !(words >> core) || !cores.contains(core)) continue;  // The first line is their sum.
    std::array<double, 8> ticks{};
    for (double& each : ticks) words >> each;
    const auto [user, nice, system, idle, awaiting_disk, interrupts, soft_interrupts, stolen] = ticks;
    times.cores += 1;
    times.busy_s += (user + nice + system + interrupts + soft_interrupts) * tick_s;
    times.stolen_s += stolen * tick_s;
  }
  times.quota = times.cores;
  apply_quotas(root, times);
  return times;
}

std::set<int> cores_allowed_now() {
  cpu_set_t allowed{};
  sched_getaffinity(getpid(), sizeof allowed, &allowed);
  std::set<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.insert(core);
  }
  return cores;
}

}  // namespace tidelock
