#include "core/checksum.hpp"

#include <fmt/format.h>
#include <isa-l/crc.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <cstring>

#include "core/error.hpp"
#include "core/types.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kLanes = 8;  // Enough to hide the instruction's latency where three can start in a cycle.

template <class Word>
Word load(const std::byte* bytes) {
  Word word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

// For each call ISA-L takes as long as for a thousand bytes, and a shard of a frame is often shorter than that.
[[gnu::target("sse4.2")]] void extend_in_lanes(std::uint32_t* sums, const std::byte* bytes, std::size_t size,
                                               std::size_t stride) {
  std::array<std::uint64_t, kLanes> lanes{};
  std::copy_n(sums, kLanes, lanes.begin());
  for (; size >= 8; size -= 8, bytes += 8) {
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kLanes; ++i)
      lanes[i] = __builtin_ia32_crc32di(lanes[i], load<std::uint64_t>(bytes + i * stride));
  }
#pragma GCC unroll 8
  for (std::size_t i = 0; i < kLanes; ++i)
    sums[i] = size == 0 ? lanes[i] : __builtin_ia32_crc32si(lanes[i], load<std::uint32_t>(bytes + i * stride));
}

}  // namespace

std::uint32_t checksum(ByteView bytes, std::uint32_t seed) {
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), 1024 * kMiB);  // ISA-L takes an int.
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    seed = crc32_iscsi(data, static_cast<int>(size), seed);
    bytes = bytes.subspan(size);
  }
  return seed;
}

void extend_checksums(std::span<std::uint32_t> sums, const std::byte* bytes, std::size_t size, std::size_t stride) {
  std::size_t i = 0;
  // With vectors of 512 bits, ISA-L is twice as fast on a whole frame.
  const bool is_long = size >= 2 * kKiB && __builtin_cpu_supports("vpclmulqdq") && __builtin_cpu_supports("avx512f");
  if (!is_long && size % 4 == 0 && __builtin_cpu_supports("sse4.2")) {
    for (; i + kLanes <= sums.size(); i += kLanes) extend_in_lanes(&sums[i], bytes + i * stride, size, stride);
  }
  for (; i < sums.size(); ++i) sums[i] = checksum({bytes + i * stride, size}, sums[i]);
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
