// Earlier releases kept the samples of a feed that waited in a spool, in its run's folder. Its files are pieces.
#pragma once

#include <filesystem>

#include "core/streams.hpp"

namespace tidelock {

// What one command left in a spool. It becomes a closed stream, with a bookmark for its feed.
struct OldSpool {
  std::filesystem::path folder;
  std::string prefix;  // Of its pieces' names.
  StreamId stream = 0;
  Bookmark bookmark;
};

// In the order in which they are to be moved. It writes nothing, and throws Failure.
std::vector<OldSpool> find_spools(const std::filesystem::path& machine_folder);
// Moves the pieces to the stream's folder. If it fails, as on a full disk, they are all still in the spool.
[[nodiscard]] bool move_spool(const OldSpool& spool, const std::filesystem::path& to);

}  // namespace tidelock
