#include "linux/os/cores.hpp"

#include <sched.h>

#include <fstream>
#include <string>
#include <vector>

namespace tidelock {
namespace {

struct Cores {
  Cores() {
    sched_getaffinity(0, sizeof set, &set);
    for (int core = 0; core < CPU_SETSIZE; ++core) {
      if (CPU_ISSET(core, &set)) numbers.push_back(core);
    }
    if (numbers.empty()) numbers.push_back(0);
  }
  cpu_set_t set{};
  std::vector<int> numbers;
};

const Cores kCores;  // Before main, and so before anyone can have pinned this process.

}  // namespace

std::uint32_t usable_cores() { return kCores.numbers.size(); }

std::uint64_t name_of_cores() {
  std::string name;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> name;
  for (const int core : kCores.numbers) name += " " + std::to_string(core);
  return std::hash<std::string>{}(name) | 1;
}

void pin_to_core(pid_t process, std::uint32_t index) {
  cpu_set_t one{};
  CPU_SET(kCores.numbers[index % kCores.numbers.size()], &one);
  sched_setaffinity(process, sizeof one, &one);
}

void unpin(pid_t process) { sched_setaffinity(process, sizeof kCores.set, &kCores.set); }

}  // namespace tidelock
