#include "checkpoint/transfer.hpp"

#include "core/wire.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kChunkBytes = 1 * kMiB;
constexpr std::size_t kBurstBytes = 4 * kChunkBytes;
constexpr Duration kBurstPause = 500us;
constexpr std::size_t kFirstCapacity = 32 * kMiB;  // Beyond this, malloc always maps.
}  // namespace

BundleSender::BundleSender(Loop& loop, Connection& connection, RunId run, const std::vector<Snapshot>& snapshots,
                           Incarnation to)
    : loop_(loop), connection_(connection) {
  const Buffers bundle = make_bundle(run, snapshots);
  rest_.assign(bundle.begin(), bundle.end());
  chunk_ = {run, Buffer::total_size(bundle), to};
  send_some();
}

void BundleSender::send_some() {
  for (std::size_t sent = 0; !finished() && std::max(sent, connection_.queued_bytes()) < kBurstBytes;
       sent += kChunkBytes) {
    Buffers body;
    for (std::size_t room = kChunkBytes; room > 0 && !finished();) {
      const std::size_t taken = body.emplace_back(rest_.front().slice(0, room)).size();
      room -= taken;
      rest_.front() = rest_.front().slice(taken);
      if (rest_.front().empty()) rest_.pop_front();
    }
    send(connection_, chunk_, std::move(body));
  }
  if (!finished()) loop_.after(kBurstPause, life_.guard([this] { send_some(); }));
}

std::optional<std::vector<Snapshot>> BundleReceiver::receive(RunId run, const Message& chunk) {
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
  copy_bytes(chunk.body.view(), memory_.get() + received_);
  if (received_ == 0) reader_.emplace(run);
  received_ = end;
  reader_->check({memory_.get(), end});
  if (end < size) return std::nullopt;

  const ByteView bytes(memory_.get(), size);
  received_ = capacity_ = 0;
  return reader_->snapshots(Buffer(std::shared_ptr<const void>(std::move(memory_)), bytes));
}

}  // namespace tidelock
