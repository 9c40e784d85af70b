#include "radio/cli/udp.hpp"

#include <fmt/format.h>
#include <linux/sock_diag.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <charconv>
#include <cstring>
#include <sstream>

namespace tidelock::cli {
namespace {

constexpr std::size_t kMostAddresses = 256;
constexpr int kMostInATurn = 512;  // So that a flood cannot keep the loop from forwarding.

SocketAddress find(const Address& address) {
  const auto name = HostPort::parse(address);
  if (!name) throw BadInput(fmt::format("'{}' is not an address; write it as HOST:PORT", address));
  const auto found = look_up(*name, 0);
  if (!found) throw BadInput(fmt::format("the host {} is unknown", name->host));
  return *found;
}

ByteView host_in(const sockaddr_storage& address) {
  if (address.ss_family == AF_INET6)
    return std::as_bytes(std::span(&reinterpret_cast<const sockaddr_in6&>(address).sin6_addr, 1));
  return std::as_bytes(std::span(&reinterpret_cast<const sockaddr_in&>(address).sin_addr, 1));
}

bool is_ipv4(const SocketAddress& address) { return address.storage.ss_family == AF_INET; }

bool is_group(const SocketAddress& address) {
  const auto first = std::to_integer<int>(host_in(address.storage)[0]);
  return is_ipv4(address) ? first >> 4 == 14 : first == 0xFF;
}

// Routers ignore a join of 232.0.0.0/8 or ff3x::/32 that names no source: RFC 4607.
bool is_source_specific(const SocketAddress& group) {
  const std::uint64_t prefix = radio::big_endian(host_in(group.storage), 0, 4);
  return is_ipv4(group) ? prefix >> 24 == 232 : (prefix & 0xFFF0FFFF) == 0xFF300000;
}

std::vector<sockaddr_storage> sources_of(const SocketAddress& group, const std::vector<radio::IpAddress>& senders) {
  std::vector<sockaddr_storage> sources;
  if (!is_source_specific(group) || std::ranges::any_of(senders, &radio::IpAddress::is_any)) return sources;
  for (const radio::IpAddress& sender : senders) {
    const SocketAddress source = find(HostPort{sender.text()}.text());
    if (is_ipv4(source) == is_ipv4(group)) sources.push_back(source.storage);
  }
  return sources;
}

std::uint32_t index_of(const std::string& interface) {
  const std::uint32_t index = if_nametoindex(interface.c_str());
  if (index == 0 && !interface.empty()) throw BadInput(fmt::format("this host has no interface '{}'", interface));
  return index;
}

int set(const Fd& socket, int level, int name, const auto& value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value);
}

Fd open_for(const SocketAddress& address) {
  return Fd(or_fail(socket(address.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0), "make a socket"));
}

template <class T>
std::optional<T> control_in(msghdr& message, int level, int type) {
  for (cmsghdr* part = CMSG_FIRSTHDR(&message); part != nullptr; part = CMSG_NXTHDR(&message, part)) {
    if (part->cmsg_level != level || part->cmsg_type != type || part->cmsg_len < CMSG_LEN(sizeof(T))) continue;
    T value{};
    std::memcpy(&value, CMSG_DATA(part), sizeof value);
    return value;
  }
  return std::nullopt;
}

radio::IpAddress destination_of(msghdr& message) {
  if (const auto info = control_in<in_pktinfo>(message, IPPROTO_IP, IP_PKTINFO))
    return radio::IpAddress::of(std::as_bytes(std::span(&info->ipi_addr, 1)));
  const auto info = control_in<in6_pktinfo>(message, IPPROTO_IPV6, IPV6_PKTINFO).value_or(in6_pktinfo{});
  return radio::IpAddress::of(std::as_bytes(std::span(&info.ipi6_addr, 1)));
}

// The kernel stamps a packet by the clock that can be set, so only its age is used.
Duration age_of(msghdr& message, Duration unix_time) {
  const auto time = control_in<timespec>(message, SOL_SOCKET, SCM_TIMESTAMPNS);
  if (!time) return 0s;
  return std::max<Duration>(0s, unix_time - std::chrono::seconds(time->tv_sec) - Duration(time->tv_nsec));
}

}  // namespace

radio::IpAddress ip_address_of(const std::string& host) {
  return radio::IpAddress::of(host_in(find(HostPort{host}.text()).storage));
}

std::vector<Address> each_address_in(const std::string& list) {
  std::vector<Address> addresses;
  std::istringstream items(list);
  for (std::string item; std::getline(items >> std::ws, item, ',');) {
    std::uint16_t more = 0;
    if (const std::size_t plus = item.find('+'); plus != std::string::npos) {
      const auto [end, error] = std::from_chars(&item[plus + 1], item.data() + item.size(), more);
      if (error != std::errc{} || (*end != ':' && *end != ']'))
        throw BadInput(fmt::format("'{}' is not a range of groups; write it as GROUP+7:PORT", item));
      item.erase(plus, end - &item[plus]);
    }
    radio::IpAddress host = radio::IpAddress::of(host_in(find(item).storage));
    if (addresses.size() + more >= kMostAddresses)
      throw BadInput(fmt::format("'{}' is more than {} addresses", list, kMostAddresses));
    const HostPort named = *HostPort::parse(item);
    const std::string scope = named.host.substr(std::min(named.host.find('%'), named.host.size()));
    for (int count = 0; count <= more; ++count, host = host.next())
      addresses.push_back(HostPort{host.text() + scope, named.port}.text());
  }
  if (addresses.empty()) throw BadInput(fmt::format("'{}' is not an address; write it as HOST:PORT", list));
  return addresses;
}

std::vector<radio::UdpAddress> udp_addresses_of(const std::string& list) {
  std::vector<radio::UdpAddress> addresses;
  for (const Address& each : each_address_in(list))
    addresses.push_back({radio::IpAddress::of(host_in(find(each).storage)), HostPort::parse(each)->port});
  return addresses;
}

int UdpListener::change_membership(int change) const {
  return set(socket_, group_->gr_group.ss_family == AF_INET ? IPPROTO_IP : IPPROTO_IPV6, change, *group_);
}

UdpListener::UdpListener(const Address& address, const std::string& interface,
                         const std::vector<radio::IpAddress>& senders)
    : interface_(interface) {
  SocketAddress local = find(address);
  socket_ = open_for(local);
  if (set(socket_, SOL_SOCKET, SO_RCVBUFFORCE, kWantedBufferBytes) < 0)
    set(socket_, SOL_SOCKET, SO_RCVBUF, kWantedBufferBytes);
  set(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  is_ipv4(local) ? set(socket_, IPPROTO_IP, IP_PKTINFO, 1) : set(socket_, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  // Or else one that is bound to no one address would hear whichever groups others on its host have joined.
  set(socket_, IPPROTO_IP, IP_MULTICAST_ALL, 0);
  if (!is_ipv4(local)) set(socket_, IPPROTO_IPV6, IPV6_MULTICAST_ALL, 0);
  if (is_group(local)) {
    set(socket_, SOL_SOCKET, SO_REUSEADDR, 1);  // For a second receiver on this host.
    group_req group{index_of(interface), local.storage};
    if (!is_ipv4(local)) {  // Its scope names an interface too, and `bind` goes by that.
      std::uint32_t& scope = reinterpret_cast<sockaddr_in6&>(local.storage).sin6_scope_id;
      if (scope != 0 && group.gr_interface != 0 && scope != group.gr_interface)
        throw BadInput(address + " is not on the interface " + interface);
      scope = group.gr_interface = std::max(scope, group.gr_interface);
    }
    group_ = group;
    sources_ = sources_of(local, senders);
    if (!join()) or_fail(-1, "join " + address);
  }
  or_fail(bind(fd(), local.get(), local.size), "listen on " + address);
  port_ = local_port(socket_);
  address_ = HostPort{HostPort::parse(address)->host, port_}.text();
}

bool UdpListener::join() const {
  if (change_membership(MCAST_JOIN_GROUP) < 0) return errno == EADDRINUSE;
  const auto* group = reinterpret_cast<const sockaddr*>(&group_->gr_group);
  const socklen_t size = group->sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
  if (!sources_.empty() &&
      setsourcefilter(fd(), group_->gr_interface, group, size, MCAST_INCLUDE, sources_.size(), sources_.data()) < 0) {
    fmt::print(stderr,
               "the group is joined for any source, which a router ignores; for {} senders, raise the sysctl "
               "net.ipv4.igmp_max_msf or net.ipv6.mld_max_msf\n",
               sources_.size());
  }
  return true;
}

// An interface that is deleted forgets its groups, though the socket does not. The next may have the same index.
bool UdpListener::rejoin() {
  if (!group_) return true;
  if (!interface_.empty()) {
    ifreq request{};
    interface_.copy(request.ifr_name, IFNAMSIZ - 1);
    const auto index = static_cast<std::uint32_t>(ioctl(fd(), SIOCGIFINDEX, &request) == 0 ? request.ifr_ifindex : 0);
    if (index != group_->gr_interface) change_membership(MCAST_LEAVE_GROUP);
    group_->gr_interface = index;
    if (index == 0 || ioctl(fd(), SIOCGIFFLAGS, &request) < 0 || (request.ifr_flags & IFF_RUNNING) == 0) return false;
  }
  // A socket that is bound to the old interface, or has used up its memberships, needs a new receiver.
  int bound = 0;
  socklen_t size = sizeof bound;
  getsockopt(fd(), SOL_SOCKET, SO_BINDTOIFINDEX, &bound, &size);
  if (std::array<char, IFNAMSIZ> name{}; bound != 0 && if_indextoname(bound, name.data()) == nullptr)
    or_fail(-1, "listen on " + address_);
  if (join()) return true;
  if (errno == ENOBUFS) or_fail(-1, "join " + address_);
  return false;
}

std::size_t UdpListener::buffer_bytes() const { return memory_figure(SK_MEMINFO_RCVBUF) / 2; }  // Half is overhead.
std::uint64_t UdpListener::drops() const { return memory_figure(SK_MEMINFO_DROPS); }

std::uint32_t UdpListener::memory_figure(std::size_t index) const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> figures = {};
  socklen_t size = sizeof figures;
  getsockopt(fd(), SOL_SOCKET, SO_MEMINFO, figures.data(), &size);
  return figures[index];
}

const radio::Datagram* UdpListener::peek(const Loop& loop, Time time) {
  if (unread_.empty() && emptied_at_ < time) {
    read(loop);
    if (unread_.size() < kBatch) emptied_at_ = time;
  }
  return unread_.empty() ? nullptr : &unread_.front();
}

void UdpListener::read(const Loop& loop) {
  for (std::size_t i = 0; i < kBatch; ++i) {
    Slot& slot = slots_[i];
    slot.vector = {slot.payload.data(), slot.payload.size()};
    messages_[i].msg_hdr = {&slot.sender,        sizeof slot.sender, &slot.vector, 1,
                            slot.control.data(), slot.control.size()};
  }
  const int count = recvmmsg(fd(), messages_.data(), kBatch, MSG_DONTWAIT, nullptr);
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  or_fail(count, "receive on " + address_);
  const Duration unix_time = loop.unix_time();
  const Time now = loop.now();
  for (int i = 0; i < count; ++i) {
    // Never back, even if that clock was just set.
    latest_ = std::max(latest_, now - age_of(messages_[i].msg_hdr, unix_time));
    datagrams_[i] = {ByteView(slots_[i].payload).first(messages_[i].msg_len),
                     latest_,
                     radio::IpAddress::of(host_in(slots_[i].sender)),
                     {destination_of(messages_[i].msg_hdr), port_}};
  }
  unread_ = std::span(datagrams_).first(count);
}

UdpListeners::UdpListeners(const std::string& addresses, const std::string& interface,
                           const std::vector<radio::IpAddress>& senders) {
  for (const Address& address : each_address_in(addresses)) sockets_.emplace_back(address, interface, senders);
}

bool UdpListeners::rejoin() {
  return std::ranges::count_if(sockets_, [](UdpListener& socket) { return !socket.rejoin(); }) == 0;
}

// Read one after another, sockets that have filled during a pause would make each other's packets seem late.
bool UdpListeners::read(const Loop& loop, Time time, const std::function<void(const radio::Datagram&)>& take) {
  for (int count = 0; count < kMostInATurn; ++count) {
    UdpListener* oldest = nullptr;
    Time arrival = sockets_.size() == 1 ? kNever : time;
    for (UdpListener& socket : sockets_) {
      const radio::Datagram* next = socket.peek(loop, time);
      if (next != nullptr && next->arrival <= arrival) oldest = &socket, arrival = next->arrival;
    }
    if (oldest == nullptr) return true;
    take(*oldest->peek(loop, time));
    oldest->pop();
  }
  return false;
}

UdpSender::UdpSender(const Address& address, const std::string& interface)
    : address_(find(address)), socket_(open_for(address_)) {
  if (!is_group(address_)) return;
  const auto index = static_cast<int>(index_of(interface));
  or_fail(is_ipv4(address_) ? set(socket_, IPPROTO_IP, IP_MULTICAST_IF, ip_mreqn{.imr_ifindex = index})
                            : set(socket_, IPPROTO_IPV6, IPV6_MULTICAST_IF, index),
          "send to " + address);
}

// The socket is not connected, so like a digitiser it never hears that nobody listens.
void UdpSender::send(ByteView packet) const {
  or_fail(TEMP_FAILURE_RETRY(sendto(socket_.get(), packet.data(), packet.size(), 0, address_.get(), address_.size)),
          "send a packet");
}

}  // namespace tidelock::cli
