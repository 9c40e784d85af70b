// The secret that a cluster's members share. Any file of 32 bytes or more is a full key. A read-only key is derived
// from it one way, so every agent can check both kinds and no list of users has to be kept anywhere.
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

class ClusterKey {
 public:
  // Both throw BadInput.
  static ClusterKey load(const std::filesystem::path& path);
  static ClusterKey parse(std::string_view content);

  bool may_write() const { return may_write_; }
  ClusterKey read_only() const;
  // The content of a file that loads as read_only().
  std::string read_only_file() const;

  // Whoever can check one of these can also make it.
  Digest sign(std::string_view purpose, ByteView bytes) const;
  // Only the full key can certify, and both kinds can check.
  Signature certify(std::string_view purpose, ByteView bytes) const;
  bool is_certified(std::string_view purpose, ByteView bytes, const Signature& signature) const;

 private:
  ClusterKey(const Digest& secret, const Digest& public_key, bool may_write)
      : secret_(secret), public_key_(public_key), may_write_(may_write) {}

  Digest secret_;
  Digest public_key_;
  bool may_write_;
};

}  // namespace tidelock
