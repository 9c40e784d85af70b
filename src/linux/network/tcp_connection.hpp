// Messages over an authenticated socket. All that one turn of the loop sends leaves in one system call.
#pragma once

#include "linux/network/dialer.hpp"
#include "linux/network/endpoint.hpp"
#include "linux/network/framing.hpp"

namespace tidelock {

class TcpConnection final : public Endpoint {
 public:
  // One that was accepted.
  TcpConnection(EventLoop& loop, Fd socket, bool may_write, const std::optional<SessionKeys>& keys);
  // One that is yet to be made.
  TcpConnection(EventLoop& loop, Resolver& resolver, DialQueue& queue, const ClusterKey& key, const Address& address,
                Lane lane);
  // One that `dial` has somebody else make, for as long as what it returns is kept.
  using Dialed = std::function<void(Fd socket, const std::optional<SessionKeys>& keys, const std::string& reason)>;
  TcpConnection(EventLoop& loop, bool may_write, const std::function<std::shared_ptr<void>(const Dialed&)>& dial);
  ~TcpConnection() override;

  void send(std::uint8_t type, Buffer head, Buffers body) override;
  std::size_t queued_bytes() const override { return outbox_.bytes(); }
  bool may_write() const override { return may_write_; }

 private:
  // What has come of a message since it began, or since that was last reported.
  struct Arrival {
    Time since{};
    std::size_t bytes = 0;
  };

  void start(Fd socket, const std::optional<SessionKeys>& keys);
  void release() override;
  void flush();
  bool write_some();
  void receive();
  void note_arrival(std::size_t bytes);
  bool dispatch(std::size_t bytes_in_place, ByteView rest);

  EventLoop& loop_;
  bool may_write_;
  std::unique_ptr<Dialer> dialer_;
  std::shared_ptr<void> far_dial_;
  Fd socket_;
  Watch watch_;
  Outbox outbox_;
  Inbox inbox_;
  std::optional<Arrival> unfinished_;
  bool flush_pending_ = true;  // A flush is bound to come: once connected, at the turn's end, or when there is room.
  int send_error_ = 0;
};

}  // namespace tidelock
