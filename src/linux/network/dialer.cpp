#include "linux/network/dialer.hpp"

namespace tidelock {
namespace {

constexpr Duration kTurnTimeout = 10s;
constexpr Duration kResolveTimeout = 5s;
constexpr Duration kConnectTimeout = 2s;
constexpr Duration kFirstRace = 100ms;
constexpr const char* kHungUp = "the peer closed the connection during the handshake";

template <class Record>
bool receive(Incoming<Record>& incoming, const Fd& socket) {
  well_formed(incoming.read(socket) != Incoming<Record>::Status::closed, kHungUp);
  return incoming.complete();
}

}  // namespace

Dialer::Dialer(EventLoop& loop, Resolver& resolver, DialQueue& queue, const ClusterKey& key, const Address& address,
               Lane lane, Done done)
    : loop_(loop), key_(key), lane_(lane), done_(std::move(done)) {
  give_up_after(kTurnTimeout, "too many connections to it are being made");
  ticket_ = queue.join(address, lane, step_.guard([this, &resolver, address] {
    give_up_after(kResolveTimeout, "the name server did not answer");
    resolver.resolve(address, step_.guard([this](const std::vector<SocketAddress>& found) {
      addresses_ = found;
      connect("the host is unknown");
    }));
  }));
}

void Dialer::connect(const std::string& last_error) {
  if (tried_ == addresses_.size()) return finish({}, last_error);
  watch_ = {};
  socket_ = start_connect(addresses_[tried_++]);
  if (!socket_) return connect(error_text());
  raced_ = tried_;
  await_connection();
  give_up_after(kConnectTimeout, "the host did not answer");
  race_after(kFirstRace);
}

void Dialer::await_connection() {
  watch_ = loop_.watch(socket_.get(), EPOLLOUT, [this](std::uint32_t) { on_ready(); });
}

// The first socket stays in the race, so a peer that is merely far away is reached no later.
void Dialer::race_after(Duration wait) {
  loop_.after(wait, step_.guard([this, wait] {
    race_after(2 * wait);
    rival_watch_ = {};
    rival_ = start_connect(addresses_[raced_++ % addresses_.size()]);
    if (!rival_) return;
    rival_watch_ = loop_.watch(rival_.get(), EPOLLOUT, [this](std::uint32_t) {
      const bool has_won = connect_error(rival_) == 0;
      rival_watch_ = {};
      if (!has_won) return;
      watch_ = {};
      socket_ = std::move(rival_);
      await_connection();
    });
  }));
}

void Dialer::on_ready() {
  if (!connected_) {
    if (const int error = connect_error(socket_)) return connect(error_text(error));
    connected_ = true;
    watch_.set_events(EPOLLIN);
    rival_watch_ = {};
    rival_ = {};
    return give_up_after(handshake::kTimeout, "the peer did not finish the handshake");
  }
  try {
    if (!shake_hands()) return;
  } catch (const Rejected& error) {
    rejection_ = error.why;
    return finish({}, error.what());
  } catch (const Malformed& error) {
    return finish({}, error.what());
  }
  finish(std::move(socket_), {});
}

// Returns whether both ends have proved the key.
bool Dialer::shake_hands() {
  if (!challenge_.complete()) {
    if (!receive(challenge_, socket_)) return false;
    response_ = handshake::respond(key_, challenge_.record, lane_, secret_);
    handshake::check_encrypts(challenge_.record);
    well_formed(send_at_once(socket_, handshake::bytes_of(response_)), kHungUp);
    return false;
  }
  if (!receive(verdict_, socket_)) return false;
  keys_ = handshake::confirm(key_, challenge_.record, response_, verdict_.record, secret_);
  return true;
}

void Dialer::give_up_after(Duration timeout, const char* reason) {
  step_.renew();
  loop_.after(timeout, step_.guard([this, reason] { finish({}, reason); }));
}

void Dialer::finish(Fd socket, const std::string& reason) {
  step_.renew();
  watch_ = {};
  rival_watch_ = {};
  ticket_.reset();
  std::exchange(done_, nullptr)(std::move(socket), reason);
}

}  // namespace tidelock
