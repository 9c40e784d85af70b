// Serves one lane for all of a machine's runs. A connection's first message begins with the run that it is about, and
// the agent that it is meant for. An address may lead to another machine, or to a copy of the cluster, and whoever
// dialled would take that one's answers for the word of the one that it wanted.
#pragma once

#include "core/machine.hpp"
#include "core/sessions.hpp"
#include "core/wire.hpp"

namespace tidelock {

class RunRouter {
 public:
  // It is given the first message too. Dropping the connection says that the run is not open here.
  using Adopt = std::function<void(RunId, ConnectionPtr, const Message&)>;

  RunRouter(Network& network, Lane lane, Incarnation self, Adopt adopt)
      : network_(network), lane_(lane), self_(self), adopt_(std::move(adopt)) {
    network.serve(lane, [this](ConnectionPtr connection) {
      Caller& caller = callers_.add(std::move(connection));
      caller.connection->on_message = [this, &caller](const Message& message) { route(caller, message); };
    });
  }
  ~RunRouter() { network_.serve(lane_, nullptr); }

 private:
  struct Caller {
    ConnectionPtr connection;
  };
  struct Opening {
    RunId run = 0;
    Incarnation to = 0;
    TL_FIELDS(run, to)
  };

  void route(Caller& caller, const Message& message) {
    const auto [run, to] = decode<Opening>(message.head);
    ConnectionPtr connection = std::move(caller.connection);
    callers_.close(caller);
    // The caller need not be at fault: it may not have heard yet that this machine has restarted.
    if (to == self_) adopt_(run, std::move(connection), message);
  }

  Network& network_;
  Lane lane_;
  Incarnation self_;
  Adopt adopt_;
  Sessions<Caller> callers_;
};

}  // namespace tidelock
