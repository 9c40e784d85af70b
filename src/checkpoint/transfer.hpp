// A bundle on its way over the checkpoint lane, in chunks, so that a large state never holds up an agent's loop for
// long.
#pragma once

#include <cstdlib>
#include <optional>

#include "checkpoint/bundle.hpp"
#include "core/fields.hpp"
#include "core/network.hpp"

namespace tidelock {

// The body is the next part of a bundle.
struct Chunk {
  static constexpr std::uint8_t kType = 2;
  std::uint64_t bundle_bytes = 0;
  TL_FIELDS(bundle_bytes)
};

void send_bundle(Connection& connection, RunId run, const std::vector<Piece>& pieces);

// Its memory grows with what has come, whatever size the sender claims.
class BundleReceiver {
 public:
  // Gives the sound pieces after the last chunk. Throws Malformed.
  std::optional<std::vector<Piece>> receive(RunId run, const Message& chunk);

 private:
  struct Free {
    void operator()(std::byte* memory) const { std::free(memory); }
  };

  std::unique_ptr<std::byte, Free> memory_;  // From realloc, which moves a large block without copying it.
  std::size_t capacity_ = 0;
  std::size_t received_ = 0;
};

}  // namespace tidelock
