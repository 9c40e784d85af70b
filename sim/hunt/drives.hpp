// What the machines' drives hold and have held, read from their durable bytes. It believes nothing that an agent says.
#pragma once

#include <set>

#include "cluster/sim_cluster.hpp"

namespace tidelock::sim {

class Drives {
 public:
  using EpochKey = std::pair<LogId, Epoch>;

  explicit Drives(SimCluster& cluster);

  // Whether two drives have at some time synced a record of this round, in one epoch; with `frame`, of those bytes.
  bool synced_twice(LogId log, Round round, std::optional<ByteView> frame) const;
  bool was_on_two(EpochKey key, Round round) const;
  bool snapshot_synced_twice(Round cut, NodeId node) const;
  // By log, the rounds of which its holders have at least one or two sound copies now, in the right epoch.
  std::vector<RoundSet> held(int copies) const;
  // Whether the run keeps a copy of all that cannot be made again if this machine's drive comes to hold just `after`.
  // It errs towards no. With `silently`, the machine will not know, so even unacknowledged records count.
  bool can_spare(const SimMachine& machine, const Drive::Image& after, bool silently) const;
  // Whether any drive has a record of the round in that epoch, sound or not.
  bool has_trace(EpochKey key, Round round) const;
  // Damages every copy of the round.
  void erase(LogId log, Round round);

 private:
  using Machines = std::uint32_t;  // A bit for each.
  using SnapshotKey = std::pair<Round, NodeId>;
  struct Synced {
    Machines on = 0;
    std::uint32_t sum = 0;
  };
  struct Stock {
    std::map<EpochKey, RoundSet> records;
    std::set<SnapshotKey> snapshots;
  };

  void note_synced(std::size_t machine, const std::string& path, std::uint64_t offset, std::size_t size);
  Stock stock_of(const Drive::Image& image) const;
  std::map<std::string, Stock> all_stock() const;  // By machine.
  bool keeps_records(const std::string& victim, std::map<std::string, Stock>& now, Stock& after, bool silently) const;

  SimCluster& cluster_;
  std::map<EpochKey, std::vector<Synced>> records_;  // By round.
  std::map<SnapshotKey, Machines> snapshots_;
};

}  // namespace tidelock::sim
