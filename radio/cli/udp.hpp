// UDP sockets, for hosts or for multicast groups.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <list>

#include "linux/network/socket.hpp"
#include "radio/packets/datagram.hpp"

namespace tidelock::cli {

// Half a second at 2 Gbit/s. Only what waits in it takes memory.
inline constexpr int kWantedBufferBytes = 128 * kMiB;

// All of these throw BadInput for an address that makes no sense, and Failure for one that cannot be had.
radio::IpAddress ip_address_of(const std::string& host);
// HOST:PORT, or several with commas between. GROUP+7:PORT is that group and the next seven.
std::vector<Address> each_address_in(const std::string& list);
std::vector<radio::UdpAddress> udp_addresses_of(const std::string& list);  // As packets have them, with no %scope.

class UdpListener {
 public:
  // A group is joined on `interface`, or else on the one that the routing table gives. A source-specific one is
  // joined for each of `senders`.
  UdpListener(const Address& address, const std::string& interface, const std::vector<radio::IpAddress>& senders = {});

  int fd() const { return socket_.get(); }
  const Address& address() const { return address_; }
  std::size_t buffer_bytes() const;
  std::uint64_t drops() const;  // By the kernel, because that buffer was full.
  // The oldest datagram that has not been popped, which is good until the next call. Null if there is none, as of
  // `time` or later.
  const radio::Datagram* peek(const Loop& loop, Time time);
  // Joins its group again, if the interface has been made anew. False while that is missing or down.
  bool rejoin();
  void pop() { unread_ = unread_.subspan(1); }

 private:
  static constexpr std::size_t kBatch = 32;

  struct Slot {
    std::array<std::byte, 64 * kKiB> payload;
    sockaddr_storage sender;
    iovec vector;
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in6_pktinfo))> control;
  };

  int change_membership(int change) const;
  bool join() const;  // False, with errno set, unless it is a member afterwards.
  void read(const Loop& loop);
  std::uint32_t memory_figure(std::size_t index) const;

  std::string interface_;
  std::optional<group_req> group_;
  std::vector<sockaddr_storage> sources_;  // Of that group, or none for any.
  Fd socket_;
  Address address_;
  std::uint16_t port_ = 0;
  Time latest_{};
  Time emptied_at_ = -kNever;
  std::unique_ptr<Slot[]> slots_ = std::make_unique_for_overwrite<Slot[]>(kBatch);
  std::array<mmsghdr, kBatch> messages_ = {};
  std::array<radio::Datagram, kBatch> datagrams_;
  std::span<const radio::Datagram> unread_;
};

// All of a stream's addresses, as if they were one socket.
class UdpListeners {
 public:
  UdpListeners(const std::string& addresses, const std::string& interface,
               const std::vector<radio::IpAddress>& senders);

  const std::list<UdpListener>& sockets() const { return sockets_; }
  bool rejoin();
  // Passes on those that arrived before `time`, in that order. False if it has left some for the next call.
  bool read(const Loop& loop, Time time, const std::function<void(const radio::Datagram&)>& take);

 private:
  std::list<UdpListener> sockets_;
};

class UdpSender {
 public:
  UdpSender(const Address& address, const std::string& interface);
  void send(ByteView packet) const;

 private:
  SocketAddress address_;
  Fd socket_;
};

}  // namespace tidelock::cli
