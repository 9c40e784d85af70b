#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "core/buffer.hpp"

struct evp_md_ctx_st;

namespace tidelock {

// CRC-32C without the final inversion, so that a result can seed the next call. Guards against accidents.
std::uint32_t checksum(ByteView bytes, std::uint32_t seed = ~0U);

// Takes each of `sums` on over `size` bytes, which are `stride` after the last one's. Faster than one at a time.
void extend_checksums(std::span<std::uint32_t> sums, const std::byte* bytes, std::size_t size, std::size_t stride);

// SHA-256 in hexadecimal. Names content.
std::string sha256(ByteView bytes);

// The same, of bytes that come a piece at a time.
class Sha256 {
 public:
  Sha256();
  void add(ByteView bytes);
  std::string so_far() const;

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

}  // namespace tidelock
