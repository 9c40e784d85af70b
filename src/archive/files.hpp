// An archive's folder, as this layer is handed it. The calls block, and throw Failure. Any thread may read.
#pragma once

#include <optional>
#include <string>

#include "core/buffer.hpp"

namespace tidelock::archive {

class Files {
 public:
  virtual ~Files() = default;

  virtual std::optional<std::uint64_t> size(const std::string& path) const = 0;
  // Gives fewer bytes if the file is shorter.
  virtual Buffer read(const std::string& path, std::uint64_t offset, std::size_t size) const = 0;

  virtual void append(const std::string& path, const Buffer& bytes) = 0;
  // Makes all that was appended durable, and only then replaces this file.
  virtual void commit(const std::string& path, const Buffer& bytes) = 0;
};

}  // namespace tidelock::archive
