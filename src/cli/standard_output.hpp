#pragma once

#include "core/buffer.hpp"
#include "linux/fd.hpp"

namespace tidelock::cli {

// Unbuffered, since whoever reads may be waiting for these very bytes. Throws Failure.
inline void write_standard_output(ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(STDOUT_FILENO, bytes.data(), bytes.size());
    if (written >= 0 || errno != EINTR) bytes = bytes.subspan(or_fail(written, "write to standard output"));
  }
}

}  // namespace tidelock::cli
