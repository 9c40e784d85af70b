// One end of a connection. It holds what is on its way to it, and has at most one event pending: the next arrival.
#pragma once

#include <deque>

#include "core/network.hpp"
#include "core/traffic.hpp"

namespace tidelock::sim {

class Computer;
class Process;
class World;

class Socket {
 public:
  Socket(World& world, Computer& computer, Lane lane) : world_(world), computer_(computer), lane_(lane) {}
  Socket(const Socket&) = delete;

  // `far` goes to whoever serves `address` when the request gets there.
  ConnectionPtr connect(Process& dialler, Socket& far, Address address);
  // Tells the owner at once, and the peer when the network allows. Some of what was sent may never arrive.
  void close(const char* reason);
  void retry();

  bool leaves_its_computer() const { return &peer_->computer_ != &computer_; }
  Traffic read_traffic(bool is_own_backlog);

  bool closed() const { return closed_; }
  Process* process() const { return process_; }

 private:
  class Handle;

  struct Packet {
    enum class Kind { open, message, close } kind;
    Message message;
    Time arrival{};
    Time queued_at{};
    std::size_t size() const { return message.head.size() + message.body.size(); }
  };

  void send(Message message);
  void enqueue(Packet packet);
  void lose_some_of_inbox();
  void await_next();
  bool has_path() const;  // For the first packet in the inbox.
  void arrive();
  void wait_for_path();
  void time_out();
  void accept();
  void hand_over(Message message);

  World& world_;
  Computer& computer_;
  Lane lane_;
  Address address_;             // That was dialled to reach this end.
  Process* process_ = nullptr;  // Null until accepted.
  Socket* peer_ = nullptr;
  Connection* handle_ = nullptr;
  bool closed_ = false;

  std::deque<Packet> inbox_;
  std::size_t inbox_bytes_ = 0;
  Time wire_busy_until_{};
  bool awaiting_ = false;
  bool blocked_ = false;
  std::uint64_t arrivals_ = 0;
  std::uint64_t bytes_in_ = 0;  // Since the last reading.
  std::uint64_t bytes_out_ = 0;
  int held_up_for_ = 0;  // Readings.
  bool blames_peer_ = false;
};

}  // namespace tidelock::sim
