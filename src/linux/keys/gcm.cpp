#include "linux/keys/gcm.hpp"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#ifdef TIDELOCK_IPSEC_MB
#define LINUX  // Or else the header leaves its keys unaligned.
#include <intel-ipsec-mb.h>
#endif

#include <utility>

#include "linux/keys/cluster_key.hpp"

namespace tidelock {
namespace {

const unsigned char* bytes_of(const Gcm::Nonce& nonce) { return as_uchars(std::as_bytes(std::span(nonce)).data()); }

class OpenSslGcm final : public Gcm {
 public:
  void set_key(const Digest& key) override {
    TL_ASSERT(EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, as_uchars(key.data()), nullptr, 1) == 1);
  }
  void begin(const Nonce& nonce, ByteView header, bool encrypting) override {
    TL_ASSERT(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, bytes_of(nonce), encrypting) == 1);
    transform(header, nullptr);
  }
  void transform(ByteView from, std::byte* to) override {
    int written = 0;
    TL_ASSERT(from.empty() || EVP_CipherUpdate(context_.get(), as_uchars(to), &written, as_uchars(from.data()),
                                               static_cast<int>(from.size())) == 1);
  }
  void seal(std::byte* tag) override {
    TL_ASSERT(finish() && EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
  }
  bool verify(const std::byte* tag) override {
    return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, const_cast<std::byte*>(tag)) == 1 &&
           finish();
  }

 private:
  bool finish() {
    int written = 0;
    return EVP_CipherFinal_ex(context_.get(), nullptr, &written) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

#ifdef TIDELOCK_IPSEC_MB
// Only its table of this processor's functions is used, so all threads share it. Null if the processor has no AES.
IMB_MGR* intel_functions() {
  static IMB_MGR* const functions = [] {
    IMB_MGR* manager = __builtin_cpu_supports("aes") && __builtin_cpu_supports("avx2") ? alloc_mb_mgr(0) : nullptr;
    if (manager == nullptr) return manager;
    init_mb_mgr_auto(manager, nullptr);
    if (imb_get_errno(manager) != 0) free_mb_mgr(std::exchange(manager, nullptr));
    return manager;
  }();
  return functions;
}

class IntelGcm final : public Gcm {
 public:
  explicit IntelGcm(IMB_MGR* functions) : functions_(functions) {}
  ~IntelGcm() override { OPENSSL_cleanse(&key_, sizeof key_); }

  void set_key(const Digest& key) override { IMB_AES256_GCM_PRE(functions_, key.data(), &key_); }
  void begin(const Nonce& nonce, ByteView header, bool encrypting) override {
    update_ = encrypting ? functions_->gcm256_enc_update : functions_->gcm256_dec_update;
    IMB_AES256_GCM_INIT(functions_, &key_, &context_, bytes_of(nonce), as_uchars(header.data()), header.size());
  }
  void transform(ByteView from, std::byte* to) override {
    if (!from.empty()) update_(&key_, &context_, as_uchars(to), as_uchars(from.data()), from.size());
  }
  void seal(std::byte* tag) override {
    IMB_AES256_GCM_ENC_FINALIZE(functions_, &key_, &context_, as_uchars(tag), kTagBytes);
  }
  bool verify(const std::byte* tag) override {
    std::array<unsigned char, kTagBytes> right{};
    IMB_AES256_GCM_DEC_FINALIZE(functions_, &key_, &context_, right.data(), kTagBytes);
    return CRYPTO_memcmp(right.data(), tag, kTagBytes) == 0;
  }

 private:
  static_assert(alignof(gcm_key_data) == 64);
  gcm_key_data key_{};
  gcm_context_data context_{};
  IMB_MGR* functions_;
  aes_gcm_enc_dec_update_t update_ = nullptr;
};
#endif

}  // namespace

std::unique_ptr<Gcm> Gcm::portable() { return std::make_unique<OpenSslGcm>(); }

std::unique_ptr<Gcm> Gcm::fastest() {
#ifdef TIDELOCK_IPSEC_MB
  if (IMB_MGR* functions = intel_functions()) return std::make_unique<IntelGcm>(functions);
#endif
  return portable();
}

}  // namespace tidelock
