// Counts what each of this process's sockets delivers, and whether bytes queue on it. See core/traffic.hpp.
//
// Only a sender can see a queue. It tells the receiver by a flag in the headers of the messages that join it.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "core/traffic.hpp"
#include "linux/os/fd.hpp"

namespace tidelock {

// A connection's halves share one. Any thread may call it.
class SocketTally {
 public:
  // From now on read_all() has it, until the socket closes. One that stays within this machine is left out.
  static void enrol(const std::shared_ptr<SocketTally>& tally, const std::shared_ptr<const Fd>& socket);
  // For one caller in a process, once in each period.
  static std::vector<Traffic> read_all(bool is_own_backlog);

  void note_queued(std::size_t bytes) { queued_bytes_.fetch_add(bytes, std::memory_order_relaxed); }
  void note_sender(bool is_held_up) { is_sender_held_up_.store(is_held_up, std::memory_order_relaxed); }
  bool blames_peer() const { return blames_peer_.load(std::memory_order_relaxed); }

 private:
  struct Counts {
    std::uint64_t queued_bytes = 0;
    std::uint64_t acknowledged_bytes = 0;
    std::uint64_t received_bytes = 0;
  };

  Traffic read(const Fd& socket, bool is_own_backlog);

  std::atomic<std::uint64_t> queued_bytes_ = 0;  // Ever.
  std::atomic<bool> blames_peer_ = false;
  std::atomic<bool> is_sender_held_up_ = false;
  // Those below are guarded by the lock of the list.
  std::weak_ptr<const Fd> socket_;
  std::uint64_t peer_ = 0;
  Counts last_;
  int held_up_for_ = 0;  // Readings.
};

}  // namespace tidelock
