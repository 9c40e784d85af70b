#include "linux/disk/file_disk.hpp"

#include <fmt/format.h>

#include "linux/disk/listing.hpp"
#include "linux/os/limits.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kReaders = 4;
constexpr std::size_t kWriters = 16;
constexpr std::size_t kMaxInlineReadBytes = kMiB;
// Syncing the whole file system takes one call, but waits for other programs' data too. A few files go one by one.
constexpr std::size_t kMaxSingleSyncs = 64;
constexpr Duration kFreeBytesLifetime = 100ms;
constexpr Duration kGrantPause = 250ms;
constexpr Duration kFolderRetry = 20ms;

}  // namespace

FileDisk::FileDisk(Loop& loop, const fs::path& folder, std::uint64_t spare_bytes)
    : loop_(loop),
      folder_(folder),
      spare_bytes_(spare_bytes),
      reserve_(folder_, [this] { return usable_bytes(); }),
      readers_(loop, "disk-read", kReaders),
      writers_(loop, "disk-write", kWriters),
      remover_(loop, "disk-remove", 1) {
  if (!folder_.try_lock()) {
    throw Failure(fmt::format("the folder {} is in use by another agent; give each its own", folder.string()));
  }
  keep_freed_memory();
}

std::vector<FileInfo> FileDisk::list(const std::string& folder) {
  std::vector<FileInfo> files;
  std::vector<std::string> paths;
  for (const fs::directory_entry& entry : list_entries(folder_.path() / folder)) {
    const std::string name = entry.path().filename();
    const std::string path = fs::path(folder) / name;
    if (name.ends_with(Folder::kDraftSuffix)) {
      if (!changes_.contains(path.substr(0, path.size() - Folder::kDraftSuffix.size()))) folder_.remove(path);
      continue;
    }
    std::error_code not_a_file;
    const std::uint64_t size = entry.file_size(not_a_file);
    if (not_a_file || being_removed(path)) continue;
    files.push_back({name, size});
    paths.push_back(path);
  }
  make_durable(paths);
  std::ranges::sort(files, {}, &FileInfo::name);
  return files;
}

std::vector<std::string> FileDisk::list_folders(const std::string& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (const fs::directory_entry& entry : list_entries(folder_.path() / folder)) {
    if (entry.is_directory(error)) names.push_back(entry.path().filename());
  }
  return names;
}

void FileDisk::make_durable(const std::vector<std::string>& paths) {
  if (all_synced_) return;
  files_listed_ += paths.size();
  const bool are_few = files_listed_ <= kMaxSingleSyncs;
  if (are_few && std::ranges::all_of(paths, [&](const std::string& path) { return folder_.sync(path); })) return;
  if (!are_few || errno == EMFILE || errno == ENFILE) all_synced_ = folder_.sync_file_system();  // It opens nothing.
  if (!all_synced_) or_fail(-1, "sync the files in " + folder_.path().string());
}

void FileDisk::measure(std::vector<std::string> paths, std::function<void(std::vector<std::uint64_t>)> done) {
  const auto sizes = [this, paths = std::move(paths)] {
    std::vector<std::uint64_t> found;
    for (const std::string& path : paths) {
      std::error_code missing;
      const std::uint64_t size = fs::file_size(folder_.path() / path, missing);
      found.push_back(missing ? 0 : size);
    }
    return found;
  };
  readers_.submit(sizes, std::move(done));
}

void FileDisk::read(const std::string& path, std::uint64_t offset, std::size_t size, std::function<void(Buffer)> done) {
  // Most reads are of bytes just written, and copying those takes less than waking a thread.
  std::optional<Buffer> bytes = being_removed(path) ? std::optional(Buffer()) : std::nullopt;
  if (!bytes && size <= kMaxInlineReadBytes && !loop_.would_share(size))
    bytes = folder_.read_cached(path, offset, size);
  if (bytes) return loop_.post(life_.guard([done = std::move(done), bytes = std::move(*bytes)] { done(bytes); }));
  read_when_able([this, path, offset, size] { return folder_.read(path, offset, size); }, std::move(done));
}

void FileDisk::read_afresh(const std::string& path, std::uint64_t offset, std::size_t size,
                           std::function<void(Buffer)> done) {
  read_when_able([this, path, offset, size] { return folder_.read_afresh(path, offset, size); }, std::move(done));
}

void FileDisk::read_when_able(const std::function<Buffer()>& read, std::function<void(Buffer)> done) {
  const auto attempt = [read]() -> std::optional<Buffer> {
    try {
      return read();
    } catch (const Failure&) {
      return std::nullopt;
    }
  };
  readers_.submit(attempt, [this, read, done = std::move(done)](const std::optional<Buffer>& bytes) {
    if (bytes) return done(*bytes);
    loop_.after(kFolderRetry, life_.guard([this, read, done] { read_when_able(read, done); }));
  });
}

void FileDisk::evict(const std::string& path, std::uint64_t size) {
  readers_.submit([this, path, size] { return folder_.evict(path, size); }, [](bool) {});
}

void FileDisk::write(const std::string& path, std::uint64_t offset, Buffers bytes, Done done) {
  enqueue(path, Kind::write, {offset, std::move(bytes)}, std::move(done));
}

void FileDisk::write_uncached(const std::string& path, std::uint64_t offset, Buffers bytes, std::size_t slack,
                              Done done) {
  enqueue(path, Kind::write, {offset, std::move(bytes), linking_.empty() ? slack : 0}, std::move(done));
}

void FileDisk::write_in_kept_room(const std::string& path, std::uint64_t offset, Buffers bytes, Done done) {
  enqueue(path, Kind::write_in_kept_room, {offset, std::move(bytes)}, std::move(done));
}

void FileDisk::write_leaving_room(const std::string& path, std::uint64_t offset, Buffers bytes, Done done) {
  enqueue(path, Kind::write_leaving_room, {offset, std::move(bytes)}, std::move(done));
}

void FileDisk::replace(const std::string& path, Buffers bytes, Done done) {
  enqueue(path, Kind::replace, {0, std::move(bytes)}, std::move(done));
}

void FileDisk::replace_often(const std::string& path, Buffers bytes, Done done) {
  enqueue(path, Kind::replace_often, {0, std::move(bytes)}, std::move(done));
}

void FileDisk::link(const std::string& existing, const std::string& path, Done done) {
  if (waits_for_folder(path, [=, this] { link(existing, path, done); })) return;
  const auto start = [=, this, entry = linking_.insert(path)](DiskResult) {
    writers_.submit([=, this] { return folder_.despite_shortage([&] { return folder_.link(existing, path); }); },
                    [=, this](DiskResult result) {
                      linking_.erase(entry);
                      stop_if_failed(result, path);
                      done(result);
                    });
  };
  // A write that has seen only one name may add zeros, which must not land on what is written under the other.
  if (const auto found = changes_.find(existing); found != changes_.end()) {
    for (auto change = found->second.rbegin(); change != found->second.rend(); ++change) {
      if (std::ranges::any_of(change->extents, &Folder::Extent::slack))
        return void(change->callbacks.emplace_back(start));
    }
  }
  start(DiskResult::ok);
}

void FileDisk::remove(const std::string& path) { enqueue(path, Kind::remove, {}, nullptr); }

void FileDisk::remove_folder(const std::string& folder) {
  const auto is_below = [&](const std::string& path) { return path.starts_with(folder + '/'); };
  if (going_.contains(folder) || std::ranges::any_of(linking_, is_below) ||
      std::ranges::any_of(changes_, [&](const auto& change) { return is_below(change.first); })) {
    return loop_.after(kFolderRetry, life_.guard([this, folder] { remove_folder(folder); }));
  }
  going_.try_emplace(folder);
  start_folder_removal(folder);
}

void FileDisk::start_folder_removal(const std::string& folder) {
  const auto remove_all = [this, folder, ticket = removal_pace_.ask()] {
    std::error_code error;
    std::vector<fs::path> paths;
    for (fs::recursive_directory_iterator each(folder_.path() / folder, error), end; each != end; each.increment(error))
      paths.push_back(*each);
    for (const fs::path& path : paths) {
      if (!fs::is_regular_file(path, error)) continue;
      folder_.remove_in_steps(path.lexically_relative(folder_.path()), RemovalPace::kStepBytes,
                              [&](std::uint64_t bytes) { removal_pace_.await_turn(bytes, ticket); });
    }
    fs::remove_all(folder_.path() / folder, error);
    return is_shortage(error);
  };
  remover_.submit(remove_all, [this, folder](bool lacked_means) {
    if (lacked_means) return loop_.after(kFolderRetry, life_.guard([this, folder] { start_folder_removal(folder); }));
    folder_.forget_names_in(folder);
    for (const Task& task : std::vector(std::move(going_.extract(folder).mapped()))) task();
  });
}

// A write whose folder vanished under it would pass for a failure of the disk.
bool FileDisk::waits_for_folder(const std::string& path, Task again) {
  const auto folder =
      std::ranges::find_if(going_, [&](const auto& each) { return path.starts_with(each.first + '/'); });
  if (folder == going_.end()) return false;
  folder->second.push_back(std::move(again));
  removal_pace_.hurry();
  return true;
}

// Not among the writers, or a large request could pass for a disk that hangs.
void FileDisk::keep_room(const RoomRequests& requests) {
  reserve_.note_use(requests);
  std::uint64_t asked_bytes = 0;
  for (const auto& [run, request] : requests) asked_bytes += request.bytes;
  if (grant_at_ == kNever || (loop_.now() < grant_at_ && asked_bytes == asked_bytes_)) return;
  asked_bytes_ = asked_bytes;
  grant_at_ = kNever;
  remover_.submit([this, requests] { return reserve_.grant(requests), true; },
                  [this](bool) { grant_at_ = loop_.now() + kGrantPause; });
}

std::uint64_t FileDisk::free_bytes() {
  if (loop_.now() >= free_bytes_expiry_) {
    free_bytes_ = usable_bytes();
    free_bytes_expiry_ = loop_.now() + kFreeBytesLifetime;
  }
  return free_bytes_;
}

void FileDisk::enqueue(const std::string& path, Kind kind, Folder::Extent extent, Done done) {
  removal_pace_.note_written(Buffer::total_size(extent.bytes));
  written_.given_bytes += Buffer::total_size(extent.bytes);
  if (kind != Kind::remove && being_removed(path)) removal_pace_.hurry();  // This has to wait for that.
  Changes& changes = changes_[path];
  const bool shares_a_sync = kind == Kind::write && changes.size() > 1 && changes.back().kind == Kind::write;
  if (!shares_a_sync) changes.push_back({kind});
  changes.back().extents.push_back(std::move(extent));
  if (done) changes.back().callbacks.push_back(std::move(done));
  if (changes.size() == 1) start_next(path);
}

void FileDisk::start_next(const std::string& path) {
  if (waits_for_folder(path, [this, path] { start_next(path); })) return;
  Change& change = changes_.at(path).front();
  if (change.kind == Kind::remove) return start_removal(path);
  writers_.submit(
      [this, path, kind = change.kind, extents = std::span(change.extents)]() mutable {
        if (kind == Kind::replace_often) {
          if (const auto result = folder_.replace_in_place(path, extents.front().bytes)) return *result;
          kind = Kind::replace;
        }
        std::size_t size = 0;
        for (const Folder::Extent& extent : extents) size += Buffer::total_size(extent.bytes);
        const auto write = [&] {
          if (!has_room(kind, size)) return DiskResult::full;
          return folder_.despite_shortage([&] {
            return kind == Kind::replace ? folder_.replace(path, extents.front().bytes) : folder_.write(path, extents);
          });
        };
        const auto claim = [&](std::uint64_t bytes) { folder_.allocate(path, extents.front().offset, bytes); };
        if (kind == Kind::write_leaving_room) return reserve_.leave_more_to(size, write, claim);
        if (kind == Kind::write_in_kept_room) return reserve_.lend_to(size, write, claim);
        const bool is_small = kind == Kind::replace && size <= Reserve::kSmallFileBytes;
        return is_small ? reserve_.lend_to_small_file(write) : reserve_.leave_to(size, write);
      },
      [this, path](DiskResult result) { finish(path, result); });
}

// A small file, such as the plan that ends or deletes a run, may take some of the spare room. A write that has
// claimed its room needs no more.
bool FileDisk::has_room(Kind kind, std::uint64_t size) {
  if (spare_bytes_ == 0 || kind == Kind::write_in_kept_room || kind == Kind::write_leaving_room) return true;
  const std::uint64_t free = folder_.free_bytes();
  return free >= size + spare_bytes_ || (kind == Kind::replace && size <= Reserve::kSmallFileBytes);
}

void FileDisk::start_removal(const std::string& path) {
  remover_.submit(
      [this, path, ticket = removal_pace_.ask()] {
        folder_.remove_in_steps(path, RemovalPace::kStepBytes,
                                [&](std::uint64_t bytes) { removal_pace_.await_turn(bytes, ticket); });
        return DiskResult::ok;
      },
      [this, path](DiskResult result) { finish(path, result); });
}

void FileDisk::finish(const std::string& path, DiskResult result) {
  stop_if_failed(result, path);
  Changes& changes = changes_.at(path);
  const Change change = std::move(changes.front());
  changes.pop_front();
  // A feed is limited by what is committed and what is free, so the second must not lag behind the first.
  for (const Folder::Extent& extent : change.extents) {
    const std::uint64_t bytes = Buffer::total_size(extent.bytes);
    written_.done_bytes += bytes;
    free_bytes_ -= std::min(free_bytes_, result == DiskResult::ok ? bytes : 0);
  }
  changes.empty() ? void(changes_.erase(path)) : start_next(path);
  auto report = life_.guard([result](const Done& done) { done(result); });  // One of them may destroy the disk.
  for (const Done& done : change.callbacks) report(done);
}

bool FileDisk::is_writing_in(const std::string& folder) {
  return std::ranges::any_of(changes_, [&](const auto& file) {
    const auto is_write = [](const Change& change) { return change.kind != Kind::remove; };
    return file.first.starts_with(folder + '/') && std::ranges::any_of(file.second, is_write);
  });
}

bool FileDisk::being_removed(const std::string& path) const {
  const auto found = changes_.find(path);
  return found != changes_.end() && std::ranges::count(found->second, Kind::remove, &Change::kind) > 0;
}

}  // namespace tidelock
