#include "linux/os/limits.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <malloc.h>
#include <sys/resource.h>

#include <fstream>
#include <optional>

#include "core/error.hpp"
#include "core/types.hpp"
#include "linux/os/fd.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

// The number that follows the word `label`, or that starts the file if there is no label.
std::optional<std::uint64_t> number_in(const fs::path& path, std::string_view label = {}) {
  std::ifstream file(path);
  for (std::string word; word != label && file >> word;) {
  }
  std::uint64_t number = 0;
  return file >> number ? std::optional(number) : std::nullopt;
}

struct GroupFiles {
  std::string_view controller;  // As /proc/self/cgroup names it.
  const char* mount;
  const char* limit;
  const char* anonymous;  // In memory.stat. Cached files do not count, since they give way,
  const char* shared;     // but rings do.
};
constexpr GroupFiles kGroupVersions[] = {
    {"::", "sys/fs/cgroup", "memory.max", "anon", "shmem"},
    {":memory:", "sys/fs/cgroup/memory", "memory.limit_in_bytes", "total_rss", "total_shmem"}};

std::uint64_t room_in_group(const fs::path& mount, fs::path group, const GroupFiles& files) {
  std::uint64_t room = UINT64_MAX;
  for (;; group = group.parent_path()) {
    if (const auto limit = number_in(mount / group / files.limit)) {
      const fs::path stat = mount / group / "memory.stat";
      const std::uint64_t used =
          number_in(stat, files.anonymous).value_or(0) + number_in(stat, files.shared).value_or(0);
      room = std::min(room, *limit - std::min(*limit, used));
    }
    if (group.empty()) return room;
  }
}

}  // namespace

std::size_t descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised{limit.rlim_max, limit.rlim_max};
  return setrlimit(RLIMIT_NOFILE, &raised) == 0 ? raised.rlim_cur : limit.rlim_cur;
}

std::uint64_t available_memory(const fs::path& root) {
  const auto free_kib = number_in(root / "proc/meminfo", "MemAvailable:");
  std::uint64_t room = free_kib ? *free_kib * kKiB : UINT64_MAX;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    for (const GroupFiles& files : kGroupVersions) {
      const std::size_t at = line.find(files.controller);
      if (at == std::string::npos) continue;
      const fs::path group = line.substr(at + files.controller.size());
      room = std::min(room, room_in_group(root / files.mount, group.relative_path(), files));
    }
  }
  return room;
}

bool has_spare_memory() {
  static const std::uint64_t least = available_memory() / 2;
  static std::chrono::steady_clock::time_point stale_at;
  static bool answer = false;
  if (const auto now = std::chrono::steady_clock::now(); now >= stale_at) {
    answer = available_memory() > least;
    stale_at = now + 100ms;
  }
  return answer;
}

void require_descriptors(std::size_t count) {
  const std::size_t limit = descriptor_limit();
  if (count <= limit) return;
  throw Failure(fmt::format("this needs {} file descriptors and the limit is {}; raise it with `ulimit -n {}`", count,
                            limit, count));
}

void require_memory(std::uint64_t bytes) {
  const std::uint64_t available = available_memory();
  if (bytes <= available) return;
  throw Failure(fmt::format(
      "this needs {} MiB of memory and {} MiB is available; use more machines, or smaller bounds, frames or states",
      bytes / kMiB + 1, available / kMiB));
}

void grow_descriptor_table() {
  constexpr std::size_t kAmple = 16384;  // The kernel keeps 8 bytes for each, and never shrinks the table.
  const int last = static_cast<int>(std::min(kAmple, descriptor_limit())) - 1;
  const Fd copy(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last));
}

void keep_freed_memory() {
  [[maybe_unused]] static const bool done = [] {
    mallopt(M_MMAP_THRESHOLD, 16 * kMiB);
    mallopt(M_TRIM_THRESHOLD, 64 * kMiB);
    return true;
  }();
}

}  // namespace tidelock
