#include "linux/disk/private_folder.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include "agent/folder/folder_label.hpp"
#include "linux/disk/folder.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;
using FileStatus = struct stat;

constexpr mode_t kOthers = S_IRWXG | S_IRWXO;

bool is_strangers(const FileStatus& status) { return status.st_uid != geteuid() && status.st_uid != 0; }
bool is_shared(const FileStatus& status) { return (status.st_mode & S_ISVTX) != 0 && (status.st_mode & S_IWOTH) != 0; }

// The root of a new tmpfs has the mode of /tmp, though nobody has been invited to it.
bool is_new_file_system(const fs::path& folder, const FileStatus& status) {
  std::error_code error;
  const auto is_this = [&](const char* common) { return fs::equivalent(folder, common, error); };
  FileStatus above{};
  return stat((folder / "..").c_str(), &above) == 0 && above.st_dev != status.st_dev && fs::is_empty(folder, error) &&
         std::ranges::none_of(std::array{"/tmp", "/var/tmp", "/dev/shm", "/dev/mqueue", "/run/lock"}, is_this);
}

[[noreturn]] void refuse_strangers(const fs::path& path) {
  throw BadInput(fmt::format("{} belongs to another user; be that user, or choose another folder", path.string()));
}

// Anybody can be first with a name in a folder like /tmp, and can then swap whatever lies below it.
void check_way_to(const fs::path& folder) {
  std::error_code ignored;
  for (const fs::path& way : {absolute(folder), weakly_canonical(absolute(folder), ignored)}) {
    for (fs::path step = way; step.has_relative_path(); step = step.parent_path()) {
      FileStatus above{};
      FileStatus status{};
      if (stat(step.parent_path().c_str(), &above) < 0 || lstat(step.c_str(), &status) < 0) continue;
      if (step.has_filename() && is_shared(above) && is_strangers(status)) refuse_strangers(step);
    }
  }
}

void check_contents(const fs::path& folder, const FileStatus& own) {
  const bool was_open = (own.st_mode & kOthers) != 0;
  std::error_code error;
  const bool is_in_use = exists(folder / "key", error) || exists(folder / FolderLabel::kPath, error);
  const auto check = [&](const fs::path& path, const FileStatus& status) {
    if (is_strangers(status)) refuse_strangers(path);
    if (!was_open || !is_in_use || S_ISLNK(status.st_mode) || (status.st_mode & S_IWOTH) == 0) return;
    throw BadInput(fmt::format("any user may have changed {}; if you are sure that none has, `chmod -R go= {}`",
                               path.string(), folder.string()));
  };
  check(folder, own);
  for (fs::recursive_directory_iterator entry(folder, fs::directory_options::skip_permission_denied, error), end;
       entry != end; entry.increment(error)) {
    if (FileStatus status{}; lstat(entry->path().c_str(), &status) == 0) check(entry->path(), status);
    if (!was_open) entry.disable_recursion_pending();
  }
}

}  // namespace

void make_private(const fs::path& folder) {
  check_way_to(folder);
  const Folder made(folder, S_IRWXU);
  check_way_to(folder);  // Somebody may have been quicker.
  FileStatus status{};
  or_fail(stat(folder.c_str(), &status), "open the folder " + folder.string());
  if (status.st_uid != geteuid()) refuse_strangers(folder);
  if (is_shared(status) && !is_new_file_system(folder, status))
    throw BadInput(folder.string() + " is for all users; choose a new folder inside it");
  // It is closed first, so that nothing is added after it has been looked through.
  const mode_t mode = status.st_mode & ALLPERMS;
  if ((mode & kOthers) != 0) or_fail(chmod(folder.c_str(), mode & ~kOthers), "close the folder " + folder.string());
  try {
    check_contents(folder, status);
  } catch (const BadInput&) {
    chmod(folder.c_str(), mode);
    throw;
  }
}

bool is_for_all_users(const fs::path& folder) {
  FileStatus status{};
  return stat(folder.c_str(), &status) == 0 && (status.st_mode & S_ISVTX) != 0 &&
         (status.st_mode & (S_IWGRP | S_IWOTH)) != 0;
}

bool have_one_owner(const fs::path& one, const fs::path& other) {
  FileStatus first{};
  FileStatus second{};
  return lstat(one.c_str(), &first) == 0 && lstat(other.c_str(), &second) == 0 && first.st_uid == second.st_uid;
}

void check_may_use(const fs::path& folder) {
  FileStatus status{};
  if (geteuid() == 0 || stat(folder.c_str(), &status) < 0) return;
  if (status.st_uid != geteuid()) refuse_strangers(folder);
  check_way_to(folder);
}

}  // namespace tidelock
