// The secret that a cluster's members share. Any file of 32 bytes or more is a full key. The lesser keys are derived
// from it one way, so every agent can check all kinds and no list of users has to be kept anywhere.
#pragma once

#include <filesystem>

#include "linux/keys/public_key.hpp"

namespace tidelock {

// HMAC-SHA-256. A result for one purpose is worthless for any other.
Digest hmac(ByteView key, std::string_view purpose, ByteView bytes);
Digest random_digest();
bool equal_in_constant_time(const Digest& a, const Digest& b);

// The content of a file that holds a new full key.
std::string new_key_file();

// The handshake has these numbers. An astronomer may read, and add pins.
enum class Rights : std::uint8_t { reader, full, astronomer };

class ClusterKey {
 public:
  // Both throw BadInput.
  static ClusterKey load(const std::filesystem::path& path);
  static ClusterKey parse(std::string_view content);

  Rights rights() const { return rights_; }
  bool may_write() const { return rights_ == Rights::full; }
  // Any key but the full one stays as it is.
  ClusterKey lowered_to(Rights rights) const;
  ClusterKey read_only() const { return lowered_to(Rights::reader); }
  // The content of a file that loads as lowered_to(rights). Throws BadInput if this key cannot give those.
  std::string file_for(Rights rights) const;
  std::string read_only_file() const { return file_for(Rights::reader); }

  // Whoever can check one of these can also make it.
  Digest sign(std::string_view purpose, ByteView bytes) const;
  // Only the full key can certify, and all kinds can check.
  Signature certify(std::string_view purpose, ByteView bytes) const;
  bool is_certified(std::string_view purpose, ByteView bytes, const Signature& signature) const;

 private:
  ClusterKey(const Digest& secret, const Digest& public_key, Rights rights)
      : secret_(secret), public_key_(public_key), rights_(rights) {}

  Digest secret_;
  Digest public_key_;
  Rights rights_;
};

}  // namespace tidelock
