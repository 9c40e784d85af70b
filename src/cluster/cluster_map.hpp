// What every agent is told: the machines, and the plans of the runs that are open.
//
// A run is open while it is under way, and after that only while somebody reads, checks or mends it. The others are
// listed in the index (cluster/index_entry.hpp), so that a thousand ended runs cost a failover nothing.
#pragma once

#include <map>
#include <set>
#include "cluster/order.hpp"
#include "cluster/plan.hpp"
#include "cluster/straggler.hpp"

namespace tidelock {

inline constexpr std::uint32_t kRecordFormat = 8;
// The oldest that is read, as it was last written. Its first encodings had the same number, and are refused.
inline constexpr std::uint32_t kEarlierRecordFormat = 5;

using RecordHash = std::string;  // Of a run's records; see cluster/records.hpp.

// What the operator has said about a machine.
enum class Standing : std::uint8_t {
  in_service,
  drained,    // It gets work only if fewer than two others are up, and none at all once it has been released.
  forgotten,  // It is gone for good, and status leaves it out. Should it come back, it is in service again.
};

enum class Phase : std::uint8_t {
  normal,
  suspended,   // A machine has seen more than etcd has. Nothing is served, acknowledged or deleted until `recover`.
  recovering,  // The plans on the disks are being taken into the records. Nothing is served yet.
  paused,      // Every log has a final end. No agent serves, or writes anything, until `pause --undo`.
};

// The cluster's own record. Every change to any record swaps this one too, so a deposed coordinator can decide nothing.
struct ClusterRecord {
  std::uint32_t format = kRecordFormat;
  History history;
  Phase phase = Phase::normal;
  Machine coordinator;
  std::vector<Machine> machines;
  std::map<MachineId, Standing> standings;     // Of those that are not in service.
  std::map<MachineId, Sequence> disturbed_at;  // When each last came, went or was drained. Its runs are then checked.
  std::map<MachineId, DiskId> unheard;         // Disks that the last recovery had to do without.
  std::map<DiskId, Sequence> given_up;         // When the operator gave up waiting for each of those.
  std::map<DiskId, ClusterId> owners;  // Of the disks that joined before it was established which cluster this is.
  // The latest plan file from which a recovery has learnt the machines' disks and standings.
  Sequence members_from = 0;
  bool doubts_heard_disks = false;  // While any is unheard: one that has been heard had restarted, and may be old.
  std::uint64_t last_order = 0;
  ClusterId id = 0;
  bool is_established = false;  // A run has started. Until then this may be an etcd that has lost another cluster.
  RunId latest = 0;             // The original run that was submitted last.
  std::map<RunId, RecordHash> open;
  std::map<MachineId, Straggler> stragglers;
  // Agents of drained machines that an operator may have been told to switch off. That holds until they restart.
  std::set<Incarnation> released;
  std::vector<TakenOrder> orders;  // The latest, by ticket.
  std::uint8_t wire_version = 0;   // Of the agents that may serve; 0 if it was stored before that was noted.
  Sequence paused_at = 0;          // The last time.
  TL_FIELDS(format, history, phase, coordinator, machines, standings, disturbed_at, unheard, latest, open, stragglers,
            given_up, members_from, doubts_heard_disks, last_order, id, is_established, owners, released, orders,
            wire_version, paused_at)
  TL_EARLIER_FIELDS(format, history, phase, coordinator, machines, standings, disturbed_at, unheard, latest, open,
                    stragglers, given_up, last_order, id, is_established, owners, released)
  void fill_in() { std::tie(format, doubts_heard_disks) = std::pair(kRecordFormat, !unheard.empty()); }
  bool operator==(const ClusterRecord&) const = default;

  Sequence sequence() const { return history.sequence; }
  Standing standing(MachineId id) const { return standings.contains(id) ? standings.at(id) : Standing::in_service; }
  bool is_released(MachineId id) const { return released.contains(machines[id].incarnation); }
  // Those that are unheard, or have been given up since then.
  std::size_t disks_missing_since(Sequence then) const;
  // Whether the one disk that is unheard may have acknowledged rounds together with one that has forgotten them.
  bool awaits_lone_disk() const;
  // Whether a run that was last served then may have had epochs that no disk has told of.
  bool may_hide_epochs_since(Sequence then) const { return disks_missing_since(then) >= 2 || awaits_lone_disk(); }
  // The machines that would take work if they were up and well.
  std::size_t in_service() const;
  void give_up_disk(MachineId id);
  // Whether it is up, with another disk than the one that is unheard.
  bool has_new_disk(MachineId id) const {
    return unheard.contains(id) && machines[id].up && unheard.at(id) != machines[id].disk;
  }
  bool is_foreign(DiskId disk) const { return is_established && owners.contains(disk) && owners.at(disk) != id; }
  bool knows_disk(DiskId disk) const;
  // A number for an operator's order to that run. It is the time, unless that would not be later than all before it.
  // So of two histories that both took orders, the later order stands.
  std::uint64_t next_order(const Plan& plan, Duration unix_time);
  // Of its share of nodes.
  int percent_kept(MachineId id) const { return stragglers.contains(id) ? stragglers.at(id).percent_kept : 100; }
  MachineId find_machine(const std::string& name) const { return tidelock::find_machine(machines, name); }
  bool has_admitted(const Machine& agent) const;
  bool has_other(const Machine& agent) const { return find_machine(agent.name) != kNoMachine && !has_admitted(agent); }
  Duration report_period() const { return tidelock::report_period(machines); }
};

struct ClusterMap : ClusterRecord {
  std::map<RunId, Plan> runs;
  bool operator==(const ClusterMap&) const = default;

  const Plan* find(RunId run) const { return runs.contains(run) ? &runs.at(run) : nullptr; }
  Plan* find(RunId run) { return runs.contains(run) ? &runs.at(run) : nullptr; }
  bool is_fenced(const Plan& plan) const { return plan.fenced_at >= history.recovered_at; }
  // Whether agents may act on it.
  bool is_in_force(const Plan& plan) const { return phase == Phase::normal && is_fenced(plan); }
  // Gives each plan the machines as they are now.
  void share_machines();
};

[[noreturn]] void refuse_record_format(std::uint32_t format);
// These throw Failure if the bytes are of another format, and Malformed if they contradict themselves.
std::uint32_t format_of_record(const Buffer& bytes);
ClusterRecord decode_record(const Buffer& bytes);
ClusterMap decode_map(const Buffer& bytes);
Buffer encode_map(const ClusterMap& map);

}  // namespace tidelock
