// Gets each snapshot onto enough machines, says how long it is kept, and knows which cuts nodes can start from.
//
// A cut is pending while some nodes have taken it, which is enough for those to start from. It is held once two racks
// have every node's snapshot in memory, or three in a large cluster. One at a time of those is then saved, and is safe
// once it is on enough disks. So a slow disk delays trimming, but does not lengthen a replay.
// See journal/recovery/cuts-at-fixed-rounds.md.
//
// What the machines report having is the truth. The plan only lists the old checkpoints that are to be kept.
#pragma once

#include <set>
#include "cluster/directive.hpp"
#include "coordinator/checkpoints/cut_schedule.hpp"
#include "coordinator/checkpoints/keepers.hpp"
#include "coordinator/facts/progress.hpp"
#include "core/machine_set.hpp"

namespace tidelock {

class CutKeeper {
 public:
  CutKeeper(Loop& loop, std::shared_ptr<const Graph> graph);
  const CutShape& shape() const { return shape_; }

  // That of a re-run is no longer held for it once it has ended.
  void set_has_input(bool has_input) { has_input_ = has_input; }
  // See coordinator/nodes/mending_turns.hpp.
  void set_mends(bool mends) { mends_ = mends; }
  // It can also start from some of its `records` of stretches. A re-run can start from its source's too, and from the
  // `lender`'s retained cuts.
  void update(const Plan& plan, const RunReports& reports, const Progress& progress,
              const std::vector<Shelf>& records = {}, const CutKeeper* lender = nullptr,
              const std::vector<Shelf>& lent_records = {});

  // The latest cut that the part could start from now. Nothing if even its start has been trimmed away.
  std::optional<Round> usable(PartId part) const { return parts_[part].usable; }
  // Whether there would be one, if its outputs were saved that far.
  bool would_be_usable(PartId part, const Plan& plan, const std::function<Round(LogId)>& saved) const;
  // All of them in order, and those of its pins.
  const std::vector<Round>& starts(PartId part) const { return parts_[part].starts; }
  // The one that a rewind goes to: the latest, or while it mends, the latest before all that is to be computed again.
  std::optional<Round> best_start(PartId part) const { return parts_[part].best_start; }
  // The latest that is on enough disks. Nothing before it will be needed again.
  Round safe(PartId part) const { return parts_[part].safe; }
  std::size_t enough_disks(PartId part) const { return parts_[part].enough; }
  // Nothing unless all nodes have taken a later cut than that. Otherwise the one whose snapshot has the fewest copies.
  std::optional<NodeId> least_saved(PartId part) const;
  Duration time_to_save(PartId part) const { return parts_[part].save_period; }
  // The safe cut, or an earlier one that nodes are still going back to.
  Round needed_from(PartId part) const { return parts_[part].directive.keep_from; }
  // Then retained checkpoints stand in for them.
  bool are_records_sparse(const Plan& plan) const { return plan.stride + shape_.depth() > plan.options.retain; }
  // The last kept cut from which all that the part's outputs keep can be made again. kForever if it has no output.
  Round start_of_outputs(PartId part, const Plan& plan) const;
  // By part: the checkpoint that the run began from. Nothing unless machines that are up have all of it.
  std::vector<Round> first(const Plan& plan) const;
  const std::vector<NodeId>& nodes_of(PartId part) const { return parts_[part].nodes; }
  // The cuts of which any snapshot is being kept, in order.
  std::vector<Round> taken_after(PartId part, Round cut) const;
  // The machines that have the node's snapshot at that cut, or else at the usable one.
  std::vector<MachineId> sources(NodeId node, std::optional<Round> cut = {}) const;
  // Whether some part should start afresh: it waits for snapshots that nobody has, or is behind a usable cut.
  bool wants_rewind() const { return wants_rewind_ || lacks_snapshots_; }
  bool wants_all_back() const { return wants_rewind_; }
  // The old ones that are kept, whether or not they have been seen, and the latest.
  std::vector<Round> cuts_to_resume_from(PartId part) const;
  Whereabouts whereabouts(PartId part, Round cut, std::size_t enough) const;
  MachineSet holders(PartId part) const;             // Of any of its snapshots, even of cuts that cannot be used.
  std::vector<std::vector<Round>> retained() const;  // By part.

  std::vector<CutDirective> directives() const;
  std::vector<SnapshotOrder> orders(MachineId machine) const;

 private:
  enum class Medium : std::uint8_t { memory, disk };
  struct Copy {
    MachineId machine = 0;
    bool durable = false;
    bool leaving = false;
    bool lent = false;  // It is within a record.
    bool stays() const { return !leaving && !lent; }
    bool lasts() const { return durable && !leaving; }
  };
  using Copies = std::map<NodeId, std::vector<Copy>>;
  struct Part {
    std::vector<NodeId> nodes;
    CutSchedule schedule;
    Duration save_period{};
    std::vector<LogId> logs;
    std::map<Round, Copies> cuts;  // As reported.
    std::optional<Round> usable;
    std::vector<Round> starts;
    std::set<Round> mending;  // See mending_starts.hpp.
    std::optional<Round> best_start;
    Round whole = 0;  // The latest that every node has taken.
    Round held = 0;
    Round safe = 0;
    std::size_t enough = 2;   // Disks, for that.
    std::uint64_t bytes = 0;  // Of one cut, on the machine that has most.
    Time save_at{};
    CutDirective directive;
    std::pair<Round, Time> stalled;  // On full disks: the last cut that it has passed and saved, and since when.
    Round passed_cut = 0;            // One that it goes back to take,
    Generation passed_in = 0;        // and the generation that had passed it.
    std::pair<Round, Time> cramped;  // On full disks: the sum of its logs' ends, and since when.
    std::set<Round> given_up;        // Old cuts that make way for those logs.

    bool has_whole(Round cut) const { return cuts.contains(cut) && cuts.at(cut).size() == nodes.size(); }
  };

  // What the parts' cuts say that one machine has.
  struct Stock {
    std::vector<StoredCut> cuts;
    bool leaving = false;
  };

  // How the present generation is getting on in one part.
  struct Start {
    Round cut = 0;                 // Where its new cells began; kForever while it is halted.
    bool restoring = false;        // Some machine has yet to start its nodes there.
    bool lacks_snapshots = false;  // And never will.
    bool has_missed = false;       // Some node heard too late of the cut that the part went back for.
  };

  Start start_of(PartId id, const Plan& plan, const RunReports& reports) const;
  void gather(const Plan& plan, const RunReports& reports);
  void add_copies(const StoredCut& stored, const Copy& copy);
  void remove_copies(const StoredCut& stored, MachineId machine);
  void add_lent_copy(Round cut, NodeId node, MachineId machine);
  std::set<Round> recorded_starts(PartId id, const Plan& plan, const Progress& progress) const;
  void borrow(const Plan& plan, const Progress& progress, const std::vector<Shelf>& records,
              const std::vector<Shelf>& lent_records);
  void borrow_retained(const Plan& plan, const CutKeeper& lender);
  bool logs_allow(const Part& part, const Plan& plan, Round cut, const std::function<Round(LogId)>& saved) const;
  void note_late_keepers();
  void assess(Part& part, const Plan& plan, const Progress& progress) const;
  void add_pinned_starts(Part& part, const Plan& plan) const;
  bool is_stranded(PartId id, const Plan& plan, const Progress& progress) const;
  void go_back_for_a_cut(Part& part, const Start& start, const Plan& plan, const RunReports& reports,
                         const Progress& progress);
  static bool lacks_room(const Part& part, const Plan& plan, const RunReports& reports);
  void make_way_for_logs(Part& part, const Plan& plan, const RunReports& reports, const Progress& progress) const;
  void choose_saving(Part& part, const Plan& plan, const RunReports& reports) const;
  Round last_start_for_outputs(const Part& part, const Plan& plan) const;
  void choose_retained(Part& part, const Plan& plan, const std::vector<Round>& recorded) const;
  bool is_on_enough_disks(const Part& part, const Copies& copies) const;
  static std::vector<Round> kept_cuts(const Part& part);
  Round measure(Part& part, const Plan& plan, const Progress& progress) const;
  static void thin(Part& part, const Start& start, Round front);
  void order_spares(const Part& part, Round cut, const Plan& plan, const RunReports& reports);
  void order(const Part& part, Round cut, Medium medium, const Plan& plan, const RunReports& reports);
  void order(NodeId node, const std::vector<Copy>& copies, Round cut, Medium medium, const Plan& plan,
             const RunReports& reports);
  std::vector<MachineId> keepers_of(MachineId origin, Medium medium, const Plan& plan, const RunReports& reports) const;
  // Whether those that count are so many, and in enough racks.
  bool are_enough(const std::vector<Copy>& copies, const auto& counts, std::size_t enough) const;

  Loop& loop_;
  std::shared_ptr<const Graph> graph_;
  CutShape shape_;
  std::vector<Part> parts_;
  std::vector<Stock> stocks_;  // By machine.
  bool has_borrowed_ = false;  // The parts' cuts have more than those.
  Keepers keepers_;
  std::size_t enough_ = 2;  // Copies of a snapshot.
  std::size_t in_memory_ = 2;
  bool has_input_ = true;
  bool mends_ = true;
  bool wants_rewind_ = false;
  bool lacks_snapshots_ = false;
  // By keeper, cut, source, whether that lends them, and medium.
  std::map<std::tuple<MachineId, Round, MachineId, bool, Medium>, std::vector<NodeId>> orders_;
  std::map<std::pair<MachineId, Round>, Time> ordered_at_;  // By keeper and cut.
  std::map<MachineId, Time> late_until_;  // Of those that took too long over a copy, as for lack of memory.
};

}  // namespace tidelock
