// A user's mistake, a failure around us and a broken invariant are three different things.
#pragma once

#include <stdexcept>

namespace tidelock {

// Bad usage or bad input: exit code 2. The message says what to change.
struct BadInput : std::runtime_error {
  using runtime_error::runtime_error;
};

// The work could not be done: exit code 1.
struct Failure : std::runtime_error {
  using runtime_error::runtime_error;
};

// Bytes from a peer or a disk that make no sense. Whoever read them drops their source and goes on.
struct Malformed : std::runtime_error {
  using runtime_error::runtime_error;
};

// A bug of ours. Only the simulator catches it, to name the seed.
struct BrokenInvariant : std::logic_error {
  using logic_error::logic_error;
};

[[noreturn]] void broken_invariant(const char* condition, const char* file, int line);

inline void well_formed(bool holds, const char* what) {
  if (!holds) throw Malformed(what);
}

}  // namespace tidelock

// Stays on in release builds: a crash costs time, a wrong byte costs the night.
#define TL_ASSERT(condition) ((condition) ? void() : ::tidelock::broken_invariant(#condition, __FILE__, __LINE__))
