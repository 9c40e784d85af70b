// The two directions of a connection's socket: all that is done for each byte, and no decision. They share only the
// descriptor, and know no loop. So either can be lent to another thread for one job, while the connection leaves it
// alone.
#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "linux/network/framing.hpp"
#include "linux/network/socket_tally.hpp"
#include "linux/os/fd.hpp"

namespace tidelock {

struct Outgoing {
  std::uint8_t type = 0;
  Buffer head;
  Buffers body;

  std::size_t size() const { return head.size() + Buffer::total_size(body); }
};

class SendingHalf {
 public:
  void start(std::shared_ptr<const Fd> socket, const std::optional<SessionKeys>& keys);
  const std::shared_ptr<SocketTally>& tally() const { return tally_; }
  void seal(Outgoing message);
  // One system call. Says whether the socket took all that it was offered.
  bool write_some();
  // For the next job. They must have been counted by expect().
  void assign(std::list<Outgoing> messages) { assigned_ = std::move(messages); }
  // The job. It goes on until all is written, or the socket is full.
  void seal_and_write();
  bool has_unwritten() const { return outbox_.bytes() > 0; }
  int error() const { return error_; }

  // The rest may be called while the half is lent.
  void expect(std::size_t bytes) { queued_bytes_ += bytes; }
  // Never counts what the peer may have already, since that may answer before the half is back.
  std::size_t queued_bytes() const { return queued_bytes_; }
  // A trunk's bodies are a ring's slots, which may be overwritten once either of these has returned. None may still get
  // a valid tag then. The first drops what the job has yet to seal; the second seals that and `last`, and writes once.
  void stop_sealing();
  void end_with(std::list<Outgoing> last);

 private:
  std::shared_ptr<const Fd> socket_;
  std::shared_ptr<SocketTally> tally_ = std::make_shared<SocketTally>();
  Outbox outbox_;
  int error_ = 0;
  std::atomic<std::size_t> queued_bytes_ = 0;
  std::list<Outgoing> assigned_;
  std::mutex step_;  // A job holds it for one message, or one system call, at a time.
};

class ReceivingHalf {
 public:
  struct Arrivals {
    std::vector<Message> messages;
    std::size_t bytes = 0;
    bool is_drained = false;
    std::optional<std::string> end;  // Why nothing will follow. It is empty if the peer has closed the connection.
  };

  void start(std::shared_ptr<const Fd> socket, const std::optional<SessionKeys>& keys);
  // Reads until it has that many bytes, or there are no more.
  Arrivals read(std::size_t enough_bytes);
  Inbox& inbox() { return inbox_; }
  std::size_t usual_bytes() const { return usual_bytes_; }  // Of a message, lately.

 private:
  void read_once(Arrivals& arrivals);

  std::shared_ptr<const Fd> socket_;
  Inbox inbox_;
  std::size_t usual_bytes_ = 0;
};

}  // namespace tidelock
