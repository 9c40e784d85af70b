#include "linux/os/spare_means.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <mutex>

#include "linux/os/fd.hpp"
#include "linux/os/thread.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kTrialStackBytes = std::size_t{256} << 10;

void* pass_gate(void* gate) {
  const std::scoped_lock passing(*static_cast<std::mutex*>(gate));
  return nullptr;
}

}  // namespace

bool has_spare_descriptors(int count) {
  for (int fd = getdtablesize() - 1; fd >= 0 && count > 0; --fd) count -= fcntl(fd, F_GETFD) < 0 ? 1 : 0;
  return count == 0 && Fd(eventfd(0, EFD_CLOEXEC));  // The whole system has a limit too.
}

bool try_with_own_descriptors(const std::function<void()>& task, unsigned kept) {
  constexpr unsigned kFirstOwn = STDERR_FILENO + 1;
  std::packaged_task<void()> apart([&] {
    const bool is_apart = close_range(std::max(kept + 1, kFirstOwn), ~0U, CLOSE_RANGE_UNSHARE) == 0;
    if (is_apart && kept > kFirstOwn) close_range(kFirstOwn, kept - 1, 0);
    task();
  });
  try {
    start_thread("own-table", [&] { apart(); }).join();
  } catch (const std::system_error&) {
    return false;
  }
  apart.get_future().get();
  return true;
}

// Plain threads, since each std::thread would reserve a full stack and an arena.
bool has_spare_processes(int count) {
  static std::mutex gate;
  const std::scoped_lock shut(gate);
  sigset_t all;
  sigfillset(&all);
  pthread_attr_t options;
  pthread_attr_init(&options);
  pthread_attr_setdetachstate(&options, PTHREAD_CREATE_DETACHED);
  pthread_attr_setstacksize(&options, kTrialStackBytes);
  pthread_attr_setsigmask_np(&options, &all);
  for (pthread_t thread{}; count > 0 && pthread_create(&thread, &options, pass_gate, &gate) == 0;) --count;
  pthread_attr_destroy(&options);
  return count == 0;
}

}  // namespace tidelock
