#include "core/codec.hpp"

namespace tidelock {

msgpack::object_handle unpack(const Buffer& bytes) {
  constexpr std::size_t kMaxDepth = 16;
  const std::size_t size = bytes.size();  // No honest count exceeds it.
  const msgpack::unpack_limit limit(size, size, size, size, size, kMaxDepth);
  try {
    return msgpack::unpack(bytes.text().data(), size, nullptr, nullptr, limit);
  } catch (const msgpack::unpack_error& error) {
    throw Malformed(error.what());
  }
}

}  // namespace tidelock
