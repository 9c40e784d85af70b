// What the kernel says of the cores that this process may use.
#pragma once

#include <filesystem>
#include <set>

#include "core/traffic.hpp"

namespace tidelock {

// `root` is for tests.
CoreTimes core_times_of(const std::set<int>& cores, const std::filesystem::path& root = "/");
std::set<int> cores_allowed_now();

}  // namespace tidelock
