// TCP sockets and their addresses. Every socket made here is non-blocking and closes on exec.
#pragma once

#include <sys/socket.h>

#include <map>
#include <optional>

#include "core/network.hpp"
#include "linux/os/fd.hpp"
#include "linux/os/worker_pool.hpp"

namespace tidelock {

struct HostPort {
  std::string host;  // Without the brackets of "[::1]:80".
  std::uint16_t port = 0;

  static std::optional<HostPort> parse(const Address& address);
  Address text() const;
};

// By its spelling alone: no name is looked up.
bool is_loopback(const std::string& host);

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = 0;
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

// These may block. `flags` are getaddrinfo's.
std::vector<SocketAddress> look_up_all(const HostPort& name, int flags);
std::optional<SocketAddress> look_up(const HostPort& name, int flags);

// Looks names up without holding up the loop.
class Resolver {
 public:
  using Done = std::function<void(const std::vector<SocketAddress>&)>;
  explicit Resolver(Loop& loop) : loop_(loop), workers_(loop, "resolve", 4) {}
  // Never calls back inside the call.
  void resolve(const Address& address, Done done);

 private:
  struct Entry {
    std::vector<SocketAddress> addresses;
    Time expiry{};
    std::vector<Done> waiting;
  };

  Loop& loop_;
  std::map<Address, Entry> cache_;
  WorkerPool workers_;
};

// Throws BadInput if the address makes no sense, and Failure if it cannot be had.
Fd listen_on(const Address& address);
std::uint16_t local_port(const Fd& socket);

// The socket turns writable once connect_error() has the outcome. On failure it is empty, and errno says why.
Fd start_connect(const SocketAddress& address);
int connect_error(const Fd& socket);

// Fills one small record of fixed size from a socket, and takes no byte beyond it.
template <class Record>
struct Incoming {
  enum class Status { partial, complete, closed };

  Status read(const Fd& socket) {
    const ssize_t count = recv(socket.get(), reinterpret_cast<char*>(&record) + filled, sizeof record - filled, 0);
    if (count <= 0) return count < 0 && errno == EAGAIN ? Status::partial : Status::closed;
    filled += count;
    return complete() ? Status::complete : Status::partial;
  }
  bool complete() const { return filled == sizeof record; }

  Record record{};
  std::size_t filled = 0;
};

// For the first few bytes on a socket, which always fit its buffer.
bool send_at_once(const Fd& socket, ByteView bytes);

}  // namespace tidelock
