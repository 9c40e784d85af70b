// AES-256-GCM, from either of two libraries, which give the same bytes. With vector AES instructions, Intel's is three
// times as fast as OpenSSL 3.0. See journal/frames/cost-of-a-byte.md.
#pragma once

#include "core/types.hpp"
#include "linux/keys/public_key.hpp"

namespace tidelock {

// A message is begin(), any number of transform(), and then seal() if it is being encrypted, or else verify().
class Gcm {
 public:
  using Nonce = std::array<std::uint64_t, 2>;  // The first 12 bytes count.
  static constexpr std::size_t kTagBytes = 16;

  static std::unique_ptr<Gcm> fastest();
  static std::unique_ptr<Gcm> portable();

  virtual ~Gcm() = default;
  virtual void set_key(const Digest& key) = 0;
  // `header` is only authenticated.
  virtual void begin(const Nonce& nonce, ByteView header, bool encrypting) = 0;
  // `to` may be where `from` is.
  virtual void transform(ByteView from, std::byte* to) = 0;
  virtual void seal(std::byte* tag) = 0;
  virtual bool verify(const std::byte* tag) = 0;
};

}  // namespace tidelock
