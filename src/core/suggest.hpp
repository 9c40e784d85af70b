#pragma once

#include <span>
#include <string>
#include <string_view>

namespace tidelock {

// The remedy for a name that is not among `known`: "did you mean 'delay'?" if one is close, or else a short list.
std::string suggest(std::string_view name, std::span<const std::string> known);

}  // namespace tidelock
