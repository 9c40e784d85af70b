// Durable operations on the files below one folder. They block, and any thread may call them.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <unordered_set>

#include "core/disk.hpp"
#include "linux/disk/direct_appender.hpp"
#include "linux/os/fd.hpp"

namespace tidelock {

// Each operation opens its file anew. That costs microseconds, holds no descriptors, and gives every write its own
// report of a failed sync. The caller keeps two changes to one path from running at once.
class Folder {
 public:
  struct Extent {
    std::uint64_t offset = 0;
    Buffers bytes;
    std::size_t slack = 0;  // See Disk::write_uncached().
  };
  // Marks what replace() has not finished.
  static constexpr std::string_view kDraftSuffix = ".replacing";

  // Creates it if need be. Throws Failure.
  explicit Folder(std::filesystem::path path, mode_t mode = 0777);
  const std::filesystem::path& path() const { return path_; }

  // Waits a moment for a holder that is dying. The lock lasts as long as this object, and no child inherits it.
  bool try_lock();
  static bool is_locked(const std::filesystem::path& path);

  // As in Disk. The reads throw Failure if the process lacks the means to open a file, which says nothing of the file.
  Buffer read(const std::string& name, std::uint64_t offset, std::size_t size) const;
  Buffer read_afresh(const std::string& name, std::uint64_t offset, std::size_t size) const;
  bool evict(const std::string& name, std::uint64_t size) const;
  DiskResult write(const std::string& name, std::span<const Extent> extents);
  // Takes room for such a write, if it can. The file is created, but gets no longer.
  void allocate(const std::string& name, std::uint64_t offset, std::uint64_t size);
  DiskResult replace(const std::string& name, const Buffers& bytes, mode_t mode = 0666);
  // The same with one sync and no new file, since a sector is written whole or not at all. Gives nothing, and has done
  // nothing, unless the file is within one sector and stays the same size.
  std::optional<DiskResult> replace_in_place(const std::string& name, const Buffers& bytes);
  DiskResult link(const std::string& existing, const std::string& name);
  void remove(const std::string& name);
  // The same, but frees a large file's blocks in steps, and first tells `before_step` the size of each.
  void remove_in_steps(const std::string& name, std::uint64_t least_step_bytes,
                       const std::function<void(std::uint64_t)>& before_step);
  void forget_names_in(const std::string& folder);  // It has been removed, so one of its name must be synced again.
  std::uint64_t free_bytes() const;

  // Gives nothing unless all the bytes are in memory already.
  std::optional<Buffer> read_cached(const std::string& name, std::uint64_t offset, std::size_t size) const;
  // Makes a file durable as it is, name and all.
  bool sync(const std::string& name);
  bool sync_file_system() const { return syncfs(fd_.get()) == 0; }

  // Makes a write, replacement or link even if the process has no descriptor left for it.
  DiskResult despite_shortage(const std::function<DiskResult()>& change);

 private:
  Fd open_patiently(const std::string& name, int flags, mode_t mode = 0666) const;
  Fd open_to_read(const std::string& name) const;
  Fd create(const std::string& name, int flags, mode_t mode = 0666) const;
  bool make_folders_for(const std::string& name) const;
  bool sync_name(const std::string& name);
  void forget_name(const std::string& name);

  std::filesystem::path path_;
  Fd fd_;
  std::atomic<bool> lacks_descriptors_ = false;
  std::shared_ptr<void> lock_;
  DirectAppender appender_;
  std::mutex mutex_;
  std::unordered_set<std::string> durable_names_;  // Only a cache: forgetting one costs a sync.
};

}  // namespace tidelock
