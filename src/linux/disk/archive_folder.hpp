// An archive's files on Linux.
#pragma once

#include <fcntl.h>

#include <set>

#include "archive/files.hpp"
#include "linux/disk/file_io.hpp"
#include "linux/disk/folder.hpp"

namespace tidelock {

class ArchiveFolder final : public archive::Files {
 public:
  explicit ArchiveFolder(std::filesystem::path path) : path_(std::move(path)) {}

  std::optional<std::uint64_t> size(const std::string& name) const override {
    std::error_code error;
    const std::uint64_t size = file_size(path_ / name, error);
    return error ? std::nullopt : std::optional(size);
  }

  Buffer read(const std::string& name, std::uint64_t offset, std::size_t size) const override {
    const Fd file(open((path_ / name).c_str(), O_RDONLY | O_CLOEXEC));
    if (!file && errno != ENOENT) fail("read", name);
    return file ? read_up_to(file, offset, size, 0) : Buffer();
  }

  void append(const std::string& name, const Buffer& bytes) override {
    if (unsynced_.insert(name).second) create_directories((path_ / name).parent_path());
    const Fd file(open((path_ / name).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
    if (!file || !write_all(file, size(name).value_or(0), {bytes})) fail("write", name);
  }

  void commit(const std::string& name, const Buffer& bytes) override {
    Folder folder(path_);
    for (const std::string& written : std::exchange(unsynced_, {})) {
      if (!folder.sync(written)) fail("sync", written);
    }
    if (folder.replace(name, {bytes}) != DiskResult::ok) fail("write", name);
  }

 private:
  [[noreturn]] void fail(const std::string& action, const std::string& name) const {
    const std::string reason = error_text();
    throw Failure("cannot " + action + " " + (path_ / name).string() + ": " + reason);
  }

  std::filesystem::path path_;
  std::set<std::string> unsynced_;
};

}  // namespace tidelock
