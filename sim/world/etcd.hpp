// etcd as one map. Each call takes effect at one instant between its start and its answer, which makes it linearizable.
// A write that gets no answer has happened, never will, or happens some seconds later.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "core/loop.hpp"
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
  // These do: it goes back to a snapshot, or with an empty one to nothing. Writes that were in doubt never happen.
  struct Image {
    std::map<std::string, Stored> keys;
    Revision revision = kAbsent;
  };
  Image snapshot() const { return {keys_, revision_}; }
  void restore(const Image& image);

  // For checkers and for setting the scene: at once, whatever the faults.
  Stored peek(const std::string& key) const;
  Page peek(const Scan& scan) const;
  std::pair<PutResult, Revision> put(const std::string& key, const Buffer& value, Revision expected,
                                     const std::vector<Change>& also = {});
  std::function<void(const std::string& key, const Stored&)> on_write;  // Once all that went with it is written too.

  struct Load {
    std::uint64_t calls = 0;
    std::uint64_t bytes = 0;  // Of the values read and written.
  };
  const Load& load() const { return load_; }

 private:
  class Client;

  World& world_;
  std::map<std::string, Stored> keys_;
  Revision revision_ = kAbsent;
  Load load_;
  Lifetime history_;
  bool up_ = true;
  std::set<std::size_t> cut_off_;  // Indexes of computers.
};

}  // namespace tidelock::sim
