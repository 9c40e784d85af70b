#include "linux/os/memory_reserve.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <new>
#include <string_view>
#include <thread>
#include <tuple>

namespace tidelock {
namespace {

constexpr std::size_t kBlockBytes = 8 * kMiB;
constexpr Duration kPause = 100ms;
constexpr Duration kPatience = 30s;  // What it lacks may be what it holds itself, and only a restart frees that.

std::array<std::atomic<void*>, 8> blocks;

void say(std::string_view line) { std::ignore = write(STDERR_FILENO, line.data(), line.size()); }

// The loop that would take the signal may be the one that waits.
bool is_asked_to_end() {
  sigset_t pending;
  sigpending(&pending);
  return sigismember(&pending, SIGTERM) == 1 || sigismember(&pending, SIGINT) == 1;
}

// `new` tries again when this returns. It must not allocate.
void find_memory() {
  for (std::atomic<void*>& block : blocks) {
    if (void* memory = block.exchange(nullptr)) return void(munmap(memory, kBlockBytes));
  }
  thread_local std::chrono::steady_clock::time_point since;
  thread_local std::chrono::steady_clock::time_point last;
  const auto now = std::chrono::steady_clock::now();
  if (now - last > kReservePeriod) {
    since = now;
    say("tidelock: the agent is refused memory, and waits for some\n");
  }
  if (is_asked_to_end() || now - since > kPatience) {
    say("tidelock: the agent ends for lack of memory; raise its limit, or free some\n");
    _exit(1);
  }
  std::this_thread::sleep_for(kPause);
  last = std::chrono::steady_clock::now();
}

}  // namespace

void keep_memory_in_reserve() {
  std::set_new_handler(find_memory);
  for (std::atomic<void*>& block : blocks) {
    if (block.load() != nullptr) continue;
    // Twice as much must be free, or it would take back what it has just made room with.
    void* memory = mmap(nullptr, 2 * kBlockBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) return;
    munmap(static_cast<std::byte*>(memory) + kBlockBytes, kBlockBytes);
    block = memory;
  }
}

}  // namespace tidelock
