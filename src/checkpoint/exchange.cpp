#include "checkpoint/exchange.hpp"

#include "core/wire.hpp"

namespace tidelock {
namespace {

constexpr Duration kPatience = 3s;

}  // namespace

void SnapshotServer::adopt(ConnectionPtr connection, const Message& first) {
  Session& session = sessions_.add(std::move(connection));
  const auto receive = [this, &session](const Message& message) {
    message.type == Chunk::kType ? accept_gift(session, message) : serve(session, message);
  };
  session.connection->on_message = receive;
  receive(first);
}

void SnapshotServer::accept_gift(Session& session, const Message& chunk) {
  well_formed(session.connection->may_write(), "snapshots under a read-only key");
  const auto snapshots = session.gift.receive(run_, chunk);
  if (!snapshots) return;
  well_formed(!snapshots->empty(), "snapshots of another observation");
  for (const Snapshot& snapshot : *snapshots) checkpoints_.add(snapshot);
}

void SnapshotServer::serve(Session& session, const Message& message) const {
  auto request = expect<WantSnapshots>(message);
  // Or a few bytes could ask for one large snapshot a thousand times over.
  std::ranges::sort(request.nodes);
  request.nodes.erase(std::unique(request.nodes.begin(), request.nodes.end()), request.nodes.end());
  const bool idle = (!session.answer || session.answer->finished()) && session.connection->queued_bytes() == 0;
  well_formed(request.run == run_ && checkpoints_.loaded() && stretches_.loaded() && idle && !session.reading,
              "an untimely request");
  for (const NodeId node : request.again ? request.nodes : std::vector<NodeId>{})
    checkpoints_.verify(request.cut, node);
  const Round cut = request.cut;
  const std::vector<Snapshot> at_hand = checkpoints_.find(cut, request.nodes);
  std::erase_if(request.nodes, [&](NodeId node) { return checkpoints_.find(cut, node) != nullptr; });
  if (!is_record_key(cut) && cut % stride_ != 0) request.nodes.clear();
  session.reading = true;
  const auto answer = [this, &session, cut, snapshots = at_hand](const std::vector<Snapshot>& records) mutable {
    for (const Snapshot& record : records) snapshots.push_back(is_record_key(cut) ? record : snapshot_in(record, cut));
    session.reading = false;
    session.answer.emplace(loop_, *session.connection, run_, snapshots);
  };
  stretches_.read(is_record_key(cut) ? stretch_of(cut) : cut / stride_, request.nodes, session.life.guard(answer));
}

SnapshotRequest::SnapshotRequest(Loop& loop, Network& network, const Machine& source, RunId run, Round cut,
                                 const std::vector<NodeId>& nodes, Done done, bool again, ConnectionPtr idle)
    : run_(run),
      done_(std::move(done)),
      connection_(idle ? std::move(idle) : network.dial(source.address, Lane::checkpoint)),
      watchdog_(loop, kPatience, [this] {
        if (done_ && !std::exchange(heard_, false)) finish(std::nullopt);
      }) {
  connection_->on_message = [this](const Message& message) { receive(message); };
  connection_->on_progress = [this] { heard_ = true; };
  connection_->on_close = [this](const std::string&) { finish(std::nullopt); };
  send(*connection_, WantSnapshots{run, cut, nodes, again, source.incarnation});
}

void SnapshotRequest::receive(const Message& message) {
  heard_ = true;
  if (auto snapshots = bundle_.receive(run_, message)) finish(std::move(snapshots));
}

void SnapshotRequest::finish(std::optional<std::vector<Snapshot>> snapshots) {
  if (!snapshots) connection_.reset();
  if (connection_) {
    connection_->on_message = [](const Message&) { well_formed(false, "an answer to nothing"); };
    connection_->on_progress = nullptr;
    connection_->on_close = [](const std::string&) {};
  }
  std::exchange(done_, nullptr)(std::move(snapshots));
}

}  // namespace tidelock
