// File descriptors, and the errors of system calls.
#pragma once

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

#include "core/buffer.hpp"
#include "core/error.hpp"

namespace tidelock {

// Owns a file descriptor.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(other.release()) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd() {
    if (fd_ < 0) return;
    const int error = errno;  // Clean-up must not hide why a call failed.
    ::close(fd_);
    errno = error;
  }

  explicit operator bool() const { return fd_ >= 0; }
  int get() const { return fd_; }
  int release() { return std::exchange(fd_, -1); }

 private:
  int fd_ = -1;
};

inline std::string error_text(int error = errno) { return std::generic_category().message(error); }

struct FailedCall : Failure {
  FailedCall(std::string_view action, int error)
      : Failure("cannot " + std::string(action) + ": " + error_text(error)), error(error) {}
  int error;
};

// Passes on a system call's result, or throws the Failure "cannot <action>: <reason>".
template <class Result>
Result or_fail(Result result, std::string_view action) {
  if (result >= 0) return result;
  const int error = errno;
  throw FailedCall(action, error);
}

struct Pipe {
  Fd reading;
  Fd writing;
};

// Both ends close on exec. Throws Failure.
inline Pipe make_pipe() {
  std::array<int, 2> ends{};
  or_fail(pipe2(ends.data(), O_CLOEXEC), "make a pipe");
  return {Fd(ends[0]), Fd(ends[1])};
}

// Whoever shares a pipe or a terminal may have made it non-blocking.
ssize_t when_writable(int fd, auto write_some) {
  for (pollfd stream = {fd, POLLOUT, 0};; poll(&stream, 1, -1)) {
    const ssize_t written = write_some();
    if (written >= 0 || (errno != EAGAIN && errno != EINTR)) return written;
  }
}

// Throws Failure.
inline void write_fully(int fd, ByteView bytes) {
  while (!bytes.empty()) {
    bytes = bytes.subspan(or_fail(when_writable(fd, [&] { return write(fd, bytes.data(), bytes.size()); }), "write"));
  }
}

}  // namespace tidelock
