#include "linux/archive/follower_notes.hpp"

#include <fmt/format.h>

#include "core/codec.hpp"

namespace tidelock {
namespace {
constexpr const char* kStartFile = "start";
}  // namespace

FollowerNotes::FollowerNotes(const std::filesystem::path& path) : folder_(path) {
  if (folder_.try_lock()) return;
  throw BadInput(fmt::format("another `export --follow` of that run is writing to {}; choose another folder",
                             path.parent_path().string()));
}

std::optional<FollowerNotes::Start> FollowerNotes::start() const {
  const Buffer bytes = folder_.read(kStartFile, 0, kKiB);
  if (bytes.size() == 0) return std::nullopt;
  try {
    return decode<Start>(bytes);
  } catch (const Malformed&) {
    throw BadInput(folder_.path().string() + " is damaged; remove it, and give this again");
  }
}

void FollowerNotes::note(const Start& start) {
  if (folder_.replace(kStartFile, {encode(start)}) != DiskResult::ok || !folder_.sync_file_system())
    throw Failure("cannot write to " + folder_.path().string());
}

void FollowerNotes::discard() {
  std::error_code ignored;
  remove_all(folder_.path(), ignored);
}

}  // namespace tidelock
