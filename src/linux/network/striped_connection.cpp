#include "linux/network/striped_connection.hpp"

#include "core/wire.hpp"

namespace tidelock {
namespace {

constexpr Duration kLastWords = 100ms;  // Once one socket has closed, for what is still on its way over the others.
constexpr std::size_t kMostEarlyBytes = 2 * kMaxMessageBytes;

// Opens each socket.
struct StripeHello {
  static constexpr std::uint8_t kType = 1;
  std::uint64_t connection = 0;
  std::uint8_t index = 0;
  Lane lane{};
  TL_FIELDS(connection, index, lane)
  void check() const {
    well_formed(index < StripedConnection::kStripes && lane != Lane::stripe && lane <= Lane::shared_log,
                "an absurd stripe");
  }
};

std::size_t weight_of(const Message& message) { return sizeof message + message.head.size() + message.body.size(); }

}  // namespace

ConnectionPtr StripedConnection::dial(Loop& loop, Network& network, const Address& address, Lane lane) {
  auto striped = std::make_unique<StripedConnection>(loop);
  for (StripeHello hello{loop.random(), 0, lane}; hello.index < kStripes; ++hello.index) {
    ConnectionPtr connection = network.dial(address, Lane::stripe);
    tidelock::send(*connection, hello);
    striped->attach(hello.index, std::move(connection));
  }
  return striped;
}

void StripedConnection::attach(std::size_t index, ConnectionPtr connection) {
  Stripe& stripe = stripes_.at(index);
  stripe.connection = std::move(connection);
  stripe.connection->on_message = [this, &stripe](Message message) {
    well_formed((early_bytes_ += weight_of(message)) <= kMostEarlyBytes, "a stripe that is far ahead of the others");
    stripe.early.push_back(std::move(message));
    drain();
  };
  stripe.connection->on_progress = [this] { report_progress(); };
  stripe.connection->on_close = [this, &stripe](const std::string& reason) {
    stripe.why_closed = reason;
    loop_.after(kLastWords, life_.guard([this, reason] { close(reason); }));
    drain();
  };
  loop_.post(life_.guard([this] { drain(); }));  // What came before this socket did, once there is an owner to hear it.
}

bool StripedConnection::complete() const {
  return std::ranges::all_of(stripes_, [](const Stripe& stripe) { return stripe.connection != nullptr; });
}

void StripedConnection::drain() {
  while (complete()) {
    Stripe& stripe = stripes_[delivered_ % kStripes];
    if (stripe.early.empty()) {
      if (const std::string reason = stripe.why_closed; !reason.empty()) close(reason);
      return;
    }
    Message message = std::move(stripe.early.front());
    stripe.early.pop_front();
    early_bytes_ -= weight_of(message);
    ++delivered_;
    if (!deliver(std::move(message))) return;
  }
}

void StripedConnection::send(std::uint8_t type, Buffer head, Buffers body) {
  if (!closed()) stripes_[sent_++ % kStripes].connection->send(type, std::move(head), std::move(body));
}

std::size_t StripedConnection::queued_bytes() const {
  std::size_t bytes = 0;
  for (const Stripe& stripe : stripes_) bytes += stripe.connection ? stripe.connection->queued_bytes() : 0;
  return bytes;
}

void StripeJoiner::adopt(ConnectionPtr connection) {
  Caller& caller = callers_.add(std::move(connection));
  caller.connection->on_message = [this, &caller](const Message& message) { greet(caller, message); };
}

void StripeJoiner::greet(Caller& caller, const Message& message) {
  const auto hello = expect<StripeHello>(message);
  std::unique_ptr<StripedConnection>& striped = incomplete_[hello.connection];
  if (!striped) striped = std::make_unique<StripedConnection>(loop_);
  striped->on_close = [this, id = hello.connection](const std::string&) { incomplete_.erase(id); };
  striped->attach(hello.index, std::move(caller.connection));
  callers_.close(caller);
  if (!striped->complete()) return;
  striped->on_close = nullptr;
  accept_(hello.lane, std::move(incomplete_.extract(hello.connection).mapped()));
}

}  // namespace tidelock
