// The checkpoint lane. A machine that wants snapshots asks for them: a keeper does so to hold another copy, and a
// node's new machine does so to restore it. Only a replay's client gives them unasked.
#pragma once

#include "checkpoint/checkpoint_store.hpp"
#include "checkpoint/stretch_store.hpp"
#include "checkpoint/transfer.hpp"
#include "core/sessions.hpp"

namespace tidelock {

struct WantSnapshots {
  static constexpr std::uint8_t kType = 1;
  RunId run = 0;
  Round cut = 0;
  std::vector<NodeId> nodes;
  bool again = false;  // The last answer lacked some of them, or had them damaged.
  Incarnation to = 0;
  TL_FIELDS(run, to, cut, nodes, again)
};

// Answers requests, with what is in this machine's stores. A cut that ends a stretch is found in that stretch's record.
class SnapshotServer {
 public:
  SnapshotServer(Loop& loop, RunId run, Round stride, CheckpointStore& checkpoints, StretchStore& stretches)
      : loop_(loop), run_(run), stride_(stride), checkpoints_(checkpoints), stretches_(stretches) {}

  void adopt(ConnectionPtr connection, const Message& first);

 private:
  struct Session {
    ConnectionPtr connection;
    std::optional<BundleSender> answer;
    BundleReceiver gift;
    bool reading = false;
    Lifetime life;
  };
  void accept_gift(Session& session, const Message& chunk);
  void serve(Session& session, const Message& message) const;

  Loop& loop_;
  RunId run_;
  Round stride_;
  CheckpointStore& checkpoints_;
  StretchStore& stretches_;
  Sessions<Session> sessions_;
};

// One request. Destroy it to give up.
class SnapshotRequest {
 public:
  // `done` gets the snapshots that the source had, or nothing if it could not be asked.
  using Done = std::function<void(std::optional<std::vector<Snapshot>>)>;
  SnapshotRequest(Loop& loop, Network& network, const Machine& source, RunId run, Round cut,
                  const std::vector<NodeId>& nodes, Done done, bool again = false, ConnectionPtr idle = nullptr);
  // Once it is done: the connection, if that can serve for another request.
  ConnectionPtr release() { return std::move(connection_); }

 private:
  void receive(const Message& message);
  void finish(std::optional<std::vector<Snapshot>> snapshots);

  RunId run_;
  Done done_;
  ConnectionPtr connection_;
  BundleReceiver bundle_;
  bool heard_ = false;
  Ticker watchdog_;
};

}  // namespace tidelock
