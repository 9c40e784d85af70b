// A bundle on its way over the checkpoint lane, in chunks, so that a large state never holds up an agent's loop for
// long.
#pragma once

#include <cstdlib>
#include <deque>
#include <optional>

#include "checkpoint/bundle.hpp"
#include "core/fields.hpp"
#include "core/loop.hpp"
#include "core/network.hpp"

namespace tidelock {

// The body is the next part of a bundle.
struct Chunk {
  static constexpr std::uint8_t kType = 2;
  RunId run = 0;
  std::uint64_t bundle_bytes = 0;
  Incarnation to = 0;  // Of a gift.
  TL_FIELDS(run, to, bundle_bytes)
};

// Queueing a chunk costs a checksum or an encryption, so it queues only a few at a time. Destroy it before
// `connection`.
class BundleSender {
 public:
  BundleSender(Loop& loop, Connection& connection, RunId run, const std::vector<Snapshot>& snapshots,
               Incarnation to = 0);
  bool finished() const { return rest_.empty(); }

 private:
  void send_some();

  Loop& loop_;
  Connection& connection_;
  std::deque<Buffer> rest_;
  Chunk chunk_;
  Lifetime life_;
};

// Its memory grows with what has come, whatever size the sender claims.
class BundleReceiver {
 public:
  // Gives the sound snapshots after the last chunk. Throws Malformed.
  std::optional<std::vector<Snapshot>> receive(RunId run, const Message& chunk);

 private:
  struct Free {
    void operator()(std::byte* memory) const { std::free(memory); }
  };

  std::unique_ptr<std::byte, Free> memory_;  // From realloc, which moves a large block without copying it.
  std::optional<BundleReader> reader_;
  std::size_t capacity_ = 0;
  std::size_t received_ = 0;
};

}  // namespace tidelock
