#include "linux/keys/public_key.hpp"

#include <openssl/evp.h>

namespace tidelock {
namespace {

template <class T>
auto owned(T* pointer, void (*release)(T*)) {
  TL_ASSERT(pointer != nullptr);
  return std::unique_ptr<T, void (*)(T*)>(pointer, release);
}

auto load_secret(int type, const Digest& bytes) {
  return owned(EVP_PKEY_new_raw_private_key(type, nullptr, as_uchars(bytes.data()), bytes.size()), EVP_PKEY_free);
}

auto load_public(int type, const Digest& bytes) {
  return owned(EVP_PKEY_new_raw_public_key(type, nullptr, as_uchars(bytes.data()), bytes.size()), EVP_PKEY_free);
}

Digest public_half(int type, const Digest& secret) {
  Digest bytes{};
  std::size_t size = bytes.size();
  TL_ASSERT(EVP_PKEY_get_raw_public_key(load_secret(type, secret).get(), as_uchars(bytes.data()), &size) == 1);
  return bytes;
}

}  // namespace

Digest ed25519::public_key(const Digest& secret) { return public_half(EVP_PKEY_ED25519, secret); }

Signature ed25519::sign(const Digest& secret, ByteView bytes) {
  const auto key = load_secret(EVP_PKEY_ED25519, secret);
  const auto context = owned(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  Signature signature{};
  std::size_t size = signature.size();
  TL_ASSERT(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1);
  TL_ASSERT(EVP_DigestSign(context.get(), as_uchars(signature.data()), &size, as_uchars(bytes.data()), bytes.size()) ==
            1);
  return signature;
}

bool ed25519::verify(const Digest& public_key, ByteView bytes, const Signature& signature) {
  const auto key = load_public(EVP_PKEY_ED25519, public_key);
  const auto context = owned(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  return EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
         EVP_DigestVerify(context.get(), as_uchars(signature.data()), signature.size(), as_uchars(bytes.data()),
                          bytes.size()) == 1;
}

Digest x25519::public_key(const Digest& secret) { return public_half(EVP_PKEY_X25519, secret); }

std::optional<Digest> x25519::agree(const Digest& secret, const Digest& theirs) {
  const auto key = load_secret(EVP_PKEY_X25519, secret);
  const auto context = owned(EVP_PKEY_CTX_new(key.get(), nullptr), EVP_PKEY_CTX_free);
  Digest shared{};
  std::size_t size = shared.size();
  const bool agreed = EVP_PKEY_derive_init(context.get()) == 1 &&
                      EVP_PKEY_derive_set_peer(context.get(), load_public(EVP_PKEY_X25519, theirs).get()) == 1 &&
                      EVP_PKEY_derive(context.get(), as_uchars(shared.data()), &size) == 1;
  return agreed ? std::optional(shared) : std::nullopt;
}

}  // namespace tidelock
