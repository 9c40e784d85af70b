// A network that remembers which addresses have been dialled, so that the prober tries a new connection only to a peer
// to which somebody has needed one.
#pragma once

#include <set>
#include <utility>

#include "core/network.hpp"

namespace tidelock {

class NotingNetwork final : public Network {
 public:
  explicit NotingNetwork(Network& network) : network_(network) {}

  ConnectionPtr dial(const Address& address, Lane lane) override {
    dialled_.insert(address);
    return network_.dial(address, lane);
  }
  ConnectionPtr dial_wide(const Address& address, Lane lane) override {
    dialled_.insert(address);
    return network_.dial_wide(address, lane);
  }
  void serve(Lane lane, std::function<void(ConnectionPtr)> accept) override { network_.serve(lane, std::move(accept)); }

  // Since the last call.
  std::set<Address> take_dialled() { return std::exchange(dialled_, {}); }

 private:
  Network& network_;
  std::set<Address> dialled_;
};

}  // namespace tidelock
