#include "linux/streams/stream_places.hpp"

#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <charconv>

#include "linux/disk/file_io.hpp"
#include "linux/disk/listing.hpp"
#include "linux/disk/private_folder.hpp"
#include "linux/streams/sample_ring.hpp"
#include "linux/streams/stream_texts.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMemory = "/dev/shm";
constexpr const char* kOwnerLink = "folder";
constexpr const char* kMountsLink = "mounts";

std::string memory_prefix() { return fmt::format("tidelock-{}-", geteuid()); }

// A copy of a folder, or a new one in its place, gets other memory. Empty if there is no such folder.
fs::path memory_for(const fs::path& folder) {
  struct statx status {};
  if (statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &status) < 0) return {};
  const std::string identity = fmt::format("{} {} {} {} {}", status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                                           status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
  return fs::path(kMemory) / fmt::format("{}{:016x}", memory_prefix(), name_of_stream(identity));
}

Fd open_folder(const fs::path& path) { return Fd(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC)); }

bool is_at(const Fd& folder, const fs::path& path) {
  struct stat opened {};
  struct stat named {};
  return fstat(folder.get(), &opened) == 0 && stat(path.c_str(), &named) == 0 && opened.st_ino == named.st_ino;
}

fs::path own_mounts() {
  std::error_code ignored;
  return fs::read_symlink("/proc/self/ns/mnt", ignored);
}

// Processes that were killed have left it. Under other mounts its folder may be there, and only out of sight.
void free_abandoned_memory() {
  for (const fs::directory_entry& entry : list_entries(kMemory)) {
    if (!entry.path().filename().string().starts_with(memory_prefix())) continue;
    std::error_code error;
    if (fs::read_symlink(entry.path() / kMountsLink, error) != own_mounts()) continue;
    const fs::path owner = fs::read_symlink(entry.path() / kOwnerLink, error);
    const Fd folder = open_folder(entry.path());
    struct stat status {};
    if (!folder || fstat(folder.get(), &status) < 0 || status.st_uid != geteuid()) continue;
    if (!error && flock(folder.get(), LOCK_EX | LOCK_NB) == 0 && memory_for(owner) != entry.path())
      fs::remove_all(entry.path(), error);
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

StreamPlaces::StreamPlaces(const fs::path& machine_folder)
    : disk_(fs::absolute(machine_folder) / kStreamsFolder), memory_(memory_for(machine_folder)) {
  if (memory_.empty()) or_fail(-1, "find " + machine_folder.string());
  free_abandoned_memory();
  do {  // Its last user may be freeing it.
    make_private(memory_);
    use_ = open_folder(memory_);
    if (use_ || errno != ENOENT) or_fail(use_ ? flock(use_.get(), LOCK_SH) : -1, "lock " + memory_.string());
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
bool StreamPlaces::has_lost_its_disk() const { return memory_for(disk_.parent_path()) != memory_; }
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
