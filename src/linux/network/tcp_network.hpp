// The Network on Linux. It dials by itself; to be dialled, route a Listener's lanes to it.
#pragma once

#include "linux/network/handshake.hpp"
#include "linux/network/side_thread.hpp"
#include "linux/network/socket.hpp"
#include "linux/network/striped_connection.hpp"
#include "linux/os/event_loop.hpp"

namespace tidelock {

class TcpNetwork final : public Network {
 public:
  TcpNetwork(EventLoop& loop, const ClusterKey& key);

  ConnectionPtr dial(const Address& address, Lane lane) override;
  ConnectionPtr dial_wide(const Address& address, Lane lane) override;
  void serve(Lane lane, std::function<void(ConnectionPtr)> accept) override;

  // Dials to this address stay in memory if this network serves their lane, and that is not Lane::frames.
  void set_own_address(Address address) { own_address_ = std::move(address); }

  // Takes over an authenticated socket. Any thread may call it.
  void adopt(Fd socket, Lane lane, Rights rights, const std::optional<SessionKeys>& keys);

 private:
  std::function<void(ConnectionPtr)>& server(Lane lane) { return servers_.at(static_cast<std::size_t>(lane)); }
  void offer(Lane lane, ConnectionPtr connection);

  EventLoop& loop_;
  ClusterKey key_;
  Resolver resolver_;
  DialQueue dials_{loop_};
  Address own_address_;
  std::array<std::function<void(ConnectionPtr)>, kLaneCount> servers_;
  std::optional<SideThread> readers_;  // From the first reader on.
  std::optional<SideThread> dialer_;   // From the first rush of dials on.
  StripeJoiner joiner_;
  Lifetime life_;
};

}  // namespace tidelock
