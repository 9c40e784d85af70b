// Ed25519 signatures and X25519 key agreement, from OpenSSL. Any 32 bytes are a secret for either.
#pragma once

#include <array>
#include <optional>

#include "core/buffer.hpp"

namespace tidelock {

using Digest = std::array<std::byte, 32>;
using Signature = std::array<std::byte, 64>;

namespace ed25519 {
Digest public_key(const Digest& secret);
Signature sign(const Digest& secret, ByteView bytes);
bool verify(const Digest& public_key, ByteView bytes, const Signature& signature);
}  // namespace ed25519

namespace x25519 {
Digest public_key(const Digest& secret);
// Nothing if `theirs` is one of the few points that would make the result guessable.
std::optional<Digest> agree(const Digest& secret, const Digest& theirs);
}  // namespace x25519

inline const unsigned char* as_uchars(const std::byte* bytes) { return reinterpret_cast<const unsigned char*>(bytes); }
inline unsigned char* as_uchars(std::byte* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

}  // namespace tidelock
