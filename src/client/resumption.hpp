// Ends a pause, once the agents are ready; see cluster/pause.hpp. It does the same for a cluster whose agents were all
// stopped, and have come back with another wire.
#pragma once

#include "cluster/map_store.hpp"
#include "cluster/pause.hpp"
#include "core/loop.hpp"
#include "core/network.hpp"

namespace tidelock {

class Resumption {
 public:
  // It waits for so many `machines`, or else for all that the record shows as up. Keeps trying until it is destroyed.
  Resumption(Loop& loop, Network& network, Store& store, std::uint8_t wire_version,
             std::optional<std::uint32_t> machines);

  bool has_read_record() const { return has_read_; }
  bool is_done() const { return is_done_; }  // etcd has a record under which agents of this wire may serve.
  bool has_written() const { return at_write_.has_value(); }
  // Once it is done, these two are as of its write, since agents hang up when they see that.
  std::size_t ready() const { return is_done_ && at_write_ ? at_write_->ready : ready_.size(); }
  // By name, of the machines that the record shows as up and that are not ready: why not.
  std::map<std::string, std::string> awaited() const;
  // One whose agent has another wire, and may be serving. Nothing is written while there is any.
  std::string rival() const { return rivals_.empty() ? "" : map_.machines[*rivals_.begin()].name; }

 private:
  struct Roll {
    std::size_t ready = 0;
    std::map<std::string, std::string> awaited;
  };

  void load();
  void tick();
  void ask(MachineId id);
  bool may_write() const;
  void write();

  Loop& loop_;
  Network& network_;
  MapStore etcd_;
  std::uint8_t wire_version_;
  std::optional<std::uint32_t> machines_;
  StoredMap map_;
  bool has_read_ = false;
  bool is_done_ = false;
  bool is_calling_etcd_ = false;
  std::optional<Roll> at_write_;
  std::uint32_t ticks_ = 0;  // Under this record.
  std::map<MachineId, ConnectionPtr> calls_;
  std::set<MachineId> ready_;  // While their connections last.
  std::set<MachineId> rivals_;
  std::map<MachineId, std::string> errors_;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
