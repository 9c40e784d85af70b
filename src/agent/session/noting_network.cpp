#include "agent/session/noting_network.hpp"

#include <utility>

#include "core/loop.hpp"

namespace tidelock {
namespace {

// A callback may replace itself, or destroy this, so each is called by a copy.
class NotedConnection final : public Connection {
 public:
  NotedConnection(ConnectionPtr inner, Task on_answer) : inner_(std::move(inner)), on_answer_(std::move(on_answer)) {
    inner_->on_message = [this](Message message) {
      if (on_answer_) std::exchange(on_answer_, nullptr)();
      if (const auto callback = on_message) callback(std::move(message));
    };
    inner_->on_progress = [this] {
      if (on_progress) on_progress();
    };
    inner_->on_close = [this](const std::string& reason) {
      rejection = inner_->rejection;
      if (const auto callback = on_close) callback(reason);
    };
  }

  void send(std::uint8_t type, Buffer head, Buffers body) override {
    inner_->send(type, std::move(head), std::move(body));
  }
  std::size_t queued_bytes() const override { return inner_->queued_bytes(); }
  bool may_write() const override { return inner_->may_write(); }

 private:
  ConnectionPtr inner_;
  Task on_answer_;
};

}  // namespace

ConnectionPtr NotingNetwork::dial(const Address& address, Lane lane) {
  return note(address, network_.dial(address, lane));
}

ConnectionPtr NotingNetwork::dial_wide(const Address& address, Lane lane) {
  return note(address, network_.dial_wide(address, lane));
}

ConnectionPtr NotingNetwork::note(const Address& address, ConnectionPtr connection) {
  unanswered_[++dials_] = address;
  return std::make_unique<NotedConnection>(std::move(connection), [this, dial = dials_] { unanswered_.erase(dial); });
}

std::set<Address> NotingNetwork::take_unanswered() {
  std::set<Address> addresses;
  for (auto& [dial, address] : std::exchange(unanswered_, {})) addresses.insert(std::move(address));
  return addresses;
}

}  // namespace tidelock
