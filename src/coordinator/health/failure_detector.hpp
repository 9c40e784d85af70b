// The latest report from each machine, and which machines are alive.
//
// A wrong guess costs one recovery and nothing else, so it guesses early: a machine is dead once its connection has
// closed or it has been silent for half a second, and is set aside sooner if its peers miss it too. If the dead keep
// coming back, it grows more patient. Where deep links hide a machine's silence from the outputs, it waits longer.
//
// Each update draws up one Roll, which has every verdict. Nothing else says who counts as down, or why.
#pragma once

#include <compare>
#include <map>
#include <set>

#include "cluster/report.hpp"
#include "cluster/service.hpp"
#include "coordinator/health/hung_disks.hpp"
#include "coordinator/health/partitions.hpp"
#include "coordinator/health/speeds.hpp"
#include "coordinator/health/stragglers.hpp"
#include "core/fading_peak.hpp"
#include "core/loop.hpp"

namespace tidelock {

class FailureDetector {
 public:
  // `presumed_dead` is the last coordinator, if this one has taken over because of its silence.
  FailureDetector(Loop& loop, const ClusterRecord& cluster, Incarnation presumed_dead);

  // False if another live agent has that name.
  bool hear(Report report);
  void hung_up(const std::string& name, Incarnation incarnation);
  // Nothing listens at its address either. It has one report period left, in which others that died with it are missed.
  void refused(const std::string& name);

  // Brings the map's machines up to date, and says which of them have lost their processes.
  std::vector<MachineId> update(ClusterMap& cluster);

  // These tell how things stood at the last update.
  std::size_t alive() const { return roll_.present(); }
  bool calling_roll() const { return calling_roll_; }  // Some machine has yet to find this coordinator.
  std::size_t listed() const { return roll_.size(); }  // The machines as of the last update. It knows no others.
  bool is_alive(MachineId id) const { return roll_[id] != nullptr; }
  const Roll& roll() const { return roll_; }
  // Alive, and neither drained nor beyond a partition. A drain gives way when fewer than two machines would be left,
  // unless it is complete.
  bool takes_work(MachineId id) const { return takes_work_[id]; }
  std::size_t workers() const { return std::ranges::count(takes_work_, true); }
  Speed speed(MachineId id) const { return id < speeds_.size() ? speeds_[id] : Speed{}; }
  const Racks& racks() const { return racks_; }
  const Seats& seats() const { return seats_; }              // Of the workers,
  const Seats& roomy_seats() const { return roomy_seats_; }  // and of those that are not short of disk.
  bool is_leaving(MachineId id) const { return is_alive(id) && !takes_work(id); }
  // Null unless the machine is alive.
  const Report* latest(MachineId id) const { return roll_[id]; }
  // Also null if it has not yet seen the present map, and so may be about to act on it.
  const Report* current(MachineId id) const;

  // A coordinator that has lost most of the cluster at once is probably the one that is cut off. For a while it
  // declares nobody dead and lets its pulse stop, so that the others take over. If none does, they are dead after all.
  // However many it hears, its pulse also stops now and then while those cannot go on, and the others might.
  bool gives_way() const;
  // Whether its last report was old when it came.
  bool is_far(MachineId id) const;
  // If most have been for a while, and this process has not been standing still, it is this machine that is hard to
  // reach.
  bool most_are_far(const ClusterRecord& cluster) const;
  // How late a report may be, from a machine that its peers miss too.
  Duration tolerance() const;
  Duration lateness_limit() const { return report_period_ + tolerance(); }
  // Those that count as alive, on the word of a report that came before then.
  std::vector<MachineId> unheard_since(Time then) const;
  std::vector<MachineId> late() const { return unheard_since(loop_.now() - lateness_limit()); }
  // Takes effect at the next update.
  void accuse(const Accusation& accusation) { stragglers_.accuse(accusation); }

  bool seems_deaf(MachineId id) const { return partitions_.seems_deaf(id); }
  const std::vector<MachineId>& beyond() const { return partitions_.beyond(); }
  const Report* last_words(const std::string& name) const;
  bool short_of_disk(MachineId id) const;
  bool is_late(MachineId id) const;  // Its last report may no longer be true.
  // It is silent, and has not been taken for dead only because links hide that. It should be given nothing new.
  bool is_missed(MachineId id) const { return is_alive(id) && by_id_[id]->is_missed; }
  // It has lately been a straggler under load, and nothing shows that it has been mended.
  bool is_doubted(MachineId id) const { return stragglers_.is_doubted(id); }
  bool settled(MachineId id) const;  // Up for long enough to be given its old work back.
  // Whether this coordinator has had etcd without a break for so long that it may start what it could leave undone.
  bool is_calm() const;
  void note_store_was_away() { calm_since_ = loop_.now(); }

 private:
  struct Member {
    Report report;
    Time heard_at{};
    Time up_since{};
    std::optional<Time> hung_up_at;
    std::optional<Time> full_at;
    std::optional<Time> far_since;
    Time late_at = -kNever;  // When a report of its was last overdue, or old when it came.
    bool written_off = false;
    bool is_heard_by_peers = false;
    bool is_missed = false;
    FadingPeak jitter_s{5s};  // How late its reports have lately been.
    Duration hidden{};        // See patience_with().
    Duration longest_gap{};   // Between two of its reports, since the last update.
  };

  Duration moment() const;
  bool lives(const Member& member) const;
  void allow_for_own_pause();
  bool is_returning(MachineId id, const ClusterRecord& cluster) const;
  void do_without_the_tardy(const ClusterRecord& cluster);
  void watch_predecessor(const ClusterRecord& cluster);
  void weigh_lateness(const ClusterRecord& cluster);
  Duration tolerance_among(std::ptrdiff_t machines) const;
  Duration tolerance_if_exposed() const;
  void hear_witnesses();
  std::strong_ordering weigh_sides(const ClusterMap& cluster) const;
  void count_heads(const ClusterMap& cluster);
  bool may_judge() const;
  void call_roll(ClusterMap& cluster);
  std::vector<MachineId> enter_verdicts(ClusterRecord& cluster);
  void refuse_duplicates(ClusterRecord& cluster, std::size_t listed);
  void heed_standings(ClusterRecord& cluster);

  Loop& loop_;
  Incarnation presumed_dead_;
  Duration report_period_;
  Duration grace_{};
  Duration least_patience_;
  Duration patience_;
  Time patience_changed_at_;
  Time roll_call_ends_;  // Until then, machines that have not called yet may still be looking for this coordinator.
  Time updated_at_;
  Time began_at_ = loop_.now();
  std::set<MachineId> down_at_first_;
  Time calm_since_ = loop_.now();
  std::map<std::string, Member> members_;
  std::vector<Member*> by_id_;  // Those that are not silent.
  Roll roll_;
  std::optional<Time> outnumbered_since_;
  std::optional<Time> stranded_since_;  // With machines that cannot go on.
  std::set<Incarnation> replaced_;
  HungDisks hung_disks_;
  Partitions partitions_;
  Stragglers stragglers_;
  double jitter_s_ = 0;  // That of the machines in service, but for the worst few.
  std::vector<bool> takes_work_;
  std::vector<Speed> speeds_;
  Racks racks_;
  Seats seats_;
  Seats roomy_seats_;
  bool calling_roll_ = true;
  bool most_are_late_ = false;
  bool has_watched_predecessor_ = false;
  Sequence sequence_ = 0;
};

}  // namespace tidelock
