#include "linux/network/tcp_connection.hpp"

#include <sys/uio.h>

#include <climits>

namespace tidelock {
namespace {

constexpr std::size_t kBytesPerTurn = kMiB;  // Each way, so that one busy connection cannot starve the others.
constexpr std::size_t kReadAheadBytes = 64 * kKiB;
constexpr std::size_t kBulkReadAheadBytes = 512;        // Enough for the next header, and little to copy.
constexpr std::size_t kReadersMessageBytes = 2 * kMiB;  // Room for a batch of frames, to be told that it may not feed.
// A message that is slow to come says so at both ends, or they would take the silence for a failure, and start it
// again.
constexpr std::uint8_t kStillComingType = 255;
constexpr std::string_view kStillComing = "still coming";
constexpr Duration kProgressPeriod = 250ms;
constexpr std::size_t kLeastProgressBytes = 32 * kKiB;

}  // namespace

TcpConnection::TcpConnection(EventLoop& loop, Fd socket, bool may_write, const std::optional<SessionKeys>& keys)
    : loop_(loop), may_write_(may_write) {
  if (!may_write) inbox_.limit(kReadersMessageBytes);
  start(std::move(socket), keys);
}

TcpConnection::TcpConnection(EventLoop& loop, Resolver& resolver, DialQueue& queue, const ClusterKey& key,
                             const Address& address, Lane lane)
    : loop_(loop), may_write_(key.may_write()) {
  dialer_ =
      std::make_unique<Dialer>(loop, resolver, queue, key, address, lane, [this](Fd socket, const std::string& reason) {
        const auto keys = dialer_->keys();
        dialer_.reset();
        socket ? start(std::move(socket), keys) : close(reason);
      });
}

TcpConnection::TcpConnection(EventLoop& loop, bool may_write,
                             const std::function<std::shared_ptr<void>(const Dialed&)>& dial)
    : loop_(loop), may_write_(may_write) {
  far_dial_ = dial(life_.guard([this](Fd socket, const std::optional<SessionKeys>& keys, const std::string& reason) {
    far_dial_.reset();
    socket ? start(std::move(socket), keys) : close(reason);
  }));
}

TcpConnection::~TcpConnection() {
  if (socket_ && outbox_.bytes() > 0) write_some();  // Last words often say why.
}

void TcpConnection::start(Fd socket, const std::optional<SessionKeys>& keys) {
  socket_ = std::move(socket);
  if (keys) {
    outbox_.encrypt(keys->sending);
    inbox_.decrypt(keys->receiving);
  }
  watch_ = loop_.watch(socket_.get(), EPOLLIN, [this](std::uint32_t events) {
    if ((events & EPOLLOUT) != 0) flush();
    if ((events & ~EPOLLOUT) != 0) receive();
  });
  flush();
}

void TcpConnection::release() {
  watch_ = {};
  socket_ = {};
  outbox_ = {};
  inbox_ = {};
  life_.renew();
}

void TcpConnection::send(std::uint8_t type, Buffer head, Buffers body) {
  if (closed() || send_error_ != 0) return;
  if (head.size() + Buffer::total_size(body) > kMaxMessageBytes) {
    send_error_ = EMSGSIZE;
    return loop_.post(life_.guard([this] { close(error_text(EMSGSIZE)); }));
  }
  outbox_.push(type, head, std::move(body));
  if (!std::exchange(flush_pending_, true)) loop_.at_turn_end(life_.guard([this] { flush(); }));
}

void TcpConnection::flush() {
  if (outbox_.bytes() > 0 && !write_some()) {
    // It is for receive() to close, once it has delivered what the peer said before it went.
    send_error_ = errno;
    outbox_ = {};
    shutdown(socket_.get(), SHUT_RDWR);
  }
  flush_pending_ = outbox_.bytes() > 0;
  watch_.set_events(flush_pending_ ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

// Returns false if the socket is broken.
bool TcpConnection::write_some() {
  std::array<iovec, IOV_MAX> parts;
  msghdr message{.msg_iov = parts.data()};
  std::size_t budget = kBytesPerTurn;
  for (const Buffer& part : outbox_.parts()) {
    const std::size_t size = std::min(part.size(), budget);
    parts[message.msg_iovlen++] = {const_cast<std::byte*>(part.data()), size};
    budget -= size;
    if (budget == 0 || message.msg_iovlen == parts.size()) break;
  }
  const ssize_t count = sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
  if (count < 0) return errno == EAGAIN;
  outbox_.pop(count);
  return true;
}

// One call fills the message in progress in place, and reads ahead for however many small ones follow it.
void TcpConnection::receive() {
  std::array<std::byte, kReadAheadBytes> ahead;
  for (std::size_t total = 0; total < kBytesPerTurn;) {
    const auto space = inbox_.space().first(std::min(inbox_.space().size(), kBytesPerTurn));
    const std::size_t ahead_bytes = inbox_.in_bulk() ? kBulkReadAheadBytes : ahead.size();
    std::array parts{iovec{space.data(), space.size()}, iovec{ahead.data(), ahead_bytes}};
    msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    const ssize_t result = recvmsg(socket_.get(), &message, 0);
    if (result < 0 && errno == EAGAIN) return;
    if (result <= 0) {
      const int error = result < 0 ? errno : send_error_;
      return close(error != 0 ? error_text(error) : "the peer closed the connection");
    }
    const auto count = static_cast<std::size_t>(result);
    const std::size_t in_place = std::min(count, space.size());
    if (!dispatch(in_place, ByteView(ahead).first(count - in_place))) return;
    note_arrival(count);
    if (count < space.size() + ahead_bytes) return;  // Drained: spare the call that would only say so.
    total += count;
  }
}

void TcpConnection::note_arrival(std::size_t bytes) {
  if (!inbox_.is_inside_message()) return;
  if (!unfinished_) unfinished_ = {loop_.now()};
  unfinished_->bytes += bytes;
  if (unfinished_->bytes < kLeastProgressBytes || loop_.now() - unfinished_->since < kProgressPeriod) return;
  unfinished_ = {loop_.now()};
  if (outbox_.bytes() == 0) send(kStillComingType, Buffer(std::string(kStillComing)), {});
  report_progress();
}

// Returns whether the connection still exists and is open.
bool TcpConnection::dispatch(std::size_t bytes_in_place, ByteView rest) {
  try {
    std::optional<Message> message = inbox_.advance(bytes_in_place);
    if (!message) message = inbox_.take(rest);
    for (; message; message = inbox_.take(rest)) {
      unfinished_.reset();
      if (message->type == kStillComingType && message->head.text() == kStillComing) {
        report_progress();
      } else if (!deliver(std::move(*message))) {
        return false;
      }
    }
    return true;
  } catch (const Malformed& error) {
    close(error.what());
    return false;
  }
}

}  // namespace tidelock
