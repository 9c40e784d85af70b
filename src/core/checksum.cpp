#include "core/checksum.hpp"

#include <fmt/format.h>
#include <isa-l/crc.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>

#include "core/error.hpp"
#include "core/types.hpp"

namespace tidelock {

std::uint32_t checksum(ByteView bytes, std::uint32_t seed) {
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), 1024 * kMiB);  // ISA-L takes an int.
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    seed = crc32_iscsi(data, static_cast<int>(size), seed);
    bytes = bytes.subspan(size);
  }
  return seed;
}

std::string sha256(ByteView bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

Sha256::Sha256() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  TL_ASSERT(context_ && EVP_DigestInit(context_.get(), EVP_sha256()) == 1);
}

void Sha256::add(ByteView bytes) { TL_ASSERT(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1); }

std::string Sha256::so_far() const {
  const Sha256 copy;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  TL_ASSERT(EVP_MD_CTX_copy(copy.context_.get(), context_.get()) == 1);
  TL_ASSERT(EVP_DigestFinal(copy.context_.get(), digest.data(), nullptr) == 1);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace tidelock
