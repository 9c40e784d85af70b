#include "core/error.hpp"

#include <fmt/format.h>

namespace tidelock {

void broken_invariant(const char* condition, const char* file, int line) {
  throw BrokenInvariant(fmt::format("{}:{}: broken invariant: {}", file, line, condition));
}

}  // namespace tidelock
