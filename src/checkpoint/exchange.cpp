#include "checkpoint/exchange.hpp"

#include "core/wire.hpp"

namespace tidelock {
namespace {

constexpr Duration kPatience = 3s;

}  // namespace

PieceServer::PieceServer(Loop& loop, Network& network, RunId run, Shelf& shelf)
    : loop_(loop), network_(network), run_(run), shelf_(shelf) {
  network.serve(Lane::checkpoint, [this](ConnectionPtr accepted) {
    Session& session = sessions_.add(std::move(accepted));
    session.connection->on_message = [this, &session](const Message& message) {
      message.type == Chunk::kType ? accept_gift(session, message) : serve(session, message);
    };
  });
}

PieceServer::~PieceServer() { network_.serve(Lane::checkpoint, nullptr); }

void PieceServer::accept_gift(Session& session, const Message& chunk) {
  well_formed(session.connection->may_write(), "pieces under a read-only key");
  const auto pieces = session.gift.receive(run_, chunk);
  if (!pieces) return;
  well_formed(!pieces->empty(), "pieces of another observation");
  for (const Piece& piece : *pieces) shelf_.add(piece);
}

void PieceServer::serve(Session& session, const Message& message) const {
  auto request = expect<WantPieces>(message);
  // Or a few bytes could ask for one large piece a thousand times over.
  std::ranges::sort(request.nodes);
  request.nodes.erase(std::unique(request.nodes.begin(), request.nodes.end()), request.nodes.end());
  const bool idle = (!session.answer || session.answer->finished()) && session.connection->queued_bytes() == 0;
  well_formed(request.run == run_ && shelf_.loaded() && idle, "an untimely request");
  session.answer.emplace(loop_, *session.connection, run_, shelf_.find(request.cut, request.nodes));
}

PieceRequest::PieceRequest(Loop& loop, Network& network, const Address& source, RunId run, Round cut,
                           const std::vector<NodeId>& nodes, Done done)
    : run_(run),
      done_(std::move(done)),
      connection_(network.dial(source, Lane::checkpoint)),
      watchdog_(loop, kPatience, [this] {
        if (connection_ && !std::exchange(heard_, false)) finish(std::nullopt);
      }) {
  connection_->on_message = [this](const Message& message) { receive(message); };
  connection_->on_close = [this](const std::string&) { finish(std::nullopt); };
  send(*connection_, WantPieces{run, cut, nodes});
}

void PieceRequest::receive(const Message& message) {
  heard_ = true;
  if (auto pieces = bundle_.receive(run_, message)) finish(std::move(pieces));
}

void PieceRequest::finish(std::optional<std::vector<Piece>> pieces) {
  connection_.reset();
  std::exchange(done_, nullptr)(std::move(pieces));
}

}  // namespace tidelock
