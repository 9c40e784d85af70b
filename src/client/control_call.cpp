#include "client/control_call.hpp"

#include "cluster/grace.hpp"
#include "core/wire.hpp"

namespace tidelock {
namespace {
constexpr Duration kPatience = 3s;
}

ControlCall::ControlCall(ClusterView& view, Request request, std::function<void(Answer)> done)
    : view_(view),
      request_(std::move(request)),
      done_(std::move(done)),
      ticker_(view.loop(), 20ms, [this] { keep_trying(); }) {
  keep_trying();
}

void ControlCall::keep_trying() {
  const Machine& coordinator = view_.cluster().coordinator;
  const Duration waited = view_.loop().now() - asked_at_;
  const Duration patience = kPatience + 2 * grace_for_logs(view_.plan().logs.size());
  if (!done_) return;
  if (asked_ != 0 && (!connection_ || waited > 200ms)) view_.hurry();
  if (coordinator.incarnation == 0 || (connection_ && asked_ == coordinator.incarnation && waited < patience)) return;

  if (request_.call != 0) ++request_.resends;
  if (request_.call == 0 && !request_.only_reads()) request_.call = view_.loop().random() | 1;
  if (asked_ != coordinator.incarnation) request_.is_carried_over |= request_.ticket.number != 0;
  request_.to = asked_ = coordinator.incarnation;
  if (request_.term == 0) request_.term = view_.cluster().history.now().term;
  if (request_.verb == Verb::set_standing && request_.standing == Standing::forgotten)
    request_.forgets_disk |= view_.cluster().has_new_disk(view_.cluster().find_machine(request_.machine));
  connection_ = view_.network().dial(coordinator.address, Lane::control);
  connection_->on_progress = [this] { asked_at_ = view_.loop().now(); };
  connection_->on_close = [this](const std::string& reason) {
    last_error_ = reason;
    was_rejected_ = connection_->rejection != Rejection::none;
    connection_.reset();
  };
  connection_->on_message = [this](const Message& message) {
    auto answer = expect<Answer>(message);
    if (lacks_ticket()) {
      well_formed(answer.ticket.number != 0, "an answer with no ticket");
      request_.ticket = answer.ticket;
      return send_next();
    }
    connection_.reset();
    std::exchange(done_, nullptr)(std::move(answer));
  };
  send_next();
}

void ControlCall::send_next() {
  asked_at_ = view_.loop().now();
  send(*connection_, lacks_ticket() ? Request{.verb = Verb::ticket, .to = asked_} : request_);
}

}  // namespace tidelock
