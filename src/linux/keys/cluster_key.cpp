#include "linux/keys/cluster_key.hpp"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <sys/random.h>

#include <charconv>
#include <fstream>

#include "core/types.hpp"
#include "linux/os/fd.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kMinKeyBytes = 32;
constexpr std::size_t kMaxKeyBytes = kMiB;  // The rest is ignored, so that a device cannot be read for ever.
constexpr std::string_view kReadOnlyPrefix = "tidelock-read-only-key:";
constexpr std::string_view kAstronomersPrefix = "tidelock-astronomers-key:";

std::string_view prefix_of(Rights rights) { return rights == Rights::reader ? kReadOnlyPrefix : kAstronomersPrefix; }

std::string labelled(std::string_view purpose, ByteView bytes) {
  return std::string(purpose).append(1, '\0').append(Buffer(nullptr, bytes).text());
}

Digest signing_secret(const Digest& secret) { return hmac(secret, "signing key", {}); }

Digest take_hex(std::string_view& hex) {
  Digest digest{};
  for (std::byte& byte : digest) {
    std::uint8_t value = 0;
    if (hex.size() < 2 || std::from_chars(hex.data(), hex.data() + 2, value, 16).ptr != hex.data() + 2) {
      throw BadInput("the key is damaged; make another with `tidelock key read-only`, or `key astronomers`");
    }
    byte = std::byte{value};
    hex.remove_prefix(2);
  }
  return digest;
}

}  // namespace

Digest hmac(ByteView key, std::string_view purpose, ByteView bytes) {
  const std::string text = labelled(purpose, bytes);
  Digest digest{};
  TL_ASSERT(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                 reinterpret_cast<const unsigned char*>(text.data()), text.size(),
                 reinterpret_cast<unsigned char*>(digest.data()), nullptr));
  return digest;
}

Digest random_digest() {
  Digest digest{};
  or_fail(getentropy(digest.data(), digest.size()), "get random bytes");
  return digest;
}

bool equal_in_constant_time(const Digest& a, const Digest& b) {
  return CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

std::string new_key_file() { return fmt::format("{:02x}\n", fmt::join(random_digest(), "")); }

ClusterKey ClusterKey::load(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string content;
  for (char next = 0; content.size() < kMaxKeyBytes && file.get(next);) content.push_back(next);
  if (!file && !file.eof()) throw BadInput(fmt::format("{}: cannot read the key: {}", path.string(), error_text()));
  try {
    return parse(content);
  } catch (const BadInput& error) {
    throw BadInput(fmt::format("{}: {}", path.string(), error.what()));
  }
}

ClusterKey ClusterKey::parse(std::string_view content) {
  for (const Rights rights : {Rights::reader, Rights::astronomer}) {
    if (!content.starts_with(prefix_of(rights))) continue;
    content.remove_prefix(prefix_of(rights).size());
    return {take_hex(content), take_hex(content), rights};
  }
  if (content.size() < kMinKeyBytes) {
    throw BadInput(fmt::format("a key needs {} bytes or more, and this has {}; make one with `tidelock key new`",
                               kMinKeyBytes, content.size()));
  }
  const Digest secret = hmac(std::as_bytes(std::span(content)), "full key", {});
  return {secret, ed25519::public_key(signing_secret(secret)), Rights::full};
}

ClusterKey ClusterKey::lowered_to(Rights rights) const {
  if (!may_write() || rights == Rights::full) return *this;
  return {sign(rights == Rights::reader ? "read-only key" : "astronomers' key", {}), public_key_, rights};
}

std::string ClusterKey::file_for(Rights rights) const {
  TL_ASSERT(rights != Rights::full);
  const ClusterKey key = lowered_to(rights);
  if (key.rights_ != rights) throw BadInput("only the cluster's full key can make a key of another kind");
  return fmt::format("{}{:02x}{:02x}\n", prefix_of(rights), fmt::join(key.secret_, ""), fmt::join(public_key_, ""));
}

Digest ClusterKey::sign(std::string_view purpose, ByteView bytes) const { return hmac(secret_, purpose, bytes); }

Signature ClusterKey::certify(std::string_view purpose, ByteView bytes) const {
  TL_ASSERT(may_write());
  return ed25519::sign(signing_secret(secret_), Buffer(labelled(purpose, bytes)).view());
}

bool ClusterKey::is_certified(std::string_view purpose, ByteView bytes, const Signature& signature) const {
  return ed25519::verify(public_key_, Buffer(labelled(purpose, bytes)).view(), signature);
}

}  // namespace tidelock
