#include "linux/streams/own_folder.hpp"

#include <fmt/format.h>

#include "core/checksum.hpp"
#include "linux/disk/listing.hpp"
#include "linux/disk/private_folder.hpp"
#include "linux/streams/stream_places.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

fs::path folder_of_user() {
  const char* given = std::getenv("TMPDIR");  // NOLINT(*mt-unsafe)
  return fs::path(given != nullptr && *given != 0 ? given : "/var/tmp") / fmt::format("tidelock-spool-{}", geteuid());
}

std::string prefix_of(RunId run, LogId feed) { return fmt::format("{:016x}-{}-", run, feed); }

}  // namespace

std::vector<fs::path> own_folders_of(RunId run, LogId feed) {
  std::vector<fs::path> paths;
  for (const fs::directory_entry& entry : list_entries(folder_of_user())) {
    if (entry.path().filename().string().starts_with(prefix_of(run, feed))) paths.push_back(entry.path());
  }
  if (!paths.empty()) make_private(folder_of_user());
  return paths;
}

OwnFolder::OwnFolder(RunId run, LogId feed, const std::string& meaning, std::uint64_t random)
    : run_(run), feed_(feed), meaning_(sha256(Buffer(meaning).view()).substr(0, 16)) {
  try {
    make_private(folder_of_user());
  } catch (const Failure& error) {
    throw Failure(fmt::format("{}; set TMPDIR to a folder in which samples may wait", error.what()));
  }
  const std::string prefix = prefix_of(run, feed) + meaning_ + "-";
  for (const fs::path& path : own_folders_of(run, feed)) {
    if (path.filename().string().starts_with(prefix) && !Folder::is_locked(path) && folder_.emplace(path).try_lock())
      return;
  }
  is_new_ = true;
  // A receiver that starts at the same moment may take the new folder first.
  while (!folder_.emplace(folder_of_user() / fmt::format("{}{:x}", prefix, random++)).try_lock()) {
  }
}

OwnFolder::~OwnFolder() {
  if (is_spent_) remove();
}

void OwnFolder::take_in_spool(StreamId stream) const {
  if (!is_new_) return;
  for (const fs::path& spool : own_folders_of(run_, feed_)) {
    if (Folder::is_locked(spool)) continue;
    for (const fs::directory_entry& piece : list_entries(spool)) {
      if (!piece.path().filename().string().starts_with(meaning_ + "-")) continue;
      const Folder pieces(path() / kStreamsFolder / fmt::format("{:016x}", stream));
      fs::rename(piece.path(), pieces.path() / piece.path().filename());
    }
    if (std::ranges::count(spool.filename().string(), '-') == 2) rmdir(spool.c_str());  // Unless it has another's.
  }
}

void OwnFolder::remove() {
  is_spent_ = true;
  std::error_code ignored;
  fs::remove_all(path(), ignored);
}

}  // namespace tidelock
