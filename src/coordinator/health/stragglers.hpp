// Takes work away from the machines that hold the others back, and gives it back after a rest that doubles each time.
//
// It takes no more than the fault calls for. A slow disk loses the logs that it follows, then those that it leads, and
// never a node. Slow cores lose a share of their nodes. Anything else is relieved of all its work.
//
// A slow machine stays up, so what it has stored still counts and needs no repair. Only one that falls silent is set
// aside, and counts as down. Only a few are without work at once, and all are taken back if the cluster cannot go on
// without them, or if it turns out that all are starved.
#pragma once

#include <map>
#include <vector>

#include "cluster/cluster_map.hpp"
#include "coordinator/health/roll.hpp"
#include "core/loop.hpp"

namespace tidelock {

struct Accusation {
  MachineId machine = 0;
  Symptom symptom = Symptom::silence;
  std::uint8_t percent_kept = 0;  // Of its nodes: all, if it is only its disk.
};

class Stragglers {
 public:
  // It starts from those in the record.
  Stragglers(Loop& loop, const ClusterRecord& cluster);

  void accuse(const Accusation& accusation) { accusations_.push_back(accusation); }
  // One that stutters can be watched while it rests, and its rest starts again at each stutter.
  void note_late(MachineId id);
  // One that stays silent is simply down.
  void note_dead(MachineId id);
  bool is_doubted(MachineId id) const;

  // Changes the map's stragglers. Those that are set aside leave the roll.
  void update(ClusterMap& map, Roll& roll, bool calling_roll);

 private:
  struct Record {
    std::optional<Straggler> sentence;
    Time rests_since{};
    std::uint8_t offences = 0;
    bool stood_still = false;  // Its agent has said so, since the sentence.
    Time doubted_until{};
    Incarnation doubted = 0;

    bool has_no_work() const { return sentence && sentence->percent_kept == 0; }
    Duration rest() const;
  };

  struct Count {
    std::size_t workers = 0;     // Up and in service,
    std::size_t aside = 0;       // and of those, set aside,
    std::size_t slow_disks = 0;  // or left out of logs.
  };

  Count count(const ClusterRecord& cluster, const Roll& roll) const;
  bool is_silenced(MachineId id) const;
  bool make_room(Time now);
  void sentence(Accusation accusation, const ClusterMap& map, const Roll& roll);
  bool hold_logs_up(const ClusterMap& map, const Roll& roll) const;
  bool are_needed(const ClusterMap& map, const Roll& roll);
  std::size_t room_to_set_aside(const ClusterMap& map, const Roll& roll) const;

  Loop& loop_;
  std::map<MachineId, Record> records_;
  std::vector<Accusation> accusations_;
  Time unstuck_at_ = loop_.now();
  Time fed_at_ = loop_.now();  // When most machines last had the cores that their agents needed.
};

}  // namespace tidelock
