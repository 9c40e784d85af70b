// The sources that are run while their feed is closed, so that a wait costs no samples.
#pragma once

#include <string>

#include "core/loop.hpp"

namespace tidelock {

inline constexpr Duration kUsualClosure = 1s;  // A failover is over by then.

// Its packets say which rounds they are for, so it need not know where the log ends.
inline bool is_live_receiver(std::string_view command) {
  return command.find("--listen", command.find("receive")) != std::string_view::npos &&
         command.find("{from}") == std::string_view::npos;
}

// What follows its --listen, or nothing if that is a multicast group, which any number of receivers can share.
std::string exclusive_address(const std::string& command);

}  // namespace tidelock
