// etcd as one map. Each call takes effect at one instant between its start and its answer, which makes it linearizable.
// A write that gets no answer has happened, never will, or happens some seconds later.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "core/store.hpp"

namespace tidelock::sim {

class Computer;
class Process;
class World;

class Etcd {
 public:
  explicit Etcd(World& world) : world_(world) {}

  std::unique_ptr<Store> store_for(Process& process);

  // Faults. An outage loses no data.
  void set_up(bool up) { up_ = up; }
  void set_reachable(const Computer& from, bool reachable);
  void heal_all();

  // For checkers and for setting the scene: at once, whatever the faults.
  Stored peek(const std::string& key) const;
  std::pair<PutResult, Revision> put(const std::string& key, const Buffer& value, Revision expected);
  std::function<void(const std::string& key, const Stored&)> on_write;

 private:
  class Client;

  World& world_;
  std::map<std::string, Stored> keys_;
  Revision revision_ = kAbsent;
  bool up_ = true;
  std::set<std::size_t> cut_off_;  // Indexes of computers.
};

}  // namespace tidelock::sim
