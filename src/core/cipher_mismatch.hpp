// How the side that dials learns that only one of two agents encrypts.
#pragma once

#include <string_view>

namespace tidelock {

// It is part of the reason for which the connection closes.
inline constexpr std::string_view kCipherMismatch = "start no agent with --no-encrypt, or else all of them";

}  // namespace tidelock
