#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace tidelock::sim {

// How often each thing happened. It shows that the trials reach what they are meant to.
using Tally = std::map<std::string, std::uint64_t>;

}  // namespace tidelock::sim
