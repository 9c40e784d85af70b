#include "linux/disk/folder.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <thread>
#include <utility>

#include "core/types.hpp"
#include "linux/disk/file_io.hpp"
#include "linux/os/spare_means.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxDurableNames = 8192;
constexpr std::size_t kLeastDirectBytes = 64 * kKiB;
constexpr int kPatientTries = 50;
constexpr Duration kPatientPause = 10ms;

bool out_of_descriptors() { return errno == EMFILE || errno == ENFILE; }

// For an error before the sync, when trying again is still safe.
DiskResult write_error(const std::string& name) {
  if (errno == ENOSPC || errno == EDQUOT || errno == EFBIG || out_of_descriptors()) return DiskResult::full;
  spdlog::error("cannot write {}: {}", name, error_text());
  return DiskResult::failed;
}

DiskResult sync_error(const std::string& name) {
  if (out_of_descriptors()) return DiskResult::full;  // Its folder could not be opened, so no sync was tried.
  spdlog::error("cannot sync {}: {}", name, error_text());
  return DiskResult::failed;
}

std::uint64_t size_of(const Fd& file) {
  struct stat status {};
  return fstat(file.get(), &status) == 0 ? status.st_size : UINT64_MAX;
}

// After a failed sync Linux marks the pages clean, so they would read back well and pass every later sync.
void drop_cached_pages(const Fd& file) { posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED); }

std::size_t bytes_present(const Fd& file, std::uint64_t offset, std::size_t size) {
  const std::uint64_t end = size_of(file);
  return end == UINT64_MAX || end < offset ? 0 : std::min<std::uint64_t>(size, end - offset);
}

Fd open_folder(const fs::path& path) { return Fd(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)); }

void create_durably(const fs::path& path, mode_t mode) {
  if (access(path.c_str(), F_OK) == 0) return;
  create_durably(path.parent_path(), path.has_filename() ? 0777 : mode);
  const std::string action = "create the folder " + path.string();
  if (mkdir(path.c_str(), mode) < 0 && errno != EEXIST) or_fail(-1, action);
  if (const Fd parent = open_folder(path.parent_path())) or_fail(fsync(parent.get()), action);
}

// A child that is forked and runs no other program, such as a Python worker, would share the lock, and keep it. So
// there its descriptor is made one more of the folder's plain one.
class Lock {
 public:
  Lock(Fd fd, int plain) : fd_(std::move(fd)), plain_(plain) {
    [[maybe_unused]] static const int kRegistered =
        pthread_atfork([] { mutex_.lock(); }, [] { mutex_.unlock(); }, disown_all);
    const std::lock_guard guard(mutex_);
    all().insert(this);
  }
  ~Lock() {
    const std::lock_guard guard(mutex_);
    all().erase(this);
    flock(fd_.get(), LOCK_UN);  // A child may not have got that far.
  }
  Lock(const Lock&) = delete;
  Lock& operator=(const Lock&) = delete;

 private:
  static std::unordered_set<Lock*>& all() {
    static auto* const kAll = new std::unordered_set<Lock*>;  // Never destroyed, since a lock may outlive it.
    return *kAll;
  }
  static void disown_all() {
    for (const Lock* lock : all()) dup3(lock->plain_, lock->fd_.get(), O_CLOEXEC);
    mutex_.unlock();
  }

  static inline std::mutex mutex_;
  Fd fd_;
  int plain_;
};

}  // namespace

Folder::Folder(fs::path path, mode_t mode) : path_(std::move(path)) {
  create_durably(fs::absolute(path_), mode);
  const std::string action = "open the folder " + path_.string();
  fd_ = open_folder(path_);
  or_fail(fd_.get(), action);
}

bool Folder::try_lock() {
  if (lock_) return true;
  Fd own(or_fail(openat(fd_.get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open the folder " + path_.string()));
  for (int tries = 0; tries < kPatientTries; ++tries) {
    if (flock(own.get(), LOCK_EX | LOCK_NB) == 0) {
      lock_ = std::make_shared<Lock>(std::move(own), fd_.get());
      return true;
    }
    if (errno != EWOULDBLOCK) or_fail(-1, "lock the folder " + path_.string());
    std::this_thread::sleep_for(kPatientPause);
  }
  return false;
}

bool Folder::is_locked(const fs::path& path) {
  const Fd folder = open_folder(path);
  return folder && flock(folder.get(), LOCK_SH | LOCK_NB) < 0 && errno == EWOULDBLOCK;
}

Buffer Folder::read(const std::string& name, std::uint64_t offset, std::size_t size) const {
  const Fd file = open_to_read(name);
  return file ? read_up_to(file, offset, bytes_present(file, offset, size), 0) : Buffer();
}

Buffer Folder::read_afresh(const std::string& name, std::uint64_t offset, std::size_t size) const {
  constexpr std::size_t kLargestPage = 2 * kMiB;  // The kernel drops only pages that lie wholly in the range.
  const Fd file = open_to_read(name);
  if (!file) return {};
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  posix_fadvise(file.get(), static_cast<off_t>(offset / kLargestPage * kLargestPage),
                static_cast<off_t>(size + 2 * kLargestPage), POSIX_FADV_DONTNEED);
  size = bytes_present(file, offset, size);
  // Page by page is dearer, but works on any file system, and gets all that lies before a bad sector.
  const std::optional<Buffer> direct = size >= kLeastDirectBytes ? read_directly(file, offset, size) : std::nullopt;
  return direct ? *direct : read_up_to(file, offset, size, 0);
}

bool Folder::evict(const std::string& name, std::uint64_t size) const {
  const Fd file(openat(fd_.get(), name.c_str(), O_RDONLY | O_CLOEXEC));
  return file && size > 0 && posix_fadvise(file.get(), 0, static_cast<off_t>(size), POSIX_FADV_DONTNEED) == 0;
}

std::optional<Buffer> Folder::read_cached(const std::string& name, std::uint64_t offset, std::size_t size) const {
  // To note the time of access would wait for the file system's journal, in spite of RWF_NOWAIT.
  const Fd file(openat(fd_.get(), name.c_str(), O_RDONLY | O_CLOEXEC | O_NOATIME));
  if (!file) return {};
  size = bytes_present(file, offset, size);
  Buffer bytes = read_up_to(file, offset, size, RWF_NOWAIT);
  if (bytes.size() < size) return {};
  return bytes;
}

DiskResult Folder::write(const std::string& name, std::span<const Extent> extents) {
  const Fd file = create(name, std::ranges::any_of(extents, &Extent::slack) ? O_RDWR : O_WRONLY);
  if (!file) return write_error(name);
  const std::uint64_t old_size = size_of(file);
  const bool written = std::ranges::all_of(extents, [&](const Extent& extent) {
    using enum DirectAppender::Result;
    const auto direct = appender_.append(name, file, extent.offset, extent.bytes, extent.slack);
    return direct == unfit ? write_all(file, extent.offset, extent.bytes) : direct != error;
  });
  DiskResult result = written ? DiskResult::ok : write_error(name);
  // Also when full: a sync that fails later, unseen, would leave these bytes looking durable.
  if (fdatasync(file.get()) < 0 || (written && !sync_name(name))) result = sync_error(name);
  if (result == DiskResult::failed) {
    if (size_of(file) > old_size && ftruncate(file.get(), static_cast<off_t>(old_size)) < 0) write_error(name);
    drop_cached_pages(file);
  }
  return result;
}

void Folder::allocate(const std::string& name, std::uint64_t offset, std::uint64_t size) {
  if (const Fd file = create(name, O_WRONLY))
    std::ignore = fallocate(file.get(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset), static_cast<off_t>(size));
}

DiskResult Folder::replace(const std::string& name, const Buffers& bytes, mode_t mode) {
  const std::string draft = name + std::string(kDraftSuffix);
  const auto abandon = [&](DiskResult result) { return remove(draft), result; };
  const Fd file = create(draft, O_WRONLY | O_TRUNC, mode);
  if (!file || !write_all(file, 0, bytes)) return abandon(write_error(name));
  if (fdatasync(file.get()) < 0) return abandon(sync_error(name));
  if (renameat(fd_.get(), draft.c_str(), fd_.get(), name.c_str()) < 0) return abandon(write_error(name));
  forget_name(name);
  return sync_name(name) ? DiskResult::ok : sync_error(name);
}

std::optional<DiskResult> Folder::replace_in_place(const std::string& name, const Buffers& bytes) {
  const Buffer whole = Buffer::join(bytes);
  const Fd file(openat(fd_.get(), name.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  const bool fits = whole.size() <= kSectorBytes && file && fstat(file.get(), &status) == 0 &&
                    S_ISREG(status.st_mode) && status.st_nlink == 1 && std::cmp_equal(status.st_size, whole.size());
  if (!fits || !write_all(file, 0, {whole})) return {};
  if (fdatasync(file.get()) == 0 && sync_name(name)) return DiskResult::ok;
  const DiskResult result = sync_error(name);
  drop_cached_pages(file);
  return result;
}

DiskResult Folder::link(const std::string& existing, const std::string& name) {
  if (!make_folders_for(name)) return write_error(name);
  if (linkat(fd_.get(), existing.c_str(), fd_.get(), name.c_str(), 0) < 0 && errno != EEXIST)
    return errno == ENOENT ? DiskResult::ok : write_error(name);
  return sync(name) ? DiskResult::ok : sync_error(name);
}

void Folder::remove(const std::string& name) {
  if (unlinkat(fd_.get(), name.c_str(), 0) < 0 && errno != ENOENT) {
    spdlog::error("cannot remove {}: {}", name, error_text());
  }
  forget_name(name);
}

void Folder::remove_in_steps(const std::string& name, std::uint64_t least_step_bytes,
                             const std::function<void(std::uint64_t)>& before_step) {
  constexpr std::uint64_t kMostSteps = 32;
  const Fd file(openat(fd_.get(), name.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  remove(name);
  struct stat status {};
  if (!file || fstat(file.get(), &status) < 0 || status.st_nlink > 0) return;  // Another name still needs the bytes.
  std::uint64_t left = status.st_size;
  for (const std::uint64_t most = std::max(least_step_bytes, left / kMostSteps); left > 0;) {
    const std::uint64_t step = std::min(most, left);
    before_step(step);
    left -= step;
    if (ftruncate(file.get(), static_cast<off_t>(left)) < 0) return;
  }
}

std::uint64_t Folder::free_bytes() const {
  struct statvfs status {};
  return fstatvfs(fd_.get(), &status) == 0 ? std::uint64_t{status.f_bavail} * status.f_frsize : 0;
}

bool Folder::sync(const std::string& name) {
  const Fd file = open_patiently(name, O_RDONLY);
  if (!file) return errno == ENOENT;
  if (fdatasync(file.get()) == 0) return sync_name(name);
  drop_cached_pages(file);
  return false;
}

// Only the first changes of a shortage wait for it to pass.
DiskResult Folder::despite_shortage(const std::function<DiskResult()>& change) {
  constexpr int kPlenty = 32;
  if (lacks_descriptors_ && has_spare_descriptors(kPlenty)) lacks_descriptors_ = false;
  DiskResult result = DiskResult::full;
  if (!lacks_descriptors_) {
    result = change();
    if (result != DiskResult::full || has_spare_descriptors(kPlenty)) return result;
    lacks_descriptors_ = true;
  }
  return try_with_own_descriptors([&] { result = change(); }, fd_.get()) ? result : change();
}

// A moment without descriptors should not pass for a damaged disk.
Fd Folder::open_patiently(const std::string& name, int flags, mode_t mode) const {
  for (int tries = 1;; ++tries) {
    Fd file(openat(fd_.get(), name.c_str(), flags | O_CLOEXEC, mode));
    if (file || !out_of_descriptors() || tries == kPatientTries) return file;
    std::this_thread::sleep_for(kPatientPause);
  }
}

Fd Folder::open_to_read(const std::string& name) const {
  Fd file = open_patiently(name, O_RDONLY);
  if (!file && (out_of_descriptors() || errno == ENOMEM)) or_fail(-1, "open " + name);
  return file;
}

Fd Folder::create(const std::string& name, int flags, mode_t mode) const {
  flags |= O_CREAT;
  if (Fd file = open_patiently(name, flags, mode); file || errno != ENOENT) return file;
  return make_folders_for(name) ? open_patiently(name, flags, mode) : Fd();
}

bool Folder::make_folders_for(const std::string& name) const {
  fs::path folder;
  for (const fs::path& step : fs::path(name).parent_path()) {
    folder /= step;
    if (mkdirat(fd_.get(), folder.c_str(), 0777) < 0 && errno != EEXIST) return false;
  }
  return true;
}

// A name is durable once the folder that holds it is synced, and that folder's own name is durable.
bool Folder::sync_name(const std::string& name) {
  if (const std::lock_guard lock(mutex_); name.empty() || durable_names_.contains(name)) return true;
  const std::string parent = fs::path(name).parent_path();
  const Fd folder = open_patiently(parent.empty() ? "." : parent, O_RDONLY | O_DIRECTORY);
  if (!folder || fsync(folder.get()) < 0 || !sync_name(parent)) return false;
  const std::lock_guard lock(mutex_);
  if (durable_names_.size() >= kMaxDurableNames) durable_names_.clear();
  durable_names_.insert(name);
  return true;
}

void Folder::forget_names_in(const std::string& folder) {
  const std::lock_guard lock(mutex_);
  std::erase_if(durable_names_, [&](const std::string& name) { return name.starts_with(folder); });
}

void Folder::forget_name(const std::string& name) {
  appender_.forget(name);
  const std::lock_guard lock(mutex_);
  durable_names_.erase(name);
}

}  // namespace tidelock
