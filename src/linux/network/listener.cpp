#include "linux/network/listener.hpp"

#include "linux/os/limits.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kMaxStrangers = 1024;
constexpr int kAcceptsPerTurn = 32;
// When all places are taken, the oldest stranger gives up its own, but only after time enough to answer. Without the
// first rule idle connections would lock out real ones; without the second, a rush of real ones would evict each other.
constexpr Duration kGrace = 250ms;
constexpr Duration kPause = 10ms;

}  // namespace

Listener::Listener(EventLoop& loop, const ClusterKey& key, const Address& address)
    : loop_(loop),
      key_(key),
      socket_(listen_on(address)),
      watch_(loop.watch(socket_.get(), EPOLLIN, [this](std::uint32_t) { accept_some(); })),
      max_strangers_(std::min(kMaxStrangers, descriptor_limit() / 4)),
      sweep_(loop, 1s, [this] { drop_overdue(); }) {
  if (!key.may_write()) throw BadInput("an agent needs the cluster's full key, and this one is read-only");
}

void Listener::accept_some() {
  for (int i = 0; i < kAcceptsPerTurn; ++i) {
    if (strangers_.size() < max_strangers_) {
      Fd socket(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (socket) {
        greet(std::move(socket));
        continue;
      }
      if (errno != EMFILE && errno != ENFILE && errno != ENOBUFS && errno != ENOMEM) return;
    }
    if (make_room()) continue;
    watch_.set_events(0);  // The rest wait in the kernel's queue.
    return loop_.after(kPause, life_.guard([this] { watch_.set_events(EPOLLIN); }));
  }
}

bool Listener::make_room() {
  if (strangers_.empty() || loop_.now() - strangers_.front().since < kGrace) return false;
  strangers_.pop_front();
  return true;
}

void Listener::greet(Fd socket) {
  const handshake::Challenge challenge{.nonce = random_digest(), .encrypt = encrypt_};
  if (!send_at_once(socket, handshake::bytes_of(challenge))) return;
  const auto stranger = strangers_.insert(strangers_.end(), {loop_.now(), std::move(socket), {}, challenge});
  stranger->watch = loop_.watch(stranger->socket.get(), EPOLLIN, [this, stranger](std::uint32_t) { hear(stranger); });
}

void Listener::hear(Strangers::iterator stranger) {
  using Status = Incoming<handshake::Response>::Status;
  const Status status = stranger->response.read(stranger->socket);
  if (status == Status::partial) return;
  stranger->watch = {};
  if (status == Status::complete) {
    const handshake::Response& response = stranger->response.record;
    const auto admission = handshake::judge(key_, stranger->challenge, response);
    const handshake::Verdict verdict = admission ? admission->verdict : handshake::Verdict{};
    if (send_at_once(stranger->socket, handshake::bytes_of(verdict)) && admission) {
      TcpNetwork* network = routes_.at(static_cast<std::size_t>(response.lane));
      if (network != nullptr)
        network->adopt(std::move(stranger->socket), response.lane, response.rights, admission->keys);
    }
  }
  strangers_.erase(stranger);
}

void Listener::drop_overdue() {
  while (!strangers_.empty() && loop_.now() - strangers_.front().since > handshake::kTimeout) strangers_.pop_front();
}

}  // namespace tidelock
