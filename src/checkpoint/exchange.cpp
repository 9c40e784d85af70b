#include "checkpoint/exchange.hpp"

#include "core/wire.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kChunkBytes = 1 * kMiB;  // So that a large state never holds up the agent's loop for long.
constexpr std::uint64_t kMaxBundleBytes = std::uint64_t{1} << 38;
constexpr Duration kPatience = 3s;

struct WantPieces {
  static constexpr std::uint8_t kType = 1;
  RunId run = 0;
  Round cut = 0;
  std::vector<NodeId> nodes;
  TL_FIELDS(run, cut, nodes)
};

// The body is the next part of a bundle.
struct Chunk {
  static constexpr std::uint8_t kType = 2;
  std::uint64_t bundle_bytes = 0;
  TL_FIELDS(bundle_bytes)
};

}  // namespace

PieceServer::PieceServer(Network& network, RunId run, const Shelf& shelf)
    : network_(network), run_(run), shelf_(shelf) {
  network.serve(Lane::checkpoint, [this](ConnectionPtr accepted) {
    Connection& connection = *sessions_.add(std::move(accepted)).connection;
    connection.on_message = [this, &connection](const Message& message) { serve(connection, message); };
  });
}

PieceServer::~PieceServer() { network_.serve(Lane::checkpoint, nullptr); }

void PieceServer::serve(Connection& connection, const Message& message) const {
  const auto request = expect<WantPieces>(message);
  well_formed(request.run == run_ && shelf_.loaded() && connection.queued_bytes() == 0, "an untimely request");
  const Buffers bundle = make_bundle(run_, shelf_.find(request.cut, request.nodes));
  const Chunk chunk{Buffer::total_size(bundle)};
  Buffers body;
  std::size_t room = kChunkBytes;
  for (Buffer rest : bundle) {
    while (!rest.empty()) {
      const std::size_t taken = body.emplace_back(rest.slice(0, room)).size();
      rest = rest.slice(taken);
      if ((room -= taken) > 0) continue;
      send(connection, chunk, std::exchange(body, {}));
      room = kChunkBytes;
    }
  }
  if (!body.empty()) send(connection, chunk, body);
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
  if (!bundle_) {
    size_ = expect<Chunk>(message).bundle_bytes;
    well_formed(size_ <= kMaxBundleBytes, "an absurd bundle");
    bundle_.reset(new std::byte[size_]);
  }
  well_formed(message.body.size() <= size_ - received_, "more than the bundle");
  std::ranges::copy(message.body.view(), bundle_.get() + received_);
  received_ += message.body.size();
  if (received_ == size_) finish(open_bundle(run_, Buffer(bundle_, {bundle_.get(), size_})));
}

void PieceRequest::finish(std::optional<std::vector<Piece>> pieces) {
  connection_.reset();
  std::exchange(done_, nullptr)(std::move(pieces));
}

}  // namespace tidelock
