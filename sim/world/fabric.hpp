// The network between computers: who serves where, and which paths are cut.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "world/socket.hpp"

namespace tidelock::sim {

class Fabric {
 public:
  explicit Fabric(World& world) : world_(world) {}

  // Messages on a cut path wait. If that lasts, the sender's end times out, and perhaps the other too.
  void cut_one_way(const Computer& from, const Computer& to);
  void cut(const Computer& one, const Computer& other);
  void isolate(const Computer& computer);  // From the other computers. Etcd has its own switch.
  void heal(const Computer& one, const Computer& other);
  void heal(const Computer& computer);
  void heal_all();
  bool passes(const Computer& from, const Computer& to) const;
  // As a stateful firewall would: other computers' new connections to this one get nowhere, and old ones go on.
  void deafen(const Computer& computer);
  bool may_open(const Computer& from, const Computer& to) const;
  void reset_random_connection();
  std::vector<Traffic> read_traffic(const Computer& computer, bool is_own_backlog);

  // For fuzzers: may change a message as it arrives, as only a faulty peer could.
  std::function<void(Lane, Message&)> tamper;
  // Where a new connection to that address really goes, as under a wrong route or a copied configuration.
  std::function<Address(const Address&, Lane)> route;
  // Called just before the receiver gets the message.
  std::function<void(const Process& from, const Process& to, Lane, const Message&)> on_delivery;
  // Nothing here damages messages, so between honest processes this means a bug.
  std::function<void(const Process& receiver, const Malformed&)> on_malformed;

 private:
  friend class Computer;
  friend class Process;
  friend class Socket;
  class Port;

  struct Listener {
    Process* process;
    std::function<void(ConnectionPtr)> accept;
  };

  void attach(const Address& address, Computer& computer) { hosts_[address] = &computer; }
  std::unique_ptr<Network> network_for(Process& process);
  ConnectionPtr dial(Process& from, const Address& address, Lane lane);
  const Listener* listener(const Address& address, Lane lane) const;
  void drop(const Process& process);
  void retry_blocked();
  const std::vector<Socket*>& open_sockets();

  World& world_;
  std::map<Address, Computer*> hosts_;
  std::set<std::pair<std::size_t, std::size_t>> cuts_;  // Indexes of computers: from, to.
  std::set<std::size_t> deaf_;
  std::deque<Socket> sockets_;  // Kept to the end, so that events can point at them and need no allocation.
  std::vector<Socket*> maybe_open_;
  std::map<const Computer*, std::vector<Socket*>> outward_;  // Those that lead to other computers.
  std::map<std::pair<Address, Lane>, Listener> listeners_;
};

}  // namespace tidelock::sim
