#include "core/codec.hpp"

namespace tidelock {

namespace {

constexpr std::size_t kMaxDepth = 16;
constexpr std::size_t kShortBytes = 128;
constexpr std::size_t kSmallZoneBytes = 768;

struct DepthCheck : msgpack::null_visitor {
  bool start_array(std::uint32_t /*size*/) { return ++depth <= kMaxDepth; }
  bool start_map(std::uint32_t size) { return start_array(size); }
  bool end_array() { return --depth, true; }
  bool end_map() { return end_array(); }
  std::size_t depth = 0;
};

}  // namespace

msgpack::object_handle unpack(const Buffer& bytes) {
  const std::size_t size = bytes.size();  // No honest count exceeds it.
  const msgpack::unpack_limit limit(size, size, size, size, size, kMaxDepth);
  try {
    // Unpacking makes room for a list before it has seen the items, so first see that they are all there.
    if (DepthCheck check; !msgpack::parse(bytes.text().data(), size, check)) throw Malformed("not MessagePack");
    // Most messages have a few fields, and a small block is much cheaper to get than the library's usual one.
    auto zone = std::make_unique<msgpack::zone>(size <= kShortBytes ? kSmallZoneBytes : MSGPACK_ZONE_CHUNK_SIZE);
    const msgpack::object object = msgpack::unpack(*zone, bytes.text().data(), size, nullptr, nullptr, limit);
    return {object, std::move(zone)};
  } catch (const msgpack::unpack_error& error) {
    throw Malformed(error.what());
  }
}

}  // namespace tidelock
