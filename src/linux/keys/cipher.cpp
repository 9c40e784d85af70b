#include "linux/keys/cipher.hpp"

#include "linux/keys/cluster_key.hpp"

namespace tidelock {

Cipher::Cipher(const Digest& key, std::uint64_t bytes_per_key, std::unique_ptr<Gcm> gcm)
    : gcm_(std::move(gcm)), key_(key), bytes_per_key_(bytes_per_key) {}

void Cipher::encrypt(ByteView header, const Buffers& parts, std::span<std::byte> to) {
  begin(header, to.size(), true);
  for (const Buffer& part : parts) {
    gcm_->transform(part.view(), to.data());
    to = to.subspan(part.size());
  }
  gcm_->seal(to.data());
}

bool Cipher::decrypt(ByteView header, std::span<std::byte> bytes_and_tag) {
  begin(header, bytes_and_tag.size(), false);
  gcm_->transform(bytes_and_tag.first(bytes_and_tag.size() - kTagBytes), bytes_and_tag.data());
  return gcm_->verify(bytes_and_tag.last(kTagBytes).data());
}

void Cipher::begin(ByteView header, std::size_t size, bool encrypting) {
  if (bytes_left_ == 0) {
    key_ = hmac(key_, "next key", {});
    bytes_left_ = bytes_per_key_;
    gcm_->set_key(key_);
  }
  bytes_left_ -= std::min<std::uint64_t>(bytes_left_, size);
  gcm_->begin({++messages_, 0}, header, encrypting);
}

}  // namespace tidelock
