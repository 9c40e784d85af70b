// One connection over several sockets, which take turns to carry its messages, in both directions.
//
// On a busy network TCP gives each socket a like share, and a single loss halves it. An antenna needs seven times the
// share of anything else that Tidelock sends, so on one socket it is what the whole array waits for.
#pragma once

#include <deque>
#include <map>

#include "core/sessions.hpp"
#include "linux/network/endpoint.hpp"

namespace tidelock {

class StripedConnection final : public Endpoint {
 public:
  static constexpr std::size_t kStripes = 4;

  static ConnectionPtr dial(Loop& loop, Network& network, const Address& address, Lane lane);

  explicit StripedConnection(Loop& loop) : loop_(loop) {}
  void attach(std::size_t index, ConnectionPtr connection);
  bool complete() const;

  void send(std::uint8_t type, Buffer head, Buffers body) override;
  std::size_t queued_bytes() const override;
  bool may_write() const override { return true; }  // Lane::stripe is not open to readers.

 private:
  struct Stripe {
    ConnectionPtr connection;
    std::deque<Message> early;
    std::string why_closed;
  };

  void drain();
  void release() override { stripes_ = {}; }

  Loop& loop_;
  std::array<Stripe, kStripes> stripes_;
  std::size_t sent_ = 0;
  std::size_t delivered_ = 0;
  std::size_t early_bytes_ = 0;
};

// Puts the sockets that are accepted on Lane::stripe together again.
class StripeJoiner {
 public:
  using Accept = std::function<void(Lane, ConnectionPtr)>;
  StripeJoiner(Loop& loop, Accept accept) : loop_(loop), accept_(std::move(accept)) {}
  void adopt(ConnectionPtr connection);

 private:
  struct Caller {
    ConnectionPtr connection;
  };
  void greet(Caller& caller, const Message& message);

  Loop& loop_;
  Accept accept_;
  Sessions<Caller> callers_;
  std::map<std::uint64_t, std::unique_ptr<StripedConnection>> incomplete_;
};

}  // namespace tidelock
