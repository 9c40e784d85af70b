// A thread that does the socket work of some connections, while their messages still come and go on the owner's loop.
// Readers are served this way, so that checksums, encryption and system calls for ten of them do not hold up the loop
// that saves the output.
#pragma once

#include "linux/network/dialer.hpp"
#include "linux/network/endpoint.hpp"
#include "linux/network/handshake.hpp"
#include "linux/network/socket.hpp"
#include "linux/os/loop_thread.hpp"

namespace tidelock {

class SideThread {
 public:
  // Must outlive its connections, whose queued_bytes() is as of their last send.
  SideThread(Loop& owner, const char* name) : owner_(owner), thread_(name, loop_) {}

  ConnectionPtr adopt(Fd socket, bool may_write, const std::optional<SessionKeys>& keys);
  // Only the handshake is done here. The connection then belongs to `owner`, which is the owner's loop.
  ConnectionPtr dial_for(EventLoop& owner, const ClusterKey& key, const Address& address, Lane lane);

 private:
  Loop& owner_;
  EventLoop loop_;
  Resolver resolver_{loop_};
  DialQueue dials_{loop_};
  std::map<std::uint64_t, Dialer> dialers_;  // The side thread's.
  std::uint64_t last_dial_ = 0;
  LoopThread thread_;
  Lifetime life_;
};

}  // namespace tidelock
