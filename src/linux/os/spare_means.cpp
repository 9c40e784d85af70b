#include "linux/os/spare_means.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <csignal>
#include <mutex>

#include "linux/os/fd.hpp"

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
