// An agent's copy of the cluster's map. It only ever moves forward, whoever offers it, since a holder that has fenced
// an epoch must not see it open again.
//
// So when etcd has gone back, the agent cannot follow, and nobody else should. It suspends the cluster, and follows
// that.
#pragma once

#include "coordinator/map_holder.hpp"

namespace tidelock {

class MapFollower final : public MapHolder {
 public:
  // Once it has had a map, its loop throws Failure at one that bars this wire: see cluster/pause.hpp.
  MapFollower(Loop& loop, Store& store, const Machine& self, std::uint8_t wire_version)
      : loop_(loop), etcd_(store), self_(self), wire_version_(wire_version) {}

  const StoredMap& map() const override { return map_; }
  const Buffer& encoded() const override { return encoded_; }
  void commit(Proposal next, Committed done) override;
  void refresh(std::function<void(bool answered)> done) override;

  // The last map under which it was in service, if it has left service since. A recovery must leap beyond that.
  Sequence served_until() const { return served_until_; }

  // From the coordinator.
  void hear(const Buffer& encoded, Revision revision);
  // Makes this agent the coordinator, unless somebody else writes first.
  void take_over(Task done);

  std::function<bool(const ClusterRecord&)> disk_knows_more;  // Throws Failure if the disk is another cluster's.
  std::function<ClusterId()> young_cluster_on_disk;
  std::function<void(Task then)> keep_vigil;  // Before it has had a map. Every refresh waits for that.
  // With `afresh`, the map does not follow from the last, and nothing that was built on that may stay.
  std::function<void(bool afresh)> on_change;
  Time read_at() const override { return read_at_; }

 private:
  void load();
  void check_may_serve(const ClusterRecord& record) const;
  bool is_past(const ClusterRecord& other) const;
  void weigh(StoredMap found, Position asked_at);
  void suspend(const StoredMap& found);
  void write_as_coordinator(const StoredMap& base, Proposal next, Task done);
  void adopt(StoredMap map, Buffer encoded);

  Loop& loop_;
  MapStore etcd_;
  Time read_at_ = -kNever;
  Time called_at_{};
  const Machine& self_;
  std::uint8_t wire_version_;
  StoredMap map_;
  Buffer encoded_;
  std::vector<std::function<void(bool)>> waiting_;  // For the refresh that is under way.
  Sequence served_until_ = 0;
  bool suspending_ = false;
};

}  // namespace tidelock
