// The network, as the protocols are handed it: connections between holders of the cluster's key, which deliver whole,
// checksummed messages in order, or close, or fall silent. No callback runs inside the call that caused it.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "core/buffer.hpp"
#include "core/types.hpp"

namespace tidelock {

using Address = std::string;  // "host:port"

// What a connection is for. An agent serves all lanes on its one port. A stripe is part of a wide connection.
// `shared_log` leads to `log`, and may leave its bodies in shared memory.
enum class Lane : std::uint8_t { control, log, checkpoint, frames, echo, archive, stripe, shared_log };

inline constexpr std::size_t kMaxMessageBytes = 80 * kMiB;  // Head and body together.

struct Message {
  std::uint8_t type = 0;
  Buffer head;  // An encoded struct.
  Buffer body;  // Bulk bytes, kept apart so that nothing has to copy them.
};

// Why a handshake failed, if another try cannot cure that.
enum class Rejection : std::uint8_t {
  none,
  wrong_key,
  wrong_version,
  cipher_mismatch,  // Only one end encrypts.
};

// Destroying a connection closes it, may drop what is still queued, and ends its callbacks. That is safe inside one.
class Connection {
 public:
  virtual ~Connection() = default;

  // Never blocks or fails: it queues, also before the connection is made. The parts of `body` arrive as one.
  virtual void send(std::uint8_t type, Buffer head, Buffers body) = 0;
  virtual std::size_t queued_bytes() const = 0;
  // False for a peer that proved only the read-only key, or the astronomers'.
  virtual bool may_write() const = 0;
  bool is_astronomers = false;  // The peer may not write, but may pin.

  // If it throws Malformed, the connection closes.
  std::function<void(Message)> on_message;
  // Now and then while a long message is on its way, in either direction. It must not destroy the connection.
  std::function<void()> on_progress;
  // At most once, and nothing follows it. Also when the connection could not be made.
  std::function<void(const std::string& reason)> on_close;
  Rejection rejection = Rejection::none;  // Set before that, on the connections that dial() gives.
};

using ConnectionPtr = std::unique_ptr<Connection>;

// Belongs to one loop, on which all its callbacks run.
class Network {
 public:
  virtual ~Network() = default;
  virtual ConnectionPtr dial(const Address& address, Lane lane) = 0;
  // For a flow so heavy that it needs more than one connection's share of a busy network.
  virtual ConnectionPtr dial_wide(const Address& address, Lane lane) { return dial(address, lane); }
  // Connections for a lane that nobody serves are closed. An empty function stops serving.
  virtual void serve(Lane lane, std::function<void(ConnectionPtr)> accept) = 0;
};

}  // namespace tidelock
