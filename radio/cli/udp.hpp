// UDP sockets, for one host or for a multicast group.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "linux/network/socket.hpp"
#include "radio/packets/datagram.hpp"

namespace tidelock::cli {

// All of these throw BadInput for an address that makes no sense, and Failure for one that cannot be had.
radio::IpAddress ip_address_of(const std::string& host);

class UdpListener {
 public:
  static constexpr std::size_t kBatch = 32;

  // A group is joined on `interface`, or else on the one that the routing table gives.
  UdpListener(const Address& address, const std::string& interface);

  int fd() const { return socket_.get(); }
  const Address& address() const { return address_; }
  std::size_t buffer_bytes() const;
  bool is_filling() const;      // A quarter of that buffer is in use.
  std::uint64_t drops() const;  // By the kernel, because that buffer was full.
  // A batch, which is good until the next call. Fewer only if no more are waiting.
  std::span<const radio::Datagram> read(const Loop& loop);

 private:
  struct Slot {
    std::array<std::byte, 64 * kKiB> payload;
    sockaddr_storage sender;
    iovec vector;
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in6_pktinfo))> control;
  };

  std::uint32_t memory_figure(std::size_t index) const;

  Fd socket_;
  Address address_;
  Time latest_{};
  std::unique_ptr<Slot[]> slots_ = std::make_unique_for_overwrite<Slot[]>(kBatch);
  std::array<mmsghdr, kBatch> messages_ = {};
  std::array<radio::Datagram, kBatch> datagrams_;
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
