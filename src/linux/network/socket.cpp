#include "linux/network/socket.hpp"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <charconv>
#include <cstring>

namespace tidelock {
namespace {

constexpr Duration kNameLifetime = 10s;
constexpr int kSilenceSeconds = 10;  // The protocols suspect a peer far sooner. This only frees what is left of it.

// Accepted sockets inherit these options from the listening one.
Fd open_socket(const SocketAddress& address) {
  Fd fd(socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!fd) return fd;
  const auto set = [&](int level, int name, int value) { setsockopt(fd.get(), level, name, &value, sizeof value); };
  set(SOL_SOCKET, SO_REUSEADDR, 1);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kSilenceSeconds / 2);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, kSilenceSeconds * 1000);
  return fd;
}

}  // namespace

std::optional<HostPort> HostPort::parse(const Address& address) {
  const std::size_t colon = address.rfind(':');
  if (colon == Address::npos || colon == 0) return {};
  HostPort name{address.substr(0, colon)};
  if (name.host.starts_with('[') && name.host.ends_with(']')) name.host = name.host.substr(1, colon - 2);
  const char* end = address.data() + address.size();
  const auto [stop, error] = std::from_chars(address.data() + colon + 1, end, name.port);
  if (error != std::errc{} || stop != end) return {};
  return name;
}

Address HostPort::text() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

std::vector<SocketAddress> look_up_all(const HostPort& name, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (getaddrinfo(name.host.c_str(), std::to_string(name.port).c_str(), &hints, &list) != 0) return {};
  std::vector<SocketAddress> found;
  for (const addrinfo* each = list; each != nullptr; each = each->ai_next)
    std::memcpy(&found.emplace_back(SocketAddress{.size = each->ai_addrlen}).storage, each->ai_addr, each->ai_addrlen);
  freeaddrinfo(list);
  // Both ends prefer IPv4, so that they agree on what a name such as localhost means.
  std::stable_partition(found.begin(), found.end(),
                        [](const SocketAddress& each) { return each.storage.ss_family == AF_INET; });
  return found;
}

std::optional<SocketAddress> look_up(const HostPort& name, int flags) {
  const std::vector<SocketAddress> found = look_up_all(name, flags);
  return found.empty() ? std::nullopt : std::optional(found.front());
}

void Resolver::resolve(const Address& address, Done done) {
  const auto answer = [&](const std::vector<SocketAddress>& found) {
    loop_.post([found, done = std::move(done)] { done(found); });
  };
  const auto name = HostPort::parse(address);
  if (!name) return answer({});
  if (const auto numeric = look_up_all(*name, AI_NUMERICHOST); !numeric.empty()) return answer(numeric);

  // An old answer is used while a new one is sought, so a name server that is down costs nothing.
  Entry& entry = cache_[address];
  entry.addresses.empty() ? entry.waiting.push_back(std::move(done)) : answer(entry.addresses);
  if (loop_.now() < entry.expiry) return;
  entry.expiry = kNever;
  workers_.submit([name] { return look_up_all(*name, 0); },
                  [this, &entry](const std::vector<SocketAddress>& found) {
                    if (!found.empty()) entry.addresses = found;
                    entry.expiry = entry.addresses.empty() ? Time{} : loop_.now() + kNameLifetime;
                    for (const Done& waiter : std::exchange(entry.waiting, {})) waiter(found);
                  });
}

bool is_loopback(const std::string& host) {
  const bool numeric = host.find_first_not_of("0123456789.") == std::string::npos;
  return host == "localhost" || host == "::1" || (numeric && host.starts_with("127."));
}

Fd listen_on(const Address& address) {
  const auto name = HostPort::parse(address);
  if (!name) throw BadInput(fmt::format("cannot listen on '{}': write it as HOST:PORT", address));
  const auto found = look_up(*name, AI_PASSIVE);
  // The name server may not be up yet, and a service that exits for bad input is not started again.
  if (!found) throw Failure(fmt::format("cannot listen on {}: the host is unknown", address));
  Fd fd = open_socket(*found);
  if (fd && bind(fd.get(), found->get(), found->size) == 0 && listen(fd.get(), SOMAXCONN) == 0) return fd;
  const std::string reason = errno == EADDRINUSE ? "the port is already in use; choose another" : error_text();
  throw Failure(fmt::format("cannot listen on {}: {}", address, reason));
}

std::uint16_t local_port(const Fd& socket) {
  sockaddr_in6 address{};
  static_assert(offsetof(sockaddr_in6, sin6_port) == offsetof(sockaddr_in, sin_port));
  socklen_t size = sizeof address;
  or_fail(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size), "find a socket's port");
  return ntohs(address.sin6_port);
}

Fd start_connect(const SocketAddress& address) {
  Fd fd = open_socket(address);
  if (fd && connect(fd.get(), address.get(), address.size) < 0 && errno != EINPROGRESS) return {};
  return fd;
}

int connect_error(const Fd& socket) {
  int error = 0;
  socklen_t size = sizeof error;
  return getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size) == 0 ? error : errno;
}

bool send_at_once(const Fd& socket, ByteView bytes) {
  return send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
}

}  // namespace tidelock
