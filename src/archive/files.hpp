// An archive's folder, as this layer is handed it. The calls block, and throw Failure. Any thread may read.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "core/buffer.hpp"

namespace tidelock::archive {

// A file that takes its name only once it is whole and durable. So any number of processes may write the same one.
class Draft {
 public:
  virtual ~Draft() = default;
  virtual void append(const Buffer& bytes) = 0;
  virtual void commit() = 0;
};

class Files {
 public:
  virtual ~Files() = default;

  virtual std::optional<std::uint64_t> size(const std::string& path) const = 0;
  // Gives fewer bytes if the file is shorter, and none if it is missing.
  virtual Buffer read(const std::string& path, std::uint64_t offset, std::size_t size) const = 0;

  virtual std::unique_ptr<Draft> draft(const std::string& path) = 0;
  void write(const std::string& path, const Buffer& bytes) {
    const auto file = draft(path);
    file->append(bytes);
    file->commit();
  }
};

}  // namespace tidelock::archive
