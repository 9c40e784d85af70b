#include "checkpoint/transfer.hpp"

#include "core/wire.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kChunkBytes = 1 * kMiB;
constexpr std::size_t kFirstCapacity = 32 * kMiB;  // Beyond this, malloc always maps.
}  // namespace

void send_bundle(Connection& connection, RunId run, const std::vector<Piece>& pieces) {
  const Buffers bundle = make_bundle(run, pieces);
  const Chunk chunk{Buffer::total_size(bundle)};
  Buffers body;
  std::size_t room = kChunkBytes;
  for (Buffer rest : bundle) {
    while (!rest.empty()) {
      const std::size_t taken = body.emplace_back(rest.slice(0, room)).size();
      rest = rest.slice(taken);
      if ((room -= taken) > 0) continue;
      send(connection, chunk, std::exchange(body, {}));
      room = kChunkBytes;
    }
  }
  if (!body.empty()) send(connection, chunk, body);
}

std::optional<std::vector<Piece>> BundleReceiver::receive(RunId run, const Message& chunk) {
  const std::size_t size = expect<Chunk>(chunk).bundle_bytes;
  const std::size_t end = received_ + chunk.body.size();
  well_formed(received_ < end && end <= size, "a chunk that does not fit its bundle");
  if (end > capacity_) {
    capacity_ = std::min(size, std::max(kFirstCapacity, 2 * end));
    std::byte* const old = memory_.release();
    auto* const grown = static_cast<std::byte*>(std::realloc(old, capacity_));
    memory_.reset(grown != nullptr ? grown : old);
    well_formed(grown != nullptr, "a bundle too large for this machine");
  }
  std::ranges::copy(chunk.body.view(), memory_.get() + received_);
  received_ = end;
  if (end < size) return std::nullopt;

  const ByteView bytes(memory_.get(), size);
  received_ = capacity_ = 0;
  return open_bundle(run, Buffer(std::shared_ptr<const void>(std::move(memory_)), bytes));
}

}  // namespace tidelock
