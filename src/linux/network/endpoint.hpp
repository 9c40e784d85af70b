// What both kinds of connection share: calling an owner who may destroy the connection from inside the call.
#pragma once

#include <utility>

#include "core/loop.hpp"
#include "core/network.hpp"

namespace tidelock {

class Endpoint : public Connection {
 protected:
  // Returns whether the connection still exists and is open.
  bool deliver(Message message) {
    if (!on_message) return true;
    const std::weak_ptr exists = token_;
    auto callback = std::exchange(on_message, Lent{});  // The stack keeps it alive, whatever it does.
    try {
      callback(std::move(message));
    } catch (const Malformed& error) {
      if (!exists.expired()) close(error.what());
      return false;
    }
    if (exists.expired()) return false;
    if (on_message.target<Lent>() != nullptr) on_message = std::move(callback);
    return true;
  }

  void report_progress() const {
    if (on_progress) on_progress();
  }

  // The connection may be gone on return.
  void close(const std::string& reason) {
    if (std::exchange(closed_, true)) return;
    release();
    if (const auto callback = std::exchange(on_close, nullptr)) callback(reason);
  }
  bool closed() const { return closed_; }

  // Lets go of the peer and of all that is queued.
  virtual void release() = 0;

  Lifetime life_;

 private:
  // Stands in for on_message during a call, to show whether the owner has set another.
  struct Lent {
    void operator()(const Message&) const {}
  };

  std::shared_ptr<char> token_ = std::make_shared<char>();
  bool closed_ = false;
};

}  // namespace tidelock
