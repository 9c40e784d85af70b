#include "checkpoint/exchange.hpp"

#include "core/wire.hpp"

namespace tidelock {
namespace {

constexpr Duration kPatience = 3s;

struct WantPieces {
  static constexpr std::uint8_t kType = 1;
  RunId run = 0;
  Round cut = 0;
  std::vector<NodeId> nodes;
  TL_FIELDS(run, cut, nodes)
};

}  // namespace

PieceServer::PieceServer(Network& network, RunId run, Shelf& shelf) : network_(network), run_(run), shelf_(shelf) {
  network.serve(Lane::checkpoint, [this](ConnectionPtr accepted) {
    Session& session = sessions_.add(std::move(accepted));
    session.connection->on_message = [this, &session](const Message& message) {
      message.type == Chunk::kType ? accept_gift(session, message) : serve(*session.connection, message);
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

void PieceServer::serve(Connection& connection, const Message& message) const {
  const auto request = expect<WantPieces>(message);
  well_formed(request.run == run_ && shelf_.loaded() && connection.queued_bytes() == 0, "an untimely request");
  send_bundle(connection, run_, shelf_.find(request.cut, request.nodes));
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
