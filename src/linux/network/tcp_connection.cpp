#include "linux/network/tcp_connection.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kBytesPerTurn = kMiB;             // So that one busy connection cannot starve the others.
constexpr std::size_t kReadersMessageBytes = 2 * kMiB;  // Room for a batch of frames, to be told that it may not feed.
// By the end of the turn it would have left the cache, and the next message could not have its memory.
constexpr std::size_t kSentAtOnceBytes = 96 * kKiB;
// A message that is slow to come says so at both ends, or they would take the silence for a failure, and start it
// again.
constexpr std::uint8_t kStillComingType = 255;
constexpr std::string_view kStillComing = "still coming";
constexpr Duration kProgressPeriod = 250ms;
constexpr std::size_t kLeastProgressBytes = 32 * kKiB;

}  // namespace

TcpConnection::TcpConnection(EventLoop& loop, Fd socket, bool may_write, const std::optional<SessionKeys>& keys)
    : loop_(loop), may_write_(may_write) {
  if (!may_write) receiving_->inbox().limit(kReadersMessageBytes);
  start(std::move(socket), keys);
}

TcpConnection::TcpConnection(EventLoop& loop, Resolver& resolver, DialQueue& queue, const ClusterKey& key,
                             const Address& address, Lane lane)
    : loop_(loop), may_write_(key.may_write()) {
  dialer_ =
      std::make_unique<Dialer>(loop, resolver, queue, key, address, lane, [this](Fd socket, const std::string& reason) {
        const auto keys = dialer_->keys();
        rejection = dialer_->rejection();
        dialer_.reset();
        socket ? start(std::move(socket), keys) : close(reason);
      });
}

TcpConnection::TcpConnection(EventLoop& loop, bool may_write,
                             const std::function<std::shared_ptr<void>(const Dialed&)>& dial)
    : loop_(loop), may_write_(may_write) {
  far_dial_ = dial(
      life_.guard([this](Fd socket, const std::optional<SessionKeys>& keys, const std::string& reason, Rejection why) {
        rejection = why;
        far_dial_.reset();
        socket ? start(std::move(socket), keys) : close(reason);
      }));
}

TcpConnection::~TcpConnection() {
  if (socket_ && sending_) sending_->end_with(std::move(unsealed_));  // Last words often say why.
  release();
}

void TcpConnection::start(Fd socket, const std::optional<SessionKeys>& keys) {
  socket_ = std::make_shared<const Fd>(std::move(socket));
  sending_->start(socket_, keys);
  receiving_->start(socket_, keys);
  watch_ = loop_.watch(socket_->get(), EPOLLIN, [this](std::uint32_t events) {
    if ((events & EPOLLOUT) != 0) flush();
    if ((events & ~EPOLLOUT) != 0) receive();
  });
  flush();
}

// A half that is lent keeps the socket open until its job has ended.
void TcpConnection::release() {
  if (is_sending_lent_ && sending_) sending_->stop_sealing();
  dialer_.reset();
  watch_ = {};
  socket_.reset();
  sending_.reset();
  receiving_.reset();
  unsealed_.clear();
  life_.renew();
}

void TcpConnection::send(std::uint8_t type, Buffer head, Buffers body) {
  if (closed() || send_error_ != 0) return;
  Outgoing message{type, std::move(head), std::move(body)};
  const std::size_t size = message.size();
  if (size > kMaxMessageBytes) {
    send_error_ = EMSGSIZE;
    return loop_.post(life_.guard([this] { close(error_text(EMSGSIZE)); }));
  }
  if (is_sending_lent_ || !unsealed_.empty() || (socket_ && loop_.would_share(size))) {
    sending_->expect(size);
    unsealed_.push_back(std::move(message));
  } else {
    sending_->seal(std::move(message));
    if (size >= kSentAtOnceBytes && socket_ && !awaits_room_) awaits_room_ = !sending_->write_some();
  }
  if (!std::exchange(flush_pending_, true)) loop_.at_turn_end(life_.guard([this] { flush(); }));
}

void TcpConnection::flush() {
  if (!sending_ || is_sending_lent_) return;
  if (unsealed_.empty() && !loop_.would_share(sending_->queued_bytes())) {
    sending_->write_some();
    return flushed();
  }
  is_sending_lent_ = true;
  awaits_room_ = false;
  watch_socket();
  sending_->assign(std::exchange(unsealed_, {}));
  loop_.share([half = sending_] { return half->seal_and_write(), true; }, life_.guard([this](bool) {
    is_sending_lent_ = false;
    flushed();
  }));
}

void TcpConnection::flushed() {
  if (sending_->error() != 0) {
    // It is for receive() to close, once it has delivered what the peer said before it went.
    send_error_ = sending_->error();
    sending_.reset();
    unsealed_.clear();
    shutdown(socket_->get(), SHUT_RDWR);
  }
  awaits_room_ = sending_ && sending_->has_unwritten();
  flush_pending_ = awaits_room_ || !unsealed_.empty();
  flush_pending_ && !awaits_room_ ? flush() : watch_socket();
}

void TcpConnection::watch_socket() {
  const std::uint32_t events = (is_receiving_lent_ ? 0U : EPOLLIN) | (awaits_room_ ? EPOLLOUT : 0U);
  watch_.set_events(events != 0 ? events : EPOLLET);  // A hang-up is reported whatever is asked, but so only once.
}

void TcpConnection::receive() {
  if (is_receiving_lent_) return;
  if (!loop_.would_share(receiving_->usual_bytes())) {
    for (std::size_t total = 0; total < kBytesPerTurn;) {
      ReceivingHalf::Arrivals arrivals = receiving_->read(1);
      total += arrivals.is_drained ? kBytesPerTurn : arrivals.bytes;
      if (!dispatch(std::move(arrivals))) return;
    }
    return;
  }
  is_receiving_lent_ = true;
  watch_socket();
  loop_.share([half = receiving_] { return half->read(kBytesPerTurn); },
              life_.guard([this](ReceivingHalf::Arrivals arrivals) {
                is_receiving_lent_ = false;
                watch_socket();
                dispatch(std::move(arrivals));
              }));
}

// Returns whether the connection still exists and is open.
bool TcpConnection::dispatch(ReceivingHalf::Arrivals arrivals) {
  if (sending_) sending_->tally()->note_sender(receiving_->inbox().is_sender_held_up());
  for (Message& message : arrivals.messages) {
    unfinished_.reset();
    if (message.type == kStillComingType && message.head.text() == kStillComing) {
      report_progress();
    } else if (!deliver(std::move(message))) {
      return false;
    }
  }
  if (!arrivals.end) return note_arrival(arrivals.bytes), true;
  if (!arrivals.end->empty()) return close(*arrivals.end), false;
  return close(send_error_ != 0 ? error_text(send_error_) : "the peer closed the connection"), false;
}

void TcpConnection::note_arrival(std::size_t bytes) {
  if (!receiving_->inbox().is_inside_message()) return;
  if (!unfinished_) unfinished_ = {loop_.now()};
  unfinished_->bytes += bytes;
  if (unfinished_->bytes < kLeastProgressBytes || loop_.now() - unfinished_->since < kProgressPeriod) return;
  unfinished_ = {loop_.now()};
  if (queued_bytes() == 0) send(kStillComingType, Buffer(std::string(kStillComing)), {});
  report_progress();
}

}  // namespace tidelock
