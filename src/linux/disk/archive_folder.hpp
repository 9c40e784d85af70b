// An archive's files on Linux. Processes on many machines may share one.
#pragma once

#include <filesystem>

#include "archive/files.hpp"

namespace tidelock {

class ArchiveFolder final : public archive::Files {
 public:
  explicit ArchiveFolder(std::filesystem::path path) : path_(std::move(path)) {}
  const std::filesystem::path& path() const { return path_; }

  std::optional<std::uint64_t> size(const std::string& name) const override;
  Buffer read(const std::string& name, std::uint64_t offset, std::size_t size) const override;
  // Drafts lie in the folder `unfinished`, so once that is gone, a writer that wakes up late can leave nothing behind.
  std::unique_ptr<archive::Draft> draft(const std::string& name) override;
  // To a file that is in that folder already. Neither this nor a draft follows a link within the archive.
  void append_to_unfinished(const std::string& name, const Buffer& bytes);

 private:
  std::filesystem::path path_;
};

}  // namespace tidelock
