// Messages over an authenticated socket. All that one turn of the loop sends leaves in one system call.
// While the loop is busy, either half of the socket is lent to its crew, for one job at a time.
#pragma once

#include "linux/network/dialer.hpp"
#include "linux/network/endpoint.hpp"
#include "linux/network/socket_halves.hpp"

namespace tidelock {

class TcpConnection final : public Endpoint {
 public:
  // One that was accepted.
  TcpConnection(EventLoop& loop, Fd socket, bool may_write, const std::optional<SessionKeys>& keys);
  // One that is yet to be made.
  TcpConnection(EventLoop& loop, Resolver& resolver, DialQueue& queue, const ClusterKey& key, const Address& address,
                Lane lane);
  // One that `dial` has somebody else make, for as long as what it returns is kept.
  using Dialed =
      std::function<void(Fd socket, const std::optional<SessionKeys>& keys, const std::string& reason, Rejection)>;
  TcpConnection(EventLoop& loop, bool may_write, const std::function<std::shared_ptr<void>(const Dialed&)>& dial);
  ~TcpConnection() override;

  void send(std::uint8_t type, Buffer head, Buffers body) override;
  std::size_t queued_bytes() const override { return sending_ ? sending_->queued_bytes() : 0; }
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
  void flushed();
  void receive();
  bool dispatch(ReceivingHalf::Arrivals arrivals);
  void note_arrival(std::size_t bytes);
  void watch_socket();

  EventLoop& loop_;
  bool may_write_;
  std::unique_ptr<Dialer> dialer_;
  std::shared_ptr<void> far_dial_;
  std::shared_ptr<const Fd> socket_;
  Watch watch_;
  std::shared_ptr<SendingHalf> sending_ = std::make_shared<SendingHalf>();  // Null once nothing more can be sent.
  std::shared_ptr<ReceivingHalf> receiving_ = std::make_shared<ReceivingHalf>();
  bool is_sending_lent_ = false;
  bool is_receiving_lent_ = false;
  std::list<Outgoing> unsealed_;  // For the next job.
  std::optional<Arrival> unfinished_;
  // A flush is bound to come: once connected, at the turn's end, when there is room, or when the half is back.
  bool flush_pending_ = true;
  bool awaits_room_ = false;
  int send_error_ = 0;
};

}  // namespace tidelock
