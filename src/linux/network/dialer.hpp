// Takes an address to an authenticated socket: resolve, connect, handshake.
//
// TCP repeats a lost first packet only after a second, and a machine that takes over a failed one's work is dialled by
// hundreds at once. So while there is no answer, a second socket tries too. The tries go round a name's addresses.
#pragma once

#include "linux/network/dial_queue.hpp"
#include "linux/network/handshake.hpp"
#include "linux/network/socket.hpp"
#include "linux/os/event_loop.hpp"

namespace tidelock {

class Dialer {
 public:
  // Gets a socket, or else the reason why not. Called once, never inside the constructor, and may destroy the dialer.
  using Done = std::function<void(Fd socket, const std::string& reason)>;
  Dialer(EventLoop& loop, Resolver& resolver, DialQueue& queue, const ClusterKey& key, const Address& address,
         Lane lane, Done done);

  const std::optional<SessionKeys>& keys() const { return keys_; }  // If the listener asked to encrypt.
  Rejection rejection() const { return rejection_; }

 private:
  void connect(const std::string& last_error);
  void race_after(Duration wait);
  void await_connection();
  void on_ready();
  bool shake_hands();
  void give_up_after(Duration timeout, const char* reason);
  void finish(Fd socket, const std::string& reason);

  EventLoop& loop_;
  ClusterKey key_;
  Lane lane_;
  Done done_;
  std::vector<SocketAddress> addresses_;
  std::size_t tried_ = 0;  // Of those, by the first socket,
  std::size_t raced_ = 0;  // and how far the second has gone round.
  Fd socket_;
  Watch watch_;
  Fd rival_;
  Watch rival_watch_;
  bool connected_ = false;
  Incoming<handshake::Challenge> challenge_;
  Digest secret_ = random_digest();
  handshake::Response response_;
  std::optional<SessionKeys> keys_;
  Rejection rejection_ = Rejection::none;
  Incoming<handshake::Verdict> verdict_;
  DialQueue::Ticket ticket_;
  Lifetime step_;  // Renewed with each step, which cancels the last one's timeout.
};

}  // namespace tidelock
