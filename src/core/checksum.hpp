#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "core/buffer.hpp"

struct evp_md_ctx_st;

namespace tidelock {

// CRC-32C without the final inversion, so that a result can seed the next call. Guards against accidents.
std::uint32_t checksum(ByteView bytes, std::uint32_t seed = ~0U);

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
