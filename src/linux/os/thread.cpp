#include "linux/os/thread.hpp"

#include <pthread.h>

#include <csignal>
#include <system_error>

namespace tidelock {

std::jthread start_thread(const char* name, Task body) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);  // The thread inherits the mask, so there is no moment without it.
  const std::shared_ptr<sigset_t> restore(&before, [](sigset_t* mask) { pthread_sigmask(SIG_SETMASK, mask, nullptr); });
  return std::jthread([name, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name);
    body();
  });
}

bool start_detached(const char* name, Task body) {
  try {
    start_thread(name, std::move(body)).detach();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace tidelock
