// The checkpoint lane. A machine that wants pieces asks for them: a buddy does so to keep the second copy, and a node's
// new machine does so to restore it.
#pragma once

#include "checkpoint/shelf.hpp"
#include "core/sessions.hpp"

namespace tidelock {

// Answers requests from a shelf.
class PieceServer {
 public:
  PieceServer(Network& network, RunId run, const Shelf& shelf);
  ~PieceServer();

 private:
  struct Session {
    ConnectionPtr connection;
  };
  void serve(Connection& connection, const Message& message) const;

  Network& network_;
  RunId run_;
  const Shelf& shelf_;
  Sessions<Session> sessions_;
};

// One request. Destroy it to give up.
class PieceRequest {
 public:
  // `done` gets the pieces that the source had, or nothing if it could not be asked.
  using Done = std::function<void(std::optional<std::vector<Piece>>)>;
  PieceRequest(Loop& loop, Network& network, const Address& source, RunId run, Round cut,
               const std::vector<NodeId>& nodes, Done done);

 private:
  void receive(const Message& message);
  void finish(std::optional<std::vector<Piece>> pieces);

  RunId run_;
  Done done_;
  ConnectionPtr connection_;
  std::shared_ptr<std::byte[]> bundle_;
  std::size_t size_ = 0;
  std::size_t received_ = 0;
  bool heard_ = false;
  Ticker watchdog_;
};

}  // namespace tidelock
