// AES-256-GCM for one direction of one connection. The nonce is the count of messages so far, so one that is dropped,
// repeated or moved fails just as one that is altered does.
#pragma once

#include "linux/keys/gcm.hpp"

namespace tidelock {

struct SessionKeys {
  Digest sending;
  Digest receiving;
};

class Cipher {
 public:
  static constexpr std::size_t kTagBytes = Gcm::kTagBytes;

  // A connection can carry terabytes in a night, so both ends move to a new key after every `bytes_per_key`.
  explicit Cipher(const Digest& key, std::uint64_t bytes_per_key = 16 * kKiB * kMiB,
                  std::unique_ptr<Gcm> gcm = Gcm::fastest());

  // `to` gets the parts, encrypted, and then a tag that also covers `header`.
  void encrypt(ByteView header, const Buffers& parts, std::span<std::byte> to);
  // In place. False if they are not what the other end sent next.
  bool decrypt(ByteView header, std::span<std::byte> bytes_and_tag);

 private:
  void begin(ByteView header, std::size_t size, bool encrypting);

  std::unique_ptr<Gcm> gcm_;
  Digest key_;
  std::uint64_t bytes_per_key_;
  std::uint64_t bytes_left_ = 0;
  std::uint64_t messages_ = 0;
};

}  // namespace tidelock
