#include "agent/folder/folder_label.hpp"

#include <fmt/format.h>

#include "cluster/plan_file.hpp"
#include "core/checked_file.hpp"

namespace tidelock {
namespace {

constexpr const char* kPath = FolderLabel::kPath;
constexpr std::size_t kMostBytes = 64 * kKiB;

// A new label says that the disk is not the one that it was, and that cannot be taken back.
void check_was_read_whole(Disk& disk, const Buffer& label) {
  for (const FileInfo& file : disk.list("")) {
    if (file.name != kPath || label.size() >= std::min<std::uint64_t>(file.size, kMostBytes)) continue;
    throw Failure("cannot read the file `label` in this machine's folder; if the disk is otherwise sound, delete it");
  }
}

void check_is_for(const std::string& machine, const FolderLabel& label) {
  if (!label.is_read()) {
    throw Failure(
        fmt::format("this folder has format {}, and this tidelock reads {}", label.format, FolderLabel::kFormat));
  }
  // The plans say which machine holds which rounds, by name.
  if (label.machine != machine) {
    throw Failure(fmt::format("this folder belongs to machine {0}, not {1}; use --name {0}, or give {1} its own folder",
                              label.machine, machine));
  }
}

// The file has the label twice. A disk that counts as new cannot deny having had a round, and a few such disks make a
// write that was never acknowledged look like a loss, so one flipped bit must not be enough for that.
Buffer encode_label(const FolderLabel& label) {
  const Buffer copy = Buffer::join(encode_file(label));
  return Buffer::join(Buffers{copy, copy});
}

// Runs `tried` after the first try, and goes on trying for as long as the disk is full.
void write_label(Loop& loop, Disk& disk, Lifetime& life, const FolderLabel& label, const Task& tried) {
  const Task again = life.guard([&loop, &disk, &life, label] { write_label(loop, disk, life, label, [] {}); });
  disk.replace(kPath, {encode_label(label)}, life.guard([&loop, again, tried](DiskResult result) {
    if (result == DiskResult::full) loop.after(kFullDiskRetry, again);
    tried();
  }));
}

// Nothing of this format is written until the earlier program would refuse the folder.
void convert(Disk& disk, Lifetime& life, const FolderLabel& label, const std::function<void(DiskId)>& done) {
  disk.replace(kPath, {encode_label(label)}, life.guard([done, id = label.disk](DiskResult result) {
    if (result != DiskResult::ok) throw Failure("cannot label this folder with its new format; make some room");
    done(id);
  }));
}

// Without its label, a folder's plans say whose rounds it has. Another machine would delete them as none of its own.
void check_plans_are_for(const std::string& machine, std::vector<FileInfo> files, Disk& disk, Lifetime& life,
                         const Task& done) {
  std::optional<PlanFileName> name;
  const auto has_files = [&] { return name && !disk.list(run_folder(name->run)).empty(); };
  for (; !files.empty() && !has_files(); files.pop_back()) name = PlanFileName::parse(files.back().name);
  if (!has_files()) return done();
  disk.read(name.value().path(), 0, kMaxMessageBytes,
            life.guard([machine, files = std::move(files), &disk, &life, done](const Buffer& bytes) {
              const std::optional<PlanFile> file = decode_plan_file(bytes);
              if (!file || file->machine.empty()) return check_plans_are_for(machine, files, disk, life, done);
              check_is_for(machine, {.machine = file->machine});
              done();
            }));
}

}  // namespace

// Other formats may have it only once.
std::optional<FolderLabel> decode_label(const Buffer& file) {
  for (const Buffer& copy : {file.slice(0, file.size() / 2), file.slice(file.size() / 2), file}) {
    if (auto label = decode_file<FolderLabel>(copy)) return label;
  }
  return std::nullopt;
}

void claim_folder(Loop& loop, Disk& disk, const FolderLabel& fresh, Lifetime& life,
                  std::function<void(Task)> await_leave, std::function<void(DiskId)> done) {
  disk.read(kPath, 0, kMostBytes,
            life.guard([&loop, &disk, &life, fresh, await_leave = std::move(await_leave),
                        done = std::move(done)](const Buffer& file) {
              const std::optional<FolderLabel> found = decode_label(file);
              found ? check_is_for(fresh.machine, *found) : check_was_read_whole(disk, file);
              FolderLabel label = found.value_or(fresh);
              if (std::exchange(label.format, FolderLabel::kFormat) != FolderLabel::kFormat)
                return await_leave([&disk, &life, label, done] { convert(disk, life, label, done); });
              if (std::ranges::equal(file.view(), encode_label(label).view())) return done(label.disk);
              const Task write = [&loop, &disk, &life, label, done] {
                write_label(loop, disk, life, label, [done, id = label.disk] { done(id); });
              };
              found ? write() : check_plans_are_for(fresh.machine, disk.list(PlanFileName::kFolder), disk, life, write);
            }));
}

}  // namespace tidelock
