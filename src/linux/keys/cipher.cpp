#include "linux/keys/cipher.hpp"

#include <openssl/evp.h>

#include "linux/keys/cluster_key.hpp"

namespace tidelock {

Cipher::Cipher(const Digest& key, std::uint64_t bytes_per_key)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free), key_(key), bytes_per_key_(bytes_per_key) {}

void Cipher::encrypt(ByteView header, const Buffers& parts, std::span<std::byte> to) {
  begin(header, to.size(), true);
  for (const Buffer& part : parts) {
    transform(part.view(), to.data());
    to = to.subspan(part.size());
  }
  TL_ASSERT(finish() && EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, to.data()) == 1);
}

bool Cipher::decrypt(ByteView header, std::span<std::byte> bytes_and_tag) {
  begin(header, bytes_and_tag.size(), false);
  transform(bytes_and_tag.first(bytes_and_tag.size() - kTagBytes), bytes_and_tag.data());
  std::byte* tag = bytes_and_tag.last(kTagBytes).data();
  return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1 && finish();
}

void Cipher::begin(ByteView header, std::size_t size, bool encrypting) {
  if (bytes_left_ == 0) {
    key_ = hmac(key_, "next key", {});
    bytes_left_ = bytes_per_key_;
    TL_ASSERT(EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, as_uchars(key_.data()), nullptr,
                                encrypting) == 1);
  }
  bytes_left_ -= std::min<std::uint64_t>(bytes_left_, size);
  const std::array<std::uint64_t, 2> nonce{++messages_, 0};  // GCM takes the first 12 bytes.
  TL_ASSERT(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr,
                              as_uchars(std::as_bytes(std::span(nonce)).data()), encrypting) == 1);
  transform(header, nullptr);
}

// With no `to`, the bytes are only authenticated.
void Cipher::transform(ByteView from, std::byte* to) {
  int written = 0;
  TL_ASSERT(from.empty() || EVP_CipherUpdate(context_.get(), as_uchars(to), &written, as_uchars(from.data()),
                                             static_cast<int>(from.size())) == 1);
}

bool Cipher::finish() {
  int written = 0;
  return EVP_CipherFinal_ex(context_.get(), nullptr, &written) == 1;
}

}  // namespace tidelock
