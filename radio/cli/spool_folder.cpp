#include "radio/cli/spool_folder.hpp"

#include <fmt/format.h>

#include "linux/disk/file_io.hpp"
#include "linux/disk/listing.hpp"
#include "linux/disk/private_folder.hpp"

namespace tidelock::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kMarginBytes = 256 * kMiB;
constexpr std::size_t kThreads = 6;

fs::path folder_of_user() {
  const char* given = std::getenv("TMPDIR");  // NOLINT(*mt-unsafe)
  return fs::path(given != nullptr && *given != 0 ? given : "/var/tmp") / fmt::format("tidelock-spool-{}", geteuid());
}

}  // namespace

SpoolFolder::SpoolFolder(Loop& loop, RunId run, LogId feed) : workers_(std::in_place, loop, "spool", kThreads) {
  const std::string prefix = fmt::format("{:016x}-{}-", run, feed);
  path_ = folder_of_user() / fmt::format("{}{:x}", prefix, loop.random());
  // It takes over from one that has died. Another of the same feed may be alive.
  try {
    for (const fs::directory_entry& entry : list_entries(path_.parent_path())) {
      if (!entry.path().filename().string().starts_with(prefix) || Folder::is_locked(entry.path())) continue;
      make_private(path_.parent_path());
      if (!folder_.emplace(entry.path()).try_lock()) continue;
      path_ = entry.path();
      return;
    }
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "cannot look for samples that an earlier receiver kept: {}\n", error.what());
  }
  folder_.reset();
}

std::vector<std::string> SpoolFolder::list() {
  std::vector<std::string> names;
  if (!folder_) return names;
  for (const fs::directory_entry& entry : list_entries(path_)) names.push_back(entry.path().filename());
  return names;
}

void SpoolFolder::write_now(const std::string& name, const Buffers& bytes, std::uint64_t leaving_bytes) {
  if (const std::lock_guard lock(making_); !folder_ || !fs::exists(path_)) {
    make_private(path_.parent_path());
    folder_.emplace(path_).try_lock();
  }
  Folder folder(path_);
  const Folder::Extent all{0, bytes};
  const bool fits = folder.free_bytes() >= Buffer::total_size(bytes) + leaving_bytes + kMarginBytes;
  const DiskResult result = fits ? folder.write(name, {&all, 1}) : DiskResult::full;
  if (result == DiskResult::ok) return void(folder.evict(name, Buffer::total_size(bytes)));
  throw Failure(path_.string() + (result == DiskResult::full ? " has no room to spare" : " cannot be written"));
}

void SpoolFolder::write(const std::string& name, Buffers bytes, std::uint64_t leaving_bytes,
                        std::function<void(std::string)> done) {
  const auto work = [this, name, bytes = std::move(bytes), leaving_bytes]() -> std::string {
    try {
      return write_now(name, bytes, leaving_bytes), "";
    } catch (const std::exception& error) {
      return fmt::format("cannot keep samples beyond --hold: {}", error.what());
    }
  };
  workers_->submit(work, std::move(done));
}

void SpoolFolder::read(const std::string& name, std::function<void(Buffer)> done) {
  workers_->submit([file = path_ / name] { return read_if_possible(file); }, std::move(done));
}

void SpoolFolder::remove(const std::string& name) {
  workers_->submit([file = path_ / name] { return unlink(file.c_str()); }, [](int) {});
}

void SpoolFolder::discard() {
  workers_.reset();
  std::error_code ignored;
  if (folder_) fs::remove_all(path_, ignored);
}

}  // namespace tidelock::cli
