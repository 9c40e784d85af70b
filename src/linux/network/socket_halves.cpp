#include "linux/network/socket_halves.hpp"

#include <sys/socket.h>
#include <sys/uio.h>

#include <climits>

namespace tidelock {
namespace {

constexpr std::size_t kBytesPerCall = kMiB;
constexpr std::size_t kWorthWritingBytes = 256 * kKiB;  // While they are still in the cache.
constexpr std::size_t kReadAheadBytes = 64 * kKiB;
constexpr std::size_t kBulkReadAheadBytes = 512;  // Enough for the next header, and little to copy.

}  // namespace

void SendingHalf::start(std::shared_ptr<const Fd> socket, const std::optional<SessionKeys>& keys) {
  socket_ = std::move(socket);
  if (keys) outbox_.encrypt(keys->sending);
  queued_bytes_ = outbox_.bytes();
  tally_->note_queued(outbox_.bytes());
  SocketTally::enrol(tally_, socket_);
}

void SendingHalf::seal(Outgoing message) {
  const std::size_t before = outbox_.bytes();
  outbox_.push(message.type, message.head, std::move(message.body), tally_->blames_peer());
  queued_bytes_ += outbox_.bytes() - before;
  if (socket_) tally_->note_queued(outbox_.bytes() - before);
}

bool SendingHalf::write_some() {
  if (outbox_.bytes() == 0) return true;
  std::array<iovec, IOV_MAX> parts;
  msghdr message{.msg_iov = parts.data()};
  std::size_t offered = 0;
  for (const Buffer& part : outbox_.parts()) {
    const std::size_t size = std::min(part.size(), kBytesPerCall - offered);
    parts[message.msg_iovlen++] = {const_cast<std::byte*>(part.data()), size};
    offered += size;
    if (offered == kBytesPerCall || message.msg_iovlen == parts.size()) break;
  }
  queued_bytes_ -= offered;
  const ssize_t result = sendmsg(socket_->get(), &message, MSG_NOSIGNAL);
  if (result < 0 && errno != EAGAIN && error_ == 0) error_ = errno;
  const auto taken = static_cast<std::size_t>(std::max<ssize_t>(result, 0));
  queued_bytes_ += offered - taken;
  outbox_.pop(taken);
  return taken == offered;
}

void SendingHalf::seal_and_write() {
  for (bool has_room = true;;) {
    const std::lock_guard lock(step_);
    if (has_room && outbox_.bytes() >= (assigned_.empty() ? 1 : kWorthWritingBytes)) {
      has_room = write_some();
    } else if (assigned_.empty()) {
      return;
    } else {
      queued_bytes_ -= assigned_.front().size();
      seal(std::move(assigned_.front()));
      assigned_.pop_front();
    }
  }
}

void SendingHalf::stop_sealing() {
  const std::lock_guard lock(step_);
  assigned_.clear();
}

void SendingHalf::end_with(std::list<Outgoing> last) {
  const std::lock_guard lock(step_);
  for (Outgoing& message : std::exchange(assigned_, {})) seal(std::move(message));
  for (Outgoing& message : last) seal(std::move(message));
  write_some();
}

void ReceivingHalf::start(std::shared_ptr<const Fd> socket, const std::optional<SessionKeys>& keys) {
  socket_ = std::move(socket);
  if (keys) inbox_.decrypt(keys->receiving);
}

ReceivingHalf::Arrivals ReceivingHalf::read(std::size_t enough_bytes) {
  Arrivals arrivals;
  try {
    while (arrivals.bytes < enough_bytes && !arrivals.is_drained && !arrivals.end) read_once(arrivals);
  } catch (const Malformed& error) {
    arrivals.end = error.what();
  }
  for (const Message& message : arrivals.messages) usual_bytes_ = (usual_bytes_ + message.body.size()) / 2;
  return arrivals;
}

// One call fills the message in progress in place, and reads ahead for however many small ones follow it.
void ReceivingHalf::read_once(Arrivals& arrivals) {
  std::array<std::byte, kReadAheadBytes> ahead;
  const auto space = inbox_.space().first(std::min(inbox_.space().size(), kBytesPerCall));
  const std::size_t ahead_bytes = inbox_.in_bulk() ? kBulkReadAheadBytes : ahead.size();
  std::array parts{iovec{space.data(), space.size()}, iovec{ahead.data(), ahead_bytes}};
  msghdr header{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const ssize_t result = recvmsg(socket_->get(), &header, 0);
  if (result < 0 && errno == EAGAIN) return void(arrivals.is_drained = true);
  if (result <= 0) return void(arrivals.end = result < 0 ? error_text() : "");

  const auto count = static_cast<std::size_t>(result);
  arrivals.bytes += count;
  arrivals.is_drained = count < space.size() + ahead_bytes;  // Which spares the call that would only say so.
  const std::size_t in_place = std::min(count, space.size());
  ByteView rest = ByteView(ahead).first(count - in_place);
  std::optional<Message> message = inbox_.advance(in_place);
  if (!message) message = inbox_.take(rest);
  for (; message; message = inbox_.take(rest)) arrivals.messages.push_back(std::move(*message));
}

}  // namespace tidelock
