#pragma once

#include <cstdint>
#include <string>

#include "core/buffer.hpp"

namespace tidelock {

// CRC-32C without the final inversion, so that a result can seed the next call. Guards against accidents.
std::uint32_t checksum(ByteView bytes, std::uint32_t seed = ~0U);

// SHA-256 in hexadecimal. Names content.
std::string sha256(ByteView bytes);

}  // namespace tidelock
