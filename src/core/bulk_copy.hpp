// Copies frames to memory that has not been touched for long, and that this thread will not read. An ordinary store
// first fetches the line that it overwrites, which halves the speed. See journal/frames/passes-over-memory.md.
#pragma once

#include "core/buffer.hpp"

namespace tidelock {

// Other threads may be told of the bytes only after it has been destroyed.
class BulkCopy {
 public:
  // `total_bytes` is of all its copies together. A few are copied in the ordinary way.
  explicit BulkCopy(std::size_t total_bytes);
  ~BulkCopy();
  BulkCopy(const BulkCopy&) = delete;
  BulkCopy& operator=(const BulkCopy&) = delete;

  // Returns the end of the copy. `next` is where the following one will come from, if that is known.
  std::byte* operator()(ByteView from, std::byte* to, const std::byte* next = nullptr) const;
  std::byte* operator()(std::span<const Buffer> parts, std::byte* to) const;

 private:
  bool bypasses_cache_;
};

}  // namespace tidelock
