// Two ways for a process to work its wires.
#pragma once

#include <liburing.h>
#include <sys/epoll.h>

#include "wire.hpp"

namespace tidelock::prototype {

class Driver {
 public:
  virtual ~Driver() = default;
  virtual void flush() = 0;  // Sends what is new, without waiting.
  virtual void wait() = 0;   // Flushes, sleeps until a socket or the actor's bell has news, and takes that in.
};

class EpollDriver final : public Driver {
 public:
  EpollDriver(Actor& actor, std::span<Wire> wires) : actor_(actor), wires_(wires), full_(wires.size()) {
    watch(EPOLL_CTL_ADD, actor.event_fd, EPOLLIN | EPOLLET, wires.size());  // By edge, so it need never be read.
    for (std::size_t i = 0; i < wires.size(); ++i) watch(EPOLL_CTL_ADD, wires[i].socket(), EPOLLIN, i);
  }

  void flush() override {
    for (std::size_t i = 0; i < wires_.size(); ++i) {
      bool full = false;
      while (const msghdr* message = full ? nullptr : wires_[i].to_send()) {
        const ssize_t bytes = sendmsg(wires_[i].socket(), message, MSG_DONTWAIT);
        full = bytes < 0 && errno == EAGAIN;
        if (!full) wires_[i].sent(or_fail(bytes, "send"));
      }
      if (full != full_[i]) watch(EPOLL_CTL_MOD, wires_[i].socket(), full ? EPOLLIN | EPOLLOUT : EPOLLIN, i);
      full_[i] = full;
    }
  }

  void wait() override {
    flush();
    std::array<epoll_event, 64> events;
    const int count = epoll_wait(epoll_.get(), events.data(), events.size(), -1);
    actor_.bell.waiting_for = kAwake;
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      if (event.data.u64 == wires_.size() || (event.events & EPOLLIN) == 0) continue;
      Wire& wire = wires_[event.data.u64];
      wire.received(or_fail(recv(wire.socket(), wire.space().data(), wire.space().size(), MSG_DONTWAIT), "receive"));
    }
  }

 private:
  void watch(int operation, int fd, std::uint32_t events, std::uint64_t index) {
    epoll_event event{events, {.u64 = index}};
    or_fail(epoll_ctl(epoll_.get(), operation, fd, &event), "watch a socket");
  }

  Actor& actor_;
  std::span<Wire> wires_;
  std::vector<bool> full_;
  Fd epoll_{epoll_create1(0)};
};

// Each wire always has a receive under way, and at most one send. One system call submits them all and waits.
class UringDriver final : public Driver {
 public:
  UringDriver(Actor& actor, std::span<Wire> wires) : actor_(actor), wires_(wires), sending_(wires.size()) {
    const unsigned flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN;
    TL_ASSERT(io_uring_queue_init(2 * wires.size() + 1, &ring_, flags) == 0);
    listen_to_bell();
    for (std::size_t i = 0; i < wires.size(); ++i) receive(i);
  }

  void flush() override {
    if (queue_sends()) io_uring_submit(&ring_);
    reap();
  }

  void wait() override {
    queue_sends();
    io_uring_submit_and_wait(&ring_, 1);
    actor_.bell.waiting_for = kAwake;
    reap();
  }

 private:
  enum Kind : std::uint8_t { kBell, kSend, kReceive, kKinds };

  io_uring_sqe* next(Kind kind, std::size_t wire) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_sqe_set_data64(entry, wire * kKinds + kind);
    return entry;
  }
  void listen_to_bell() { io_uring_prep_read(next(kBell, 0), actor_.event_fd, &rings_, sizeof rings_, 0); }
  void receive(std::size_t i) {
    io_uring_prep_recv(next(kReceive, i), wires_[i].socket(), wires_[i].space().data(), wires_[i].space().size(), 0);
  }

  bool queue_sends() {
    bool any = false;
    for (std::size_t i = 0; i < wires_.size(); ++i) {
      if (const msghdr* message = sending_[i] ? nullptr : wires_[i].to_send()) {
        io_uring_prep_sendmsg(next(kSend, i), wires_[i].socket(), message, 0);
        any = sending_[i] = true;
      }
    }
    return any;
  }

  void reap() {
    for (io_uring_cqe* done = nullptr; io_uring_peek_cqe(&ring_, &done) == 0; io_uring_cqe_seen(&ring_, done)) {
      TL_ASSERT(done->res > 0);
      const std::size_t i = done->user_data / kKinds;
      switch (done->user_data % kKinds) {
        case kBell: listen_to_bell(); break;
        case kSend: wires_[i].sent(done->res), sending_[i] = false; break;
        default: wires_[i].received(done->res), receive(i);
      }
    }
  }

  Actor& actor_;
  std::span<Wire> wires_;
  std::vector<bool> sending_;
  io_uring ring_{};
  eventfd_t rings_ = 0;
};

}  // namespace tidelock::prototype
