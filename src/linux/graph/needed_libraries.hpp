#pragma once

#include <string>
#include <vector>

#include "core/buffer.hpp"

namespace tidelock {

// The shared libraries that a plugin names, but for those of C and C++ themselves. It runs none of the code, and takes
// any bytes.
std::vector<std::string> needed_libraries(ByteView plugin);

}  // namespace tidelock
