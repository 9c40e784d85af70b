#include "linux/disk/archive_folder.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include "archive/manifest.hpp"
#include "linux/disk/file_io.hpp"
#include "linux/keys/cluster_key.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void fail(std::string_view action, const fs::path& path) {
  const std::string reason = error_text();
  throw Failure(fmt::format("cannot {} {}: {}", action, path.string(), reason));
}

constexpr int kAsFolder = O_RDONLY | O_DIRECTORY | O_CLOEXEC;

// Other users may write in an unfinished archive, and a link of theirs could lead anywhere.
Fd open_within(const Fd& folder, const fs::path& name, const fs::path& to_write) {
  Fd within(openat(folder.get(), name.c_str(), kAsFolder | O_NOFOLLOW));
  if (!within && (errno == ENOTDIR || errno == ELOOP)) {
    throw Failure(fmt::format("cannot write {}: {} is a link or a file, where the archive needs a folder",
                              to_write.string(), name.string()));
  }
  if (!within) fail("write", to_write);
  return within;
}

Fd open_archive(const fs::path& folder, const fs::path& to_write) {
  Fd root(open(folder.c_str(), kAsFolder));
  if (!root) fail("write", to_write);
  return root;
}

class FileDraft final : public archive::Draft {
 public:
  FileDraft(fs::path folder, std::string name)
      : folder_(std::move(folder)),
        name_(std::move(name)),
        root_(open_archive(folder_, folder_ / name_)),
        drafts_(open_within(root_, archive::kUnfinishedPath, folder_ / name_)),
        draft_(fmt::format("{:02x}.draft", fmt::join(random_digest(), ""))),
        file_(openat(drafts_.get(), draft_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666)) {
    if (!file_) fail("write", folder_ / name_);
  }
  ~FileDraft() override {
    if (file_) unlinkat(drafts_.get(), draft_.c_str(), 0);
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
    std::vector<Fd> folders;
    folders.push_back(std::move(root_));
    for (const fs::path& step : fs::path(name_).parent_path()) {
      if (mkdirat(folders.back().get(), step.c_str(), 0777) < 0 && errno != EEXIST) fail("write", path);
      folders.push_back(open_within(folders.back(), step, path));
    }
    if (renameat(drafts_.get(), draft_.c_str(), folders.back().get(), path.filename().c_str()) < 0) fail("write", path);
    file_ = {};
    for (const Fd& folder : folders) {
      if (fsync(folder.get()) < 0) fail("sync", path);
    }
  }

 private:
  fs::path folder_;
  std::string name_;
  Fd root_;
  Fd drafts_;
  std::string draft_;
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

void ArchiveFolder::append_to_unfinished(const std::string& name, const Buffer& bytes) {
  const fs::path path = path_ / archive::kUnfinishedPath / name;
  const Fd folder = open_within(open_archive(path_, path), archive::kUnfinishedPath, path);
  const Fd file(openat(folder.get(), name.c_str(), O_WRONLY | O_APPEND | O_NOFOLLOW | O_CLOEXEC));
  if (!file) fail("write", path);
  write_fully(file.get(), bytes.view());
}

std::unique_ptr<archive::Draft> ArchiveFolder::draft(const std::string& name) {
  // The names of logs and of code come from the cluster.
  if (!archive::stays_inside(name)) throw BadInput("the run names a file outside the archive: " + name);
  return std::make_unique<FileDraft>(path_, name);
}

}  // namespace tidelock
