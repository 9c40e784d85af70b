// A member of an open epoch, other than its head: syncs what the head sends, and says how far it has got.
#pragma once

#include "core/wire.hpp"
#include "log/messages.hpp"
#include "log/replica.hpp"

namespace tidelock {

class Follower {
 public:
  Follower(const Tail& tail, Replica& replica) : tail_(tail), replica_(replica), received_(tail.first) {}

  Replica& replica() const { return replica_; }
  Epoch epoch() const { return tail_.epoch; }

  void adopt(ConnectionPtr connection, const Message& first) {
    connection_ = std::move(connection);
    connection_->on_message = [this](const Message& message) { receive(message); };
    connection_->on_close = [this](const std::string&) { connection_.reset(); };
    answer();
    receive(first);
  }

  void answer() {
    if (connection_) send(*connection_, Replicated{std::max(tail_.first, replica_.synced_end()), replica_.disk_full()});
  }

 private:
  void receive(const Message& message) {
    const auto batch = expect<Replicate>(message);
    well_formed(batch.epoch == tail_.epoch && batch.first <= received_, "records out of order");
    const Round end = batch.first + replica_.format().count(message.body);
    if (end <= received_) return;  // The head repeats itself on a new connection.
    replica_.store(received_, replica_.format().slice(message.body, received_ - batch.first));
    received_ = end;
  }

  Tail tail_;
  Replica& replica_;
  Round received_;
  ConnectionPtr connection_;
};

}  // namespace tidelock
