#include "agent/session/map_follower.hpp"

#include <spdlog/spdlog.h>

#include "cluster/pause.hpp"

namespace tidelock {

// A process that has served gives way to another, which may be of the next release.
void MapFollower::check_may_serve(const ClusterRecord& record) const {
  if (const std::string reason = why_barred(record, wire_version_); !reason.empty())
    throw Failure("this agent ends, and should be started again: " + reason);
}

void MapFollower::adopt(StoredMap map, Buffer encoded) {
  check_may_serve(map);
  const bool afresh = !map.history.includes(map_.history.now());
  if (!afresh && map.sequence() == map_.sequence()) return void(map_.revision = map.revision);
  if (map_.phase == Phase::normal && (afresh || map.phase != Phase::normal))
    served_until_ = std::max(served_until_, map_.sequence());
  map_ = std::move(map);
  encoded_ = std::move(encoded);
  on_change(afresh);
}

// A process that has left service has given up its roles, and a snapshot from before that would hand them back to it.
bool MapFollower::is_past(const ClusterRecord& other) const {
  const bool has_old_roles = other.phase != Phase::suspended && served_until_ > other.history.recovered_at;
  return has_old_roles || other.history.has_lost(map_.history.now());
}

void MapFollower::hear(const Buffer& encoded, Revision revision) {
  StoredMap map{decode_map(encoded), revision};
  if (map.sequence() <= map_.sequence() || is_past(map)) return;
  adopt(std::move(map), encoded);
}

void MapFollower::commit(Proposal next, Committed done) {
  etcd_.commit(
      map_, std::move(next),
      [this, base = map_.history.now(), done](std::optional<StoredMap> map, const std::vector<IndexEntry>& entries) {
        done(map ? &*map : nullptr, entries);
        if (map && map_.history.now() == base) adopt(*map, encode_map(*map));
      });
}

// Callers share a call, unless that may be hanging from an outage which is over.
void MapFollower::refresh(std::function<void(bool)> done) {
  constexpr Duration kLongestShared = 200ms;
  waiting_.push_back(std::move(done));
  if (waiting_.size() > 1 && loop_.now() - called_at_ < kLongestShared) return;
  load();
}

void MapFollower::load() {
  called_at_ = loop_.now();
  etcd_.load(map_, [this, asked_at = map_.history.now(), began = called_at_](std::optional<StoredMap> found) {
    if (found && map_.sequence() == 0 && !why_barred(*found, wire_version_).empty())
      return keep_vigil([this] { load(); });
    const auto waiting = std::exchange(waiting_, {});
    if (found) read_at_ = std::max(read_at_, began);
    if (found) weigh(*found, asked_at);
    for (const auto& each : waiting) each(found.has_value());
  });
}

void MapFollower::weigh(StoredMap found, Position asked_at) {
  const Position mine = map_.history.now();
  if (mine != asked_at && !found.history.includes(mine)) return;  // The answer may merely have been overtaken.
  check_may_serve(found);
  const bool is_news = found.history.now() != mine || mine.sequence == 0;
  const bool lost = (is_news && (disk_knows_more(found) || is_past(found))) || found.damaged;
  // If it went on with its term from an earlier point, one position would name two maps.
  const bool is_own_past = found.coordinator.incarnation == self_.incarnation && !found.history.includes(mine);
  if (lost && (found.damaged || found.phase != Phase::suspended || is_own_past)) return suspend(found);
  Buffer encoded = is_news ? encode_map(found) : encoded_;
  adopt(std::move(found), std::move(encoded));
}

void MapFollower::suspend(const StoredMap& found) {
  if (std::exchange(suspending_, true)) return;
  spdlog::error(
      "etcd {}; nothing is acknowledged or deleted until `tidelock recover`",
      found.damaged ? "has lost some of a run's records" : "is empty, or older than what this machine has seen");
  Proposal next{found};
  next.phase = Phase::suspended;
  // Such a disk has no vote in the recovery, so blank ones would found another cluster.
  if (!found.is_established && young_cluster_on_disk() != 0) next.id = young_cluster_on_disk();
  if (found.damaged) next.history.disown(loop_.random());
  write_as_coordinator(found, std::move(next), [this] { suspending_ = false; });
}

void MapFollower::take_over(Task done) {
  if (suspending_ || (map_.phase != Phase::suspended && disk_knows_more(map_))) return loop_.post(std::move(done));
  write_as_coordinator(map_, Proposal{map_}, std::move(done));
}

void MapFollower::write_as_coordinator(const StoredMap& base, Proposal next, Task done) {
  next.coordinator = self_;
  next.wire_version = wire_version_;
  next.history.begin_term(loop_.random());
  etcd_.commit(base, std::move(next),
               [this, before = map_.history.now(), done](std::optional<StoredMap> map, const auto&) {
                 done();
                 if (map && map_.history.now() == before) adopt(*map, encode_map(*map));
               });
}

}  // namespace tidelock
