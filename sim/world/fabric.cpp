#include "world/fabric.hpp"

#include "world/world.hpp"

namespace tidelock::sim {

class Fabric::Port final : public Network {
 public:
  Port(Fabric& fabric, Process& process) : fabric_(fabric), process_(process) {}

  ConnectionPtr dial(const Address& address, Lane lane) override {
    return fabric_.dial(process_, fabric_.route ? fabric_.route(address, lane) : address, lane);
  }

  void serve(Lane lane, std::function<void(ConnectionPtr)> accept) override {
    if (!process_.alive()) return;
    const Listener* present = fabric_.listener(process_.address(), lane);
    if (present && present->process != &process_) {
      if (accept) throw Failure(process_.address() + " is in use");
    } else if (accept) {
      fabric_.listeners_[{process_.address(), lane}] = {&process_, std::move(accept)};
    } else {
      fabric_.listeners_.erase({process_.address(), lane});
    }
  }

 private:
  Fabric& fabric_;
  Process& process_;
};

std::unique_ptr<Network> Fabric::network_for(Process& process) { return std::make_unique<Port>(*this, process); }

ConnectionPtr Fabric::dial(Process& from, const Address& address, Lane lane) {
  // An address that nobody has is refused by the dialler's own computer.
  const auto host = hosts_.find(address);
  Socket& near = sockets_.emplace_back(world_, from.computer(), lane);
  Socket& far = sockets_.emplace_back(world_, host == hosts_.end() ? from.computer() : *host->second, lane);
  maybe_open_.insert(maybe_open_.end(), {&near, &far});
  ConnectionPtr connection = near.connect(from, far, address);
  if (near.leaves_its_computer()) {
    outward_[&from.computer()].push_back(&near);
    outward_[host->second].push_back(&far);
  }
  if (!from.alive()) near.close("killed");
  return connection;
}

const Fabric::Listener* Fabric::listener(const Address& address, Lane lane) const {
  const auto it = listeners_.find({address, lane});
  return it == listeners_.end() ? nullptr : &it->second;
}

const std::vector<Socket*>& Fabric::open_sockets() {
  std::erase_if(maybe_open_, [](const Socket* socket) { return socket->closed(); });
  return maybe_open_;
}

std::vector<Traffic> Fabric::read_traffic(const Computer& computer, bool is_own_backlog) {
  std::vector<Traffic> connections;
  std::vector<Socket*>& sockets = outward_[&computer];
  connections.reserve(sockets.size());
  for (Socket* socket : sockets) connections.push_back(socket->read_traffic(is_own_backlog));
  std::erase_if(sockets, [](const Socket* socket) { return socket->closed(); });
  return connections;
}

void Fabric::drop(const Process& process) {
  std::erase_if(listeners_, [&](const auto& entry) { return entry.second.process == &process; });
  for (Socket* socket : open_sockets()) {
    if (socket->process() == &process) socket->close("killed");
  }
}

void Fabric::reset_random_connection() {
  if (!open_sockets().empty()) world_.random().pick(maybe_open_)->close("connection reset");
}

void Fabric::retry_blocked() {
  for (Socket* socket : open_sockets()) socket->retry();
}

bool Fabric::passes(const Computer& from, const Computer& to) const {
  return from.powered() && to.powered() && !cuts_.contains({from.index(), to.index()});
}

bool Fabric::may_open(const Computer& from, const Computer& to) const {
  return &from == &to || !deaf_.contains(to.index());
}

void Fabric::deafen(const Computer& computer) { deaf_.insert(computer.index()); }

void Fabric::cut_one_way(const Computer& from, const Computer& to) {
  if (&from != &to) cuts_.insert({from.index(), to.index()});
}

void Fabric::cut(const Computer& one, const Computer& other) {
  cut_one_way(one, other);
  cut_one_way(other, one);
}

void Fabric::isolate(const Computer& computer) {
  for (const Computer& other : world_.computers()) cut(computer, other);
}

void Fabric::heal(const Computer& one, const Computer& other) {
  cuts_.erase({one.index(), other.index()});
  cuts_.erase({other.index(), one.index()});
  retry_blocked();
}

void Fabric::heal(const Computer& computer) {
  deaf_.erase(computer.index());
  for (const Computer& other : world_.computers()) heal(computer, other);
}

void Fabric::heal_all() {
  cuts_.clear();
  deaf_.clear();
  retry_blocked();
}

}  // namespace tidelock::sim
