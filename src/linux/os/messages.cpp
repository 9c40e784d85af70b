#include "linux/os/messages.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdio>
#include <initializer_list>

#include "linux/os/fd.hpp"

namespace tidelock {
namespace {

ssize_t write_message(void* /*cookie*/, const char* text, std::size_t size) {
  const int error = errno;
  sigset_t signals;
  sigset_t before;
  sigemptyset(&signals);
  for (const int signal : {SIGPIPE, SIGXFSZ}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, &before);
  ssize_t written = 1;
  for (std::size_t done = 0; done < size && written > 0; done += written)
    written = TEMP_FAILURE_RETRY(write(STDERR_FILENO, text + done, size - done));
  if (const timespec at_once{}; written < 0) sigtimedwait(&signals, nullptr, &at_once);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  errno = error;
  return static_cast<ssize_t>(size);
}

}  // namespace

void never_fail_on_messages() {
  // If it is closed, the next file to be opened would get its number, and the messages.
  if (fcntl(STDERR_FILENO, F_GETFD) < 0) {
    const int nowhere = open("/dev/null", O_WRONLY);
    if (nowhere != STDERR_FILENO && dup2(nowhere, STDERR_FILENO) >= 0) close(nowhere);
  }
  FILE* const stream = fopencookie(nullptr, "w", {.write = write_message});
  if (stream != nullptr && setvbuf(stream, nullptr, _IONBF, 0) == 0) stderr = stream;
}

// Opened anew, the pipe has flags of its own, so whoever shares it keeps theirs.
void let_output_wait() {
  if ((fcntl(STDOUT_FILENO, F_GETFL) & O_NONBLOCK) == 0 || lseek(STDOUT_FILENO, 0, SEEK_CUR) >= 0) return;
  const Fd own(open("/proc/self/fd/1", O_WRONLY | O_NONBLOCK | O_NOCTTY));
  if (own && fcntl(own.get(), F_SETFL, 0) == 0) dup2(own.get(), STDOUT_FILENO);
}

}  // namespace tidelock
