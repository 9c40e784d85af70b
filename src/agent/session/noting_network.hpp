// A network that knows which addresses have been dialled and have not answered, so that the prober tries a new
// connection only to a peer to which somebody has needed one in vain.
#pragma once

#include <map>
#include <set>

#include "core/network.hpp"

namespace tidelock {

// It must outlive the connections that it has dialled.
class NotingNetwork final : public Network {
 public:
  explicit NotingNetwork(Network& network) : network_(network) {}

  ConnectionPtr dial(const Address& address, Lane lane) override;
  ConnectionPtr dial_wide(const Address& address, Lane lane) override;
  void serve(Lane lane, std::function<void(ConnectionPtr)> accept) override { network_.serve(lane, std::move(accept)); }

  // Where a connection that was dialled since the last call has brought no message.
  std::set<Address> take_unanswered();

 private:
  ConnectionPtr note(const Address& address, ConnectionPtr connection);

  Network& network_;
  std::map<std::uint64_t, Address> unanswered_;  // By the number of the dial.
  std::uint64_t dials_ = 0;
};

}  // namespace tidelock
