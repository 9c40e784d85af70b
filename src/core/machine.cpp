#include "core/machine.hpp"

#include <fmt/format.h>

namespace tidelock {

std::string run_folder(RunId run) { return fmt::format("runs/{:016x}", run); }

}  // namespace tidelock
