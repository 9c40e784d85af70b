#pragma once

#include <fmt/format.h>

#include "core/error.hpp"

namespace tidelock::sim {

// Ends the trial. The message starts with the name of the check.
template <class... Arguments>
void check(bool holds, const char* name, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!holds) throw BrokenInvariant(name + (": " + fmt::format(format, std::forward<Arguments>(arguments)...)));
}

}  // namespace tidelock::sim
