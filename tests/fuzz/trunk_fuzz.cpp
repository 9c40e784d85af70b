// Whatever frames and credits arrive, a ring never holds more than its bound, and its counters never go back.
#include "link/trunk.hpp"

#include "draw.hpp"
#include "world/world.hpp"

using namespace tidelock;
using namespace tidelock::fuzz;

namespace {

constexpr std::uint32_t kBound = 5;

struct PlainRegion final : Region {
  std::span<std::byte> bytes() const override { return memory; }
  void tend() override {}
  void supersede(BellId /*bells*/) override {}
  void wake(BellId /*id*/) override {}
  alignas(kCacheLine) mutable std::array<std::byte, 4 * kKiB> memory{};
};

struct DeafPeer final : Connection {
  void send(std::uint8_t /*type*/, Buffer /*head*/, Buffers /*body*/) override {}
  std::size_t queued_bytes() const override { return 0; }
  bool may_write() const override { return true; }
};

Message draw_batch(Draw& draw) {
  std::vector<std::uint64_t> words;  // Three make an entry: its link and count, its round, and its beacon.
  for (std::size_t count = draw.below(4); count > 0; --count) {
    words.insert(words.end(), {draw.make<LinkId>() | draw.number() << 32, draw.number(), draw.number()});
  }
  const Buffer head = draw.below(16) == 0 ? draw.bytes() : Buffer::copy_of(std::as_bytes(std::span(words)));
  return {2, head, draw.below(4) == 0 ? draw.bytes() : Buffer(std::string(draw.below(8 * kCacheLine), 'x'))};
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Draw draw(data, size);
  sim::World world(1, sim::Weather{});
  const auto region = std::make_shared<PlainRegion>();
  Ring in(*region, {1024, 2048, kBound, 8, kRelayBell, kFirstNodeBell});
  Ring out(*region, {1536, 3072, kBound, 8, kFirstNodeBell, kRelayBell});
  Trunk trunk(world.add_computer("m0").spawn("relay"), region);
  trunk.add({0, {1}, in.place()});
  trunk.add({1, {1}, out.place()});
  auto connection = std::make_unique<DeafPeer>();
  const Connection& peer = *connection;
  trunk.attach(std::move(connection));

  while (draw.remaining_bytes() > 0) {
    in.publish_read(in.read() + draw.below(in.occupancy() + 1));
    out.publish_written(out.written() + draw.below(kBound - out.occupancy() + 1));
    const std::array before{in.written(), out.read()};
    try {
      peer.on_message(draw_batch(draw));
    } catch (const Malformed&) {
    }
    trunk.flush();
    TL_ASSERT(in.written() >= before[0] && out.read() >= before[1]);
    TL_ASSERT(in.read() <= in.written() && in.occupancy() <= kBound && out.occupancy() <= kBound);
  }
  return 0;
}
