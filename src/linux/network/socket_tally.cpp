#include "linux/network/socket_tally.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <bit>
#include <mutex>
#include <optional>
#include <string_view>

namespace tidelock {
namespace {

constexpr std::uint32_t kLongPathUs = kTrafficPeriod / 2us;

struct List {
  std::mutex lock;
  std::vector<std::weak_ptr<SocketTally>> tallies;
};

List& list() {
  static List& all = *new List;  // Threads may still be making connections while the process exits.
  return all;
}

template <class Address>
std::uint64_t hash_of(const Address& address) {
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(&address), sizeof address});
}

// Nothing for a loopback address, or a socket that has no host at that end.
std::optional<std::uint64_t> host_at(const Fd& socket, decltype(getpeername) ask) {
  sockaddr_in6 six{};
  socklen_t size = sizeof six;
  if (ask(socket.get(), reinterpret_cast<sockaddr*>(&six), &size) != 0) return std::nullopt;
  if (six.sin6_family == AF_INET6 && !IN6_IS_ADDR_V4MAPPED(&six.sin6_addr)) return hash_of(six.sin6_addr);
  if (six.sin6_family != AF_INET6 && six.sin6_family != AF_INET) return std::nullopt;
  static_assert(offsetof(sockaddr_in6, sin6_flowinfo) == offsetof(sockaddr_in, sin_addr));
  const std::uint32_t four = ntohl(six.sin6_family == AF_INET ? six.sin6_flowinfo : six.sin6_addr.s6_addr32[3]);
  return four >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET ? std::nullopt : std::optional<std::uint64_t>(four);
}

tcp_info info_of(const Fd& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

void SocketTally::enrol(const std::shared_ptr<SocketTally>& tally, const std::shared_ptr<const Fd>& socket) {
  const std::optional<std::uint64_t> peer = host_at(*socket, getpeername);
  if (!peer || peer == host_at(*socket, getsockname)) return;
  const tcp_info info = info_of(*socket);
  tally->note_queued(info.tcpi_bytes_acked);  // The handshake.
  const std::lock_guard lock(list().lock);
  tally->socket_ = socket;
  tally->peer_ = *peer;
  tally->last_ = {0, info.tcpi_bytes_acked, info.tcpi_bytes_received};
  std::vector<std::weak_ptr<SocketTally>>& tallies = list().tallies;
  // A client never reads them.
  if (tallies.size() == tallies.capacity()) std::erase_if(tallies, [](const auto& each) { return each.expired(); });
  tallies.push_back(tally);
}

std::vector<Traffic> SocketTally::read_all(bool is_own_backlog) {
  std::vector<Traffic> connections;
  const std::lock_guard lock(list().lock);
  std::erase_if(list().tallies, [&](const std::weak_ptr<SocketTally>& each) {
    const std::shared_ptr<SocketTally> tally = each.lock();
    const std::shared_ptr<const Fd> socket = tally ? tally->socket_.lock() : nullptr;
    if (socket) connections.push_back(tally->read(*socket, is_own_backlog));
    return socket == nullptr;
  });
  return connections;
}

Traffic SocketTally::read(const Fd& socket, bool is_own_backlog) {
  const tcp_info info = info_of(socket);
  const Counts then = last_;
  last_ = {queued_bytes_, std::max<std::uint64_t>(then.acknowledged_bytes, info.tcpi_bytes_acked),
           std::max<std::uint64_t>(then.received_bytes, info.tcpi_bytes_received)};
  const bool is_only_far = info.tcpi_min_rtt > kLongPathUs && info.tcpi_notsent_bytes == 0;
  const bool has_queue = last_.acknowledged_bytes < then.queued_bytes && !is_only_far;
  held_up_for_ = has_queue ? kReadingsHeldUp : std::max(0, held_up_for_ - 1);
  blames_peer_ = held_up_for_ > 0 && !is_own_backlog;
  return {peer_,
          {last_.received_bytes - then.received_bytes, is_sender_held_up_},
          {last_.acknowledged_bytes - then.acknowledged_bytes, held_up_for_ > 0}};
}

}  // namespace tidelock
