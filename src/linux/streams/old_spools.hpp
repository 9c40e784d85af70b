// Earlier releases kept the samples of a feed that waited in a spool, in its run's folder. Its files are pieces.
#pragma once

#include <filesystem>

#include "core/streams.hpp"

namespace tidelock {

// Makes each spool of a machine a closed stream, with a bookmark for its feed. Throws Failure.
void take_in_spools(const std::filesystem::path& machine_folder);
// The same for one, wherever it lies on that file system. What an earlier command had left in it is only kept.
void take_in_spool(const std::filesystem::path& spool, RunId run, LogId feed,
                   const std::filesystem::path& machine_folder);

}  // namespace tidelock
