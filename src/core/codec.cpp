#include "core/codec.hpp"

namespace tidelock {

namespace {

constexpr std::size_t kMaxDepth = 16;
constexpr std::size_t kShortBytes = 128;
constexpr std::size_t kSmallZoneBytes = 768;

// The library makes room for a list before it has seen the items. Each item takes a byte at least, so all the lists
// together may claim no more than there are bytes.
class Builder : public msgpack::v2::detail::create_object_visitor {
 public:
  Builder(msgpack::zone& zone, std::size_t size)
      : create_object_visitor(nullptr, nullptr, {size, size, size, size, size, kMaxDepth}), items_left_(size) {
    set_zone(zone);
  }
  bool start_array(std::uint32_t size) { return claim(size) && create_object_visitor::start_array(size); }
  bool start_map(std::uint32_t size) { return claim(std::size_t{2} * size) && create_object_visitor::start_map(size); }

 private:
  bool claim(std::size_t items) {
    if (items > items_left_) return false;
    items_left_ -= items;
    return true;
  }

  std::size_t items_left_;
};

}  // namespace

msgpack::object_handle unpack(const Buffer& bytes) {
  // Most messages have a few fields, and a small block is much cheaper to get than the library's usual one.
  auto zone = std::make_unique<msgpack::zone>(bytes.size() <= kShortBytes ? kSmallZoneBytes : MSGPACK_ZONE_CHUNK_SIZE);
  Builder builder(*zone, bytes.size());
  try {
    well_formed(msgpack::parse(bytes.text().data(), bytes.size(), builder), "not MessagePack");
  } catch (const msgpack::unpack_error&) {
    throw Malformed("not MessagePack");
  }
  return {builder.data(), std::move(zone)};
}

}  // namespace tidelock
