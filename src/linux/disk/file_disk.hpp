// The Disk on Linux. Changes to one path run in the order asked, and writes that queue up behind another share one
// sync. Different paths go side by side, so that the file system can commit them together.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "linux/disk/folder.hpp"
#include "linux/disk/removal_pace.hpp"
#include "linux/disk/reserve.hpp"
#include "linux/os/worker_pool.hpp"

namespace tidelock {

class FileDisk final : public Disk {
 public:
  // Creates the folder if need be, and locks it. It counts as full while only `spare_bytes` are free. Throws Failure.
  FileDisk(Loop& loop, const std::filesystem::path& folder, std::uint64_t spare_bytes = 0);

  std::vector<FileInfo> list(const std::string& folder) override;
  std::vector<std::string> list_folders(const std::string& folder) override;
  bool is_writing_in(const std::string& folder) override;
  void measure(std::vector<std::string> paths, std::function<void(std::vector<std::uint64_t>)> done) override;
  void read(const std::string& path, std::uint64_t offset, std::size_t size, std::function<void(Buffer)> done) override;
  void read_afresh(const std::string& path, std::uint64_t offset, std::size_t size,
                   std::function<void(Buffer)> done) override;
  void evict(const std::string& path, std::uint64_t size) override;
  void write(const std::string& path, std::uint64_t offset, Buffers bytes, Done done) override;
  void write_uncached(const std::string& path, std::uint64_t offset, Buffers bytes, std::size_t slack,
                      Done done) override;
  void write_in_kept_room(const std::string& path, std::uint64_t offset, Buffers bytes, Done done) override;
  void write_leaving_room(const std::string& path, std::uint64_t offset, Buffers bytes, Done done) override;
  void replace(const std::string& path, Buffers bytes, Done done) override;
  void replace_often(const std::string& path, Buffers bytes, Done done) override;
  void link(const std::string& existing, const std::string& path, Done done) override;
  void remove(const std::string& path) override;
  void remove_folder(const std::string& folder) override;
  std::uint64_t pace_removals(std::optional<double> bytes_per_s) override { return removal_pace_.limit(bytes_per_s); }
  void keep_room(const RoomRequests& requests) override;
  std::uint64_t free_bytes() override;
  Duration longest_wait() override { return std::max(readers_.longest_at_work(), writers_.longest_at_work()); }

 private:
  enum class Kind { write, write_in_kept_room, write_leaving_room, replace, replace_often, remove };
  struct Change {
    Kind kind;
    std::vector<Folder::Extent> extents;
    std::vector<Done> callbacks;
  };
  using Changes = std::deque<Change>;  // The first is with a worker.

  void enqueue(const std::string& path, Kind kind, Folder::Extent extent, Done done);
  void start_next(const std::string& path);
  std::uint64_t usable_bytes() const { return std::max(folder_.free_bytes(), spare_bytes_) - spare_bytes_; }
  bool has_room(Kind kind, std::uint64_t size);
  void start_removal(const std::string& path);
  void start_folder_removal(const std::string& folder);
  void finish(const std::string& path, DiskResult result);
  bool waits_for_folder(const std::string& path, Task again);
  bool being_removed(const std::string& path) const;
  void read_when_able(const std::function<Buffer()>& read, std::function<void(Buffer)> done);
  void make_durable(const std::vector<std::string>& paths);

  Loop& loop_;
  Folder folder_;
  std::uint64_t spare_bytes_;
  Reserve reserve_;
  Time grant_at_{};                // Never, while a worker is at it.
  std::uint64_t asked_bytes_ = 0;  // For the last grant. A new request does not wait for the next.
  std::unordered_map<std::string, Changes> changes_;
  std::multiset<std::string> linking_;              // The new names.
  std::map<std::string, std::vector<Task>> going_;  // The folders that are being removed, with what waits for that.
  std::size_t files_listed_ = 0;
  bool all_synced_ = false;
  std::uint64_t free_bytes_ = 0;
  Time free_bytes_expiry_{};
  RemovalPace removal_pace_;
  Lifetime life_;
  WorkerPool readers_;
  WorkerPool writers_;
  WorkerPool remover_;
};

}  // namespace tidelock
