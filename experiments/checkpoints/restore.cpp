// Ways to get 200 MB of state back into a node. See journal/recovery/large-states.md.
//
//   g++ -O2 -std=c++20 restore.cpp -o restore && ./restore
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <functional>
#include <vector>

namespace {

constexpr std::size_t kBytes = 200 << 20;
constexpr std::size_t kPage = 4096;

char* map(int flags, int fd = -1) {
  return static_cast<char*>(mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, flags, fd, 0));
}

char* allocate(bool huge) {
  char* state = map(MAP_PRIVATE | MAP_ANONYMOUS);
  if (huge) madvise(state, kBytes, MADV_HUGEPAGE);
  std::memset(state, 1, kBytes);
  return state;
}

// A fork leaves every page write-protected. Then the stage changes a third of them.
void checkpoint_and_run(char* state) {
  if (fork() == 0) _exit(0);
  wait(nullptr);
  for (std::size_t at = 0; at < kBytes / 3; at += kPage) ++state[at];
}

void report(const char* name, bool huge, const std::function<void()>& prepare, const std::function<void()>& work) {
  std::vector<double> times_ms;
  for (int i = 0; i < 5; ++i) {
    prepare();
    const auto began = std::chrono::steady_clock::now();
    work();
    times_ms.push_back(std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - began).count());
  }
  std::ranges::sort(times_ms);
  std::printf("%-5s pages, %-40s %4.0f ms (%.0f to %.0f)\n", huge ? "huge" : "small", name, times_ms[2], times_ms[0],
              times_ms[4]);
}

void compare(bool huge) {
  char* state = allocate(huge);
  const auto free_state = [&] { munmap(state, kBytes); };
  report("a new state", huge, free_state, [&] { state = allocate(huge); });

  int snapshot = -1;
  const auto new_snapshot = [&] { close(snapshot), snapshot = memfd_create("snapshot", 0); };
  report("copied into shared memory", huge, new_snapshot, [&] { (void)!write(snapshot, state, kBytes); });

  const auto restore = [&](const char* name, int flags, const std::function<void(const char*)>& copy) {
    const auto from_mapping = [&] {
      char* saved = map(MAP_SHARED | flags, snapshot);
      copy(saved);
      munmap(saved, kBytes);
    };
    report(
        name, huge, [&] { checkpoint_and_run(state); }, from_mapping);
  };
  const auto all = [&](const char* saved) { std::memcpy(state, saved, kBytes); };
  const auto changed = [&](const char* saved) {
    for (std::size_t at = 0; at < kBytes; at += kPage) {
      if (std::memcmp(state + at, saved + at, kPage) != 0) std::memcpy(state + at, saved + at, kPage);
    }
  };
  restore("restored by memcpy", 0, all);
  restore("the same, mapped ahead", MAP_POPULATE, all);
  restore("restored by pread", 0, [&](const char*) { (void)!pread(snapshot, state, kBytes, 0); });
  restore("only the pages that differ", 0, changed);
  restore("the same, mapped ahead", MAP_POPULATE, changed);
  free_state();
}

}  // namespace

int main() {
  compare(false);
  compare(true);
}
