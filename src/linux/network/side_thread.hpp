// A thread that does the socket work of some connections, while their messages still come and go on the owner's loop.
// Readers are served this way, so that checksums, encryption and system calls for ten of them do not hold up the loop
// that saves the output.
#pragma once

#include "linux/keys/cipher.hpp"
#include "linux/network/endpoint.hpp"
#include "linux/os/loop_thread.hpp"

namespace tidelock {

class SideThread {
 public:
  // Must outlive its connections.
  explicit SideThread(Loop& owner) : owner_(owner) {}

  // For a peer that has proved the read-only key. Its queued_bytes() is as of its last send.
  ConnectionPtr adopt_reader(Fd socket, const std::optional<SessionKeys>& keys);

 private:
  Loop& owner_;
  EventLoop loop_;
  LoopThread thread_{"readers", loop_};
};

}  // namespace tidelock
