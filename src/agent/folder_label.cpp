#include "agent/folder_label.hpp"

#include <fmt/format.h>

#include "agent/lasting_file.hpp"
#include "core/checked_file.hpp"

namespace tidelock {
namespace {

constexpr const char* kPath = "label";
constexpr std::size_t kMostBytes = 64 * kKiB;

// A new label says that the disk is not the one that it was, and that cannot be taken back.
void check_was_read_whole(Disk& disk, const Buffer& label) {
  for (const FileInfo& file : disk.list("")) {
    if (file.name != kPath || label.size() >= std::min<std::uint64_t>(file.size, kMostBytes)) continue;
    throw Failure("cannot read the file `label` in this machine's folder; if the disk is otherwise sound, delete it");
  }
}

void check_is_for(const std::string& machine, const FolderLabel& label) {
  if (label.format != FolderLabel::kFormat) {
    throw Failure(
        fmt::format("this folder has format {}, and this tidelock reads {}", label.format, FolderLabel::kFormat));
  }
  // An agent deletes the log files that the plan does not give to its name. They may be the other machine's only ones.
  if (!label.machine.empty() && label.machine != machine) {
    throw Failure(fmt::format("this folder belongs to machine {0}, not {1}; use --name {0}, or give {1} its own folder",
                              label.machine, machine));
  }
}

}  // namespace

void claim_folder(Loop& loop, Disk& disk, const FolderLabel& fresh, Lifetime& life, std::function<void(DiskId)> done) {
  disk.read(kPath, 0, kMostBytes, life.guard([&loop, &disk, &life, fresh, done = std::move(done)](const Buffer& file) {
    const std::optional<FolderLabel> found = decode_file<FolderLabel>(file);
    found ? check_is_for(fresh.machine, *found) : check_was_read_whole(disk, file);
    if (found && !found->machine.empty()) return done(found->disk);

    FolderLabel label = fresh;
    if (found) label.disk = found->disk;
    write_once_there_is_room(loop, disk, life, kPath, encode_file(label), [done, id = label.disk] { done(id); });
  }));
}

}  // namespace tidelock
