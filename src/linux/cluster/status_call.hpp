// One question to the coordinator, with no second try: whoever watches a cluster asks again soon anyway.
#pragma once

#include "cluster/request.hpp"
#include "core/wire.hpp"

namespace tidelock {

class StatusCall {
 public:
  // It gets nothing if the coordinator refuses, or does not answer in time. It may destroy the call.
  using Done = std::function<void(std::optional<Status>)>;

  StatusCall(Loop& loop, Network& network, const Machine& coordinator, Request request, Done done)
      : done_(std::move(done)) {
    constexpr Duration kPatience = 1500ms;
    loop.after(coordinator.address.empty() ? Duration{} : kPatience, life_.guard([this] { finish(std::nullopt); }));
    if (coordinator.address.empty()) return;
    request.to = coordinator.incarnation;
    connection_ = network.dial(coordinator.address, Lane::control);
    connection_->on_close = [this](const std::string&) { finish(std::nullopt); };
    connection_->on_message = [this](const Message& message) {
      auto answer = expect<Answer>(message);
      finish(answer.refusal.empty() && answer.failure.empty() ? std::optional(std::move(answer.status)) : std::nullopt);
    };
    send(*connection_, request);
  }

 private:
  void finish(std::optional<Status> status) {
    life_.renew();
    connection_.reset();
    std::exchange(done_, nullptr)(std::move(status));
  }

  Done done_;
  ConnectionPtr connection_;
  Lifetime life_;
};

}  // namespace tidelock
