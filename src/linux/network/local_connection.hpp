// A connection from a loop to itself. Messages change hands with no socket and no checksum, and with no copy unless a
// body has several parts.
#pragma once

#include "linux/network/endpoint.hpp"

namespace tidelock {

class LocalConnection final : public Endpoint {
 public:
  static std::pair<ConnectionPtr, ConnectionPtr> make_pair(Loop& loop) {
    auto a = std::make_unique<LocalConnection>(loop);
    auto b = std::make_unique<LocalConnection>(loop);
    a->peer_ = b.get();
    b->peer_ = a.get();
    return {std::move(a), std::move(b)};
  }

  explicit LocalConnection(Loop& loop) : loop_(loop) {}
  ~LocalConnection() override { release(); }

  void send(std::uint8_t type, Buffer head, Buffers body) override {
    if (peer_ == nullptr) return;
    Message message{type, std::move(head), Buffer::join(body)};
    const std::size_t size = message.head.size() + message.body.size();
    if (size > kMaxMessageBytes) {
      release();
      return loop_.post(life_.guard([this] { close("a message is too long"); }));
    }
    peer_->incoming_bytes_ += size;
    loop_.post(peer_->life_.guard([peer = peer_, size, message = std::move(message)]() mutable {
      peer->incoming_bytes_ -= size;
      if (!peer->closed()) peer->deliver(std::move(message));
    }));
  }
  std::size_t queued_bytes() const override { return peer_ != nullptr ? peer_->incoming_bytes_ : 0; }
  bool may_write() const override { return true; }

 private:
  void release() override {
    LocalConnection* peer = std::exchange(peer_, nullptr);
    if (peer == nullptr) return;
    peer->peer_ = nullptr;
    loop_.post(peer->life_.guard([peer] { peer->close("the peer closed the connection"); }));
  }

  Loop& loop_;
  LocalConnection* peer_ = nullptr;
  std::size_t incoming_bytes_ = 0;
};

}  // namespace tidelock
