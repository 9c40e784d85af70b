// Puts one request to the coordinator, whoever that is by the time it answers.
#pragma once

#include "client/cluster_view.hpp"
#include "cluster/request.hpp"

namespace tidelock {

class ControlCall {
 public:
  // Keeps trying until it is destroyed, which is safe inside `done`.
  ControlCall(ClusterView& view, Request request, std::function<void(Answer)> done);
  const std::string& last_error() const { return last_error_; }
  bool was_rejected() const { return was_rejected_; }  // At that try.

 private:
  void keep_trying();
  bool lacks_ticket() const { return request_.needs_ticket() && request_.ticket.number == 0; }
  void send_next();

  ClusterView& view_;
  Request request_;
  std::function<void(Answer)> done_;
  ConnectionPtr connection_;
  Incarnation asked_ = 0;
  Time asked_at_{};
  std::string last_error_;
  bool was_rejected_ = false;
  Ticker ticker_;
};

}  // namespace tidelock
