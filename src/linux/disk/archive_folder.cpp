#include "linux/disk/archive_folder.hpp"

#include <fmt/format.h>

#include "archive/manifest.hpp"
#include "linux/disk/file_io.hpp"
#include "linux/disk/folder.hpp"
#include "linux/keys/cluster_key.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void fail(std::string_view action, const fs::path& path) {
  const std::string reason = error_text();
  throw Failure(fmt::format("cannot {} {}: {}", action, path.string(), reason));
}

class FileDraft final : public archive::Draft {
 public:
  FileDraft(fs::path folder, std::string name)
      : folder_(std::move(folder)),
        name_(std::move(name)),
        draft_(folder_ / archive::kUnfinishedPath / fmt::format("{:02x}.draft", fmt::join(random_digest(), ""))),
        file_(open(draft_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666)) {
    if (!file_) fail("write", folder_ / name_);
  }
  ~FileDraft() override {
    if (file_) unlink(draft_.c_str());
  }

  // The disk starts on the bytes at once. Otherwise they would all wait for the sync, and hold up those of the logs.
  void append(const Buffer& bytes) override {
    if (!write_all(file_, size_, {bytes})) fail("write", folder_ / name_);
    sync_file_range(file_.get(), static_cast<off_t>(size_), static_cast<off_t>(bytes.size()), SYNC_FILE_RANGE_WRITE);
    size_ += bytes.size();
  }

  void commit() override {
    const fs::path path = folder_ / name_;
    if (fdatasync(file_.get()) < 0) fail("sync", path);
    std::error_code ignored;
    create_directories(path.parent_path(), ignored);
    if (rename(draft_.c_str(), path.c_str()) < 0) fail("write", path);
    file_ = {};
    if (!Folder(folder_).sync(name_)) fail("sync", path);
  }

 private:
  fs::path folder_;
  std::string name_;
  fs::path draft_;
  Fd file_;
  std::uint64_t size_ = 0;
};

}  // namespace

std::optional<std::uint64_t> ArchiveFolder::size(const std::string& name) const {
  std::error_code error;
  const std::uint64_t size = file_size(path_ / name, error);
  return error ? std::nullopt : std::optional(size);
}

Buffer ArchiveFolder::read(const std::string& name, std::uint64_t offset, std::size_t size) const {
  if (!this->size(name)) return {};  // Nor is a stranger's pipe or device opened.
  const Fd file(open((path_ / name).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno != ENOENT) fail("read", path_ / name);
  return file ? read_up_to(file, offset, size, 0) : Buffer();
}

std::unique_ptr<archive::Draft> ArchiveFolder::draft(const std::string& name) {
  // The names of logs and of code come from the cluster.
  if (!archive::stays_inside(name)) throw BadInput("the run names a file outside the archive: " + name);
  return std::make_unique<FileDraft>(path_, name);
}

}  // namespace tidelock
