// Bytes that nobody changes any more, so that a socket, a disk and a queue can all hold them without a copy.
#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/error.hpp"

namespace tidelock {

using ByteView = std::span<const std::byte>;

// Returns the end of the copy. GCC 12 makes a loop over single bytes of std::ranges::copy.
inline std::byte* copy_bytes(ByteView from, std::byte* to) { return std::copy_n(from.data(), from.size(), to); }

class Buffer {
 public:
  Buffer() = default;
  // `owner` keeps `bytes` alive.
  Buffer(std::shared_ptr<const void> owner, ByteView bytes) : owner_(std::move(owner)), bytes_(bytes) {}
  explicit Buffer(std::string text) {
    auto owner = std::make_shared<const std::string>(std::move(text));
    bytes_ = std::as_bytes(std::span(*owner));
    owner_ = std::move(owner);
  }

  // `fill` is handed the uninitialised bytes, and writes all of them.
  template <class Fill>
  static Buffer build(std::size_t size, Fill fill) {
    const std::shared_ptr<std::byte[]> memory(new std::byte[size]);
    fill(std::span(memory.get(), size));
    return {memory, {memory.get(), size}};
  }
  static Buffer copy_of(ByteView bytes) {
    return build(bytes.size(), [&](std::span<std::byte> to) { copy_bytes(bytes, to.data()); });
  }
  static Buffer join(std::span<const Buffer> parts) {
    if (parts.size() == 1) return parts[0];
    return build(total_size(parts), [&](std::span<std::byte> to) {
      std::byte* next = to.data();
      for (const Buffer& part : parts) next = copy_bytes(part.view(), next);
    });
  }
  // At most `count` bytes of them all, from `offset` on.
  static std::vector<Buffer> slice_of(std::span<const Buffer> parts, std::size_t offset, std::size_t count = SIZE_MAX) {
    std::vector<Buffer> slices;
    for (const Buffer& part : parts) {
      if (count == 0) break;
      if (offset < part.size()) count -= slices.emplace_back(part.slice(offset, count)).size();
      offset -= std::min(offset, part.size());
    }
    return slices;
  }
  static std::size_t total_size(std::span<const Buffer> parts) {
    std::size_t size = 0;
    for (const Buffer& part : parts) size += part.size();
    return size;
  }

  const std::byte* data() const { return bytes_.data(); }
  std::size_t size() const { return bytes_.size(); }
  bool empty() const { return bytes_.empty(); }
  ByteView view() const { return bytes_; }
  std::string_view text() const { return {reinterpret_cast<const char*>(data()), size()}; }

  // At most `count` bytes from `offset` on.
  Buffer slice(std::size_t offset, std::size_t count = SIZE_MAX) const {
    TL_ASSERT(offset <= size());
    return {owner_, bytes_.subspan(offset, std::min(count, size() - offset))};
  }

  bool operator==(const Buffer& other) const { return text() == other.text(); }

 private:
  std::shared_ptr<const void> owner_;
  ByteView bytes_;
};

using Buffers = std::vector<Buffer>;

}  // namespace tidelock
