#include "radio/ms/stand_in.hpp"

#include <fcntl.h>

#include <cstdio>
#include <fstream>
#include <future>

namespace tidelock::radio {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLock = "table.lock";
constexpr std::size_t kSyncers = 8;  // A set has a hundred files, and syncs that overlap share one flush of the disk.

// All of the tables that change, but for the tiles and the lock. All tables do when the set is made or closed.
bool is_rewritten(const fs::path& file, bool all_tables) {
  const fs::path table = file.parent_path();
  if (table.empty()) return file != kLock && file.string().find("_TSM") == std::string::npos;
  return all_tables || table == "FIELD" || table == "HISTORY" || table == "OBSERVATION";
}

Fd open_to_sync(const fs::path& path) {
  return Fd(or_fail(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string()));
}

void sync(const fs::path& path) { or_fail(fsync(open_to_sync(path).get()), "sync " + path.string()); }

// All the writing is begun first, so that one commit of the file system's journal covers most of it.
void sync_tree(const fs::path& set, bool all_tables) {
  std::vector<fs::path> changed;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(set)) {
    const fs::path file = entry.path().lexically_relative(set);
    if (!entry.is_directory() && file.has_parent_path() && !is_rewritten(file, all_tables)) continue;
    sync_file_range(open_to_sync(changed.emplace_back(entry)).get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }
  std::vector<std::future<void>> syncers;
  for (std::size_t first = 0; first < kSyncers; ++first) {
    syncers.push_back(std::async(std::launch::async, [&changed, first] {
      for (std::size_t next = first; next < changed.size(); next += kSyncers) sync(changed[next]);
    }));
  }
  for (std::future<void>& syncer : syncers) syncer.get();
  sync(set);
}

// NFS cannot do that in one step. There the set has another name for a moment, but is whole.
void exchange(const fs::path& set, const fs::path& other) {
  if (renameat2(AT_FDCWD, set.c_str(), AT_FDCWD, other.c_str(), RENAME_EXCHANGE) == 0) return;
  fs::path moved = set.string() + ".moved";
  for (int count = 2; fs::exists(moved); ++count) moved = set.string() + ".moved" + std::to_string(count);
  fs::rename(set, moved);
  fs::rename(other, set);
  fs::rename(moved, other);
}

// What loses the name is changed next, so the swap must be on the disk by then.
void swap_names(const fs::path& set, const fs::path& other, bool all_tables) {
  const bool is_new = !fs::exists(set);
  sync_tree(other, all_tables || is_new);
  is_new ? fs::rename(other, set) : exchange(set, other);
  sync(set.parent_path());
}

bool can_link(const fs::path& scratch) {
  fs::remove_all(scratch);
  fs::create_directory(scratch);
  std::ofstream(scratch / "file").close();
  const bool can = link((scratch / "file").c_str(), (scratch / "link").c_str()) == 0;
  fs::remove_all(scratch);
  return can;
}

}  // namespace

StandIn::StandIn(const fs::path& set)
    : set_(fs::absolute(set)), aside_(set_.parent_path() / ("." + set_.filename().string() + ".writing")) {
  if (!can_link(aside_)) aside_ = set_;
}

void StandIn::lock() {
  if (lock_) return;
  lock_ = Fd(or_fail(open((aside_ / kLock).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666), "lock " + set_.string()));
  const struct flock first_byte = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_len = 1};
  or_fail(fcntl(lock_.get(), F_OFD_SETLK, &first_byte), "lock " + set_.string());
}

void StandIn::take_its_place() const {
  fs::create_directory(aside_);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(set_)) {
    const fs::path file = entry.path().lexically_relative(set_);
    if (entry.is_directory()) {
      fs::create_directory(aside_ / file);
    } else if (is_rewritten(file, is_closing_)) {
      fs::copy_file(entry, aside_ / file);
    } else {
      fs::create_hard_link(entry, aside_ / file);
    }
  }
  swap_names(set_, aside_, is_closing_);
}

void StandIn::during(const std::function<void()>& write) {
  if (aside_ == set_) return write(), lock();
  try {
    if (fs::exists(set_)) take_its_place();
    write();
    lock();
  } catch (const std::exception&) {
    std::error_code ignored;
    fs::remove_all(aside_, ignored);
    throw;
  }
  swap_names(set_, aside_, is_closing_);
  fs::remove_all(aside_);
}

}  // namespace tidelock::radio
