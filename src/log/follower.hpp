// A member of an open epoch, other than its head: syncs what the head sends, and says how far it has got.
#pragma once

#include "core/wire.hpp"
#include "log/messages.hpp"
#include "log/replica.hpp"
#include "log/witness.hpp"

namespace tidelock {

class Follower {
 public:
  // A successor's first round is not in the plan, and comes with the head's first message.
  Follower(Replica& replica, Witness& witness, std::optional<Round> first)
      : replica_(replica), witness_(witness), first_(first), received_(first.value_or(0)) {}

  Replica& replica() const { return replica_; }
  Epoch epoch() const { return replica_.place().epoch; }

  void note_plan(bool has_plan) {
    if (std::exchange(has_plan_, has_plan) != has_plan) answer();
  }

  void adopt(ConnectionPtr connection, const Message& first) {
    if (!first_) first_ = received_ = std::min(expect<Replicate>(first).first, kForever);
    connection_ = std::move(connection);
    connection_->on_message = [this](const Message& message) { receive(message); };
    connection_->on_close = [this](const std::string&) { connection_.reset(); };
    answer();
    receive(first);
  }

  void answer() {
    if (!connection_) return;
    send(*connection_,
         Replicated{std::max(*first_, replica_.synced_end()), replica_.disk_full() || witness_.disk_full(), has_plan_,
                    probe_, witness_.synced(replica_.place().log)});
  }

 private:
  void receive(const Message& message) {
    const auto batch = expect<Replicate>(message);
    well_formed(batch.epoch == epoch() && batch.first <= received_, "records out of order");
    if (std::exchange(probe_, batch.probe) != probe_) answer();
    witness_.raise(replica_.place().log, batch.witness);
    well_formed(batch.slot % 4 == 0, "a slot of part of a word");
    const RecordFormat format = replica_.format().narrowed(batch.slot);
    const Round count = format.count(message.body);
    well_formed(count <= replica_.format().fit(2 * kMaxMessageBytes), "too many records");
    const Round end = batch.first + count;
    if (end <= received_) return;  // The head repeats itself on a new connection.
    replica_.store({received_, format, format.slice(message.body, received_ - batch.first)});
    received_ = end;
  }

  Replica& replica_;
  Witness& witness_;
  std::optional<Round> first_;
  Round received_;
  bool has_plan_ = false;
  std::uint64_t probe_ = 0;
  ConnectionPtr connection_;
};

}  // namespace tidelock
