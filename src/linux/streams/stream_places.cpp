#include "linux/streams/stream_places.hpp"

#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <charconv>

#include "linux/disk/file_io.hpp"
#include "linux/disk/listing.hpp"
#include "linux/streams/sample_ring.hpp"
#include "linux/streams/stream_texts.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMemory = "/dev/shm";
constexpr const char* kOwnerLink = "folder";
constexpr const char* kMountsLink = "mounts";

std::string memory_prefix() { return fmt::format("tidelock-{}-", geteuid()); }

// How the name of its memory begins. A copy of a folder, or a new one in its place, gets other memory. Empty if the
// folder cannot be looked at, and errno then says why.
std::string stem_for(const fs::path& folder) {
  struct statx status {};
  if (statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &status) < 0) return {};
  const std::string identity = fmt::format("{} {} {} {} {}", status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                                           status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
  return fmt::format("{}{:016x}", memory_prefix(), name_of_stream(identity));
}

// Only if that is certain. Any other error may pass.
bool has_lost_its_folder(const fs::path& memory, const fs::path& folder) {
  const std::string stem = stem_for(folder);
  return stem.empty() ? errno == ENOENT || errno == ENOTDIR : !memory.filename().string().starts_with(stem);
}

std::vector<fs::path> own_memories(const std::string& stem) {
  std::vector<fs::path> paths;
  for (const fs::directory_entry& entry : list_entries(kMemory)) {
    struct stat status {};
    if (!entry.path().filename().string().starts_with(stem) || lstat(entry.path().c_str(), &status) < 0) continue;
    if (S_ISDIR(status.st_mode) && status.st_uid == geteuid()) paths.push_back(entry.path());
  }
  return paths;
}

// Any user can be first with a name. So a machine's memory is this user's folder of that stem, however its name ends.
fs::path find_or_make_memory(const std::string& stem) {
  for (;;) {
    if (const std::vector<fs::path> found = own_memories(stem); !found.empty()) return std::ranges::min(found);
    std::string path = fs::path(kMemory) / stem;
    if (mkdir(path.c_str(), S_IRWXU) == 0) return path;
    if (errno != EEXIST) or_fail(-1, "create " + path);
    if (!own_memories(stem).empty()) continue;
    path += "-XXXXXX";
    if (mkdtemp(path.data()) == nullptr) or_fail(-1, "create " + path);
    if (own_memories(stem).size() > 1) rmdir(path.c_str());  // Another process has made one at the same moment.
  }
}

Fd open_folder(const fs::path& path) { return Fd(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC)); }

// And is this user's: another may take a name the moment that it is free.
bool is_at(const Fd& folder, const fs::path& path) {
  struct stat opened {};
  struct stat named {};
  return fstat(folder.get(), &opened) == 0 && opened.st_uid == geteuid() && stat(path.c_str(), &named) == 0 &&
         opened.st_ino == named.st_ino;
}

fs::path own_mounts() {
  std::error_code ignored;
  return fs::read_symlink("/proc/self/ns/mnt", ignored);
}

// Processes that were killed have left it. Under other mounts its folder may be there, and only out of sight.
void free_abandoned_memory() {
  for (const fs::path& memory : own_memories(memory_prefix())) {
    std::error_code error;
    if (fs::read_symlink(memory / kMountsLink, error) != own_mounts()) continue;
    const fs::path owner = fs::read_symlink(memory / kOwnerLink, error);
    const Fd folder = open_folder(memory);
    if (!error && folder && flock(folder.get(), LOCK_EX | LOCK_NB) == 0 && has_lost_its_folder(memory, owner))
      fs::remove_all(memory, error);
  }
}

fs::path draft_with(const fs::path& path, const std::string& text) {
  const fs::path draft = fmt::format("{}.{}", path.string(), gettid());
  const Fd file(open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  return file && write_all(file, 0, {Buffer(text)}) ? draft : fs::path();
}

void copy_if_missing(const fs::path& from, const fs::path& to) {
  const std::optional<std::string> text = fs::exists(to) ? std::nullopt : read_text(from);
  if (!text) return;
  const fs::path draft = draft_with(to, *text);
  if (link(draft.c_str(), to.c_str()) < 0 && errno != EEXIST) or_fail(-1, "write " + to.string());
  unlink(draft.c_str());
}

}  // namespace

std::optional<std::string> read_text(const fs::path& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return std::nullopt;
  const off_t size = or_fail(file ? lseek(file.get(), 0, SEEK_END) : -1, "read " + path.string());
  return std::string(read_up_to(file, 0, size, 0).text());
}

bool write_text(const fs::path& path, const std::string& text) {
  return rename(draft_with(path, text).c_str(), path.c_str()) == 0;
}

std::string attempt(const Task& work) {
  try {
    work();
    return "";
  } catch (const std::exception& error) {
    return error.what();
  }
}

std::vector<StreamId> streams_in(const fs::path& folder) {
  std::vector<StreamId> streams;
  for (const fs::directory_entry& entry : list_entries(folder)) {
    const std::string name = entry.path().filename();
    StreamId stream = 0;
    std::from_chars(name.data(), name.data() + name.size(), stream, 16);
    if (name == fmt::format("{:016x}", stream)) streams.push_back(stream);
  }
  return streams;
}

StreamPlaces::StreamPlaces(const fs::path& machine_folder) : disk_(fs::absolute(machine_folder) / kStreamsFolder) {
  const std::string stem = stem_for(machine_folder);
  if (stem.empty()) or_fail(-1, "find " + machine_folder.string());
  free_abandoned_memory();
  do {  // Its last user may be freeing it.
    memory_ = find_or_make_memory(stem);
    use_ = open_folder(memory_);
    if (!use_ && errno != ENOENT) or_fail(-1, "open " + memory_.string());
    if (!has_lost_its_memory()) or_fail(flock(use_.get(), LOCK_SH), "lock " + memory_.string());
  } while (has_lost_its_memory());
  std::error_code ignored;
  fs::create_symlink(own_mounts(), memory_ / kMountsLink, ignored);
  if (symlink(disk_.parent_path().c_str(), (memory_ / kOwnerLink).c_str()) < 0 && errno != EEXIST)
    or_fail(-1, "write in " + memory_.string());
  fill_memory();
}

StreamPlaces::~StreamPlaces() {
  try {
    if (has_lost_its_memory() || flock(use_.get(), LOCK_EX | LOCK_NB) < 0) return;
    if (has_lost_its_disk() || !has_samples_in_memory()) fs::remove_all(memory_);
  } catch (const std::exception&) {  // NOLINT(*empty-catch): it is freed when its folder has gone.
  }
}

fs::path StreamPlaces::disk(StreamId stream) const { return disk_ / fmt::format("{:016x}", stream); }
fs::path StreamPlaces::memory(StreamId stream) const { return memory_ / fmt::format("{:016x}", stream); }
bool StreamPlaces::has_lost_its_disk() const { return has_lost_its_folder(memory_, disk_.parent_path()); }
bool StreamPlaces::has_lost_its_memory() const { return !is_at(use_, memory_); }

void StreamPlaces::fill_memory() const {
  copy_if_missing(disk_ / kRoomFile, memory_ / kRoomFile);
  for (const StreamId stream : streams_in(disk_)) {
    fs::create_directory(memory(stream));
    for (const char* name : {BookmarkFile::kName, JobFile::kName})
      copy_if_missing(disk(stream) / name, memory(stream) / name);
  }
}

bool StreamPlaces::has_samples_in_memory() const {
  return std::ranges::any_of(streams_in(memory_), [&](StreamId stream) {
    const auto ring = SampleRing::find(memory(stream) / kRingFile);
    return ring && (ring->writer() != 0 || !ring->stretches().empty());
  });
}

}  // namespace tidelock
