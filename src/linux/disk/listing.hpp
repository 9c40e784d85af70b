// What a folder holds, even when the process has no descriptor left to open it with.
#pragma once

#include <filesystem>
#include <vector>

namespace tidelock {

// A lack of descriptors or of memory, which passes, and says nothing of the disk.
bool is_shortage(std::error_code error);

// Nothing if it is missing. Throws Failure if it cannot be read. It waits while the whole system lacks the means.
std::vector<std::filesystem::directory_entry> list_entries(const std::filesystem::path& folder);

}  // namespace tidelock
