// What the machines' drives hold and have held, read from their durable bytes. It believes nothing that an agent says.
#pragma once

#include <set>

#include "cluster/sim_cluster.hpp"
#include "hunt/sighting.hpp"

namespace tidelock::sim {

class Drives {
 public:
  using EpochKey = std::pair<LogId, Epoch>;

  explicit Drives(SimCluster& cluster);

  // Whether the drives have at some time synced enough of this round, in one epoch, for it to be called saved; with
  // `frame`, of those bytes.
  bool was_saved(LogId log, Round round, std::optional<ByteView> frame) const;
  // Whether they have had enough to lose one of them.
  bool was_redundant(EpochKey key, Round round) const;
  bool snapshot_synced_twice(Round cut, NodeId node) const;
  Spread ever_synced(EpochKey key, Round round) const { return records_.at(key).at(round).spread(); }
  std::vector<Machines> ever_synced_from(Round cut, NodeId node) const;  // For each of its snapshots from there on.

  // By log, the rounds that its holders have now, in the right epoch, and would have after so many losses of a machine.
  using Losses = std::function<std::size_t(const Segment&)>;
  std::vector<RoundSet> held(const Losses& losses, Machines gone = 0) const;
  // Whether the run keeps all that cannot be made again if this machine's drive comes to hold just `after`.
  // It errs towards no. With `silently`, the machine will not know, so even unacknowledged records count.
  bool can_spare(const SimMachine& machine, const Drive::Image& after, bool silently) const;
  // Likewise if all these are emptied at once.
  bool can_spare_all(const std::vector<SimMachine*>& machines) const;
  // How many drives have a record of the round in that epoch, sound or not.
  std::size_t traces(EpochKey key, Round round) const;
  // Whether some of these drives have synced the round of that mirrored epoch, and none has it sound now.
  bool has_decayed_on(Machines machines, EpochKey key, Round round) const;
  // Damages every copy of the round.
  void erase(LogId log, Round round);

 private:
  using SnapshotKey = std::pair<Round, NodeId>;
  struct Stock {
    std::map<EpochKey, std::map<Shard, RoundSet>> records;
    std::set<SnapshotKey> snapshots;

    bool has(EpochKey key, Shard shard, Round round) const;
  };
  using Stocks = std::vector<Stock>;  // In the order of the cluster's machines, as the bits of Machines are.

  void note_synced(std::size_t machine, const std::string& path, std::uint64_t offset, std::size_t size);
  Stock stock_of(const Drive::Image& image) const;
  Stocks all_stock() const;
  std::size_t index_of(const std::string& machine) const;
  Spread spread_of(const Stocks& stocks, LogId log, const Segment& segment, Round round) const;
  // Whether `is_safe` holds of every round that a machine has in `now`, and lacks in `after`.
  using Verdict = std::function<bool(LogId, const Segment&, Round, const Spread& left, Machines lost)>;
  bool each_loss(const Stocks& now, const Stocks& after, const Verdict& is_safe) const;
  bool keeps_snapshots(const Stocks& now, const Stocks& after, bool silently) const;

  SimCluster& cluster_;
  std::map<EpochKey, std::vector<Sighting>> records_;  // By round.
  std::map<SnapshotKey, Machines> snapshots_;
};

}  // namespace tidelock::sim
